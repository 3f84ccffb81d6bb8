# A draw-and-pay is saved as one thing

Release 0.3 entered a draw and a payment, and each part of the wallet guessed that they belonged together: a table by reference, a map in memory, a match of reference and amount,
a shared row number, and the wording of a refusal. The guesses disagreed, which is POOL-1 to POOL-6 in [bugs](bugs).

## What is saved

`Engine::enter_pairs` runs the entry of the API or of a file, sees which requests were new, and saves these in the same task, before any is judged.

| Table | Key | Lasts | Read by |
| --- | --- | --- | --- |
| `payment_links.1` | The payment's ticket | Until the payment is in a seal | Admission, the planner and the metric of waits |
| `pairs.1` | Reference, operation and round | For good | The API's `pair`, a retry's receipts, and through the API the page |

A link names a bank only if its draw was entered for this payment. Only such a draw must fit the line, or is withdrawn with its payment. Any other draw is just waited for.
Release 0.3's table is converted at the first start. Its row is believed only if both halves are open and one clerk entered them.

## Options

None of the others was built, so there are no numbers for them.

| Option | Why not |
| --- | --- |
| Both halves in one transaction | It is the cleanest, but changes approvals and receipts, on which programs rely |
| Keep the table by reference, and add the round | It cures POOL-1 alone. The planner, approvals and results would go on guessing |
| A field in the saved request | Every stored request would need a migration |
| Keep cash for a payment that awaits approval | Single requests would wait for its approver |
| Put the pairing into an import's id | A file from before the upgrade would no longer be known again |

## Trying again

Each half takes its own next round, so an attempt may begin only when both halves of the last one have ended. `Engine::end_last_attempt` sees to that, for a call and for a file.
It [waits for a half that this wallet is withdrawing](bugs/REC-5-a-retry-that-came-too-soon.md), and [withdraws a payment that another copy may have left open](bugs/REC-10-a-late-withdrawal-took-the-next-payment.md).

## Limits

- Like the clerks' names, a pair is known only to the wallet or group that entered it. Any other wallet, and any wallet for a pair that ended before the upgrade,
  [knows a pair that failed by its halves](bugs/MONEY-4-a-pair-that-failed-under-0.3.md), and shows one that committed as two requests.
- If an approver approves the draw and leaves the payment waiting, the cash is anyone's.
- A payment that is turned down withdraws its draw only while that awaits approval, since afterwards it may be on its way. The same goes for one whose round another copy uses for a payment of its own.
