# Wire orders: giving each payment out once

A bank's team that tried to go live could not connect its payment hub. The wallet told only the clerk who had accepted a payment to wire it, nothing recorded that a wire went, and each wire that came back had to be typed in.
[The manual](../docs/integrators/payment-hub.md) shows what was built. This entry is about its one hard rule.

**One payment is never given out to be wired twice.** It is *given out* when a clerk is told `wire.by: you`, or when the hub is given a file that has it. The same file again, or the same answer to the same clerk, is no second giving.
Only an administrator and an approver together can give a payment out again, on their own word that it did not go.

## Why it holds

The ledger commits one acceptance for a payment, or one in each epoch if a recovery loses it. So it is enough that each acceptance has at most one taker, and that nobody takes one that may have had an earlier life.

1. **Clerk or hub.** A store keeps the ranges of positions in which its hub was on. An acceptance in a range is the hub's for good, and any other is its clerk's. A range begins beyond every acceptance whose answer the wallet has given.
   After a range ends, no clerk is told to wire until the ledger has a mark of that end. Otherwise an image from before the end would give the same acceptance to the hub.
2. **Which copy.** Only the store that made an acceptance gives it an order that is `ready`. A transaction's salt already said which that is. If the store cannot tell, the order is `unknown`.
3. **Which file.** An order leaves `ready` in the same write that saves its file, under the hub's own reference. So a retry, a restart or a group's next leader finds that file.
4. **Which image.** After that write the wallet sends a mark, and the hub sees the file only once the mark is in a certified seal. The marks of one store spend one nullifier in turn, so each has a place in one chain. A store that lacks the file meets that mark before its own can commit, and then counts as restored.
5. **Tenure.** What a store knows of its orders is whole only while its store id and the ledger's epoch stay the same. When either changes, each order that is `ready` or `rejected`, or in a file that nobody has seen, becomes `unknown`. One that was `sent` does when the bank rejects it. So does the order of any payment from before the epoch, whenever it is accepted.
6. **An administrator's word.** An order that is taken back from a file of which the bank has said nothing has that file withheld. The hub may still be asking for it, and the first version would then have given it both files.

The fifth rule covers a recovery that loses the mark of a file but keeps its acceptance. An image would then find no sign of the file, but it does see the recovery.

## Options

| Question | Tried or weighed | Chosen |
| --- | --- | --- |
| Who decides between clerk and hub | A row that is written when the acceptance gets its outcome. But an outcome is not saved until its seal is read, so a crash after `hub on` would make an order of what a clerk had been told to wire | The acceptance's position |
| When orders are made | A hook on each outcome, which every acceptance would pay for | From the history, when a call needs them. The main job does one more read of the store for each answer about an acceptance |
| How the hub asks | A cursor, as for events. Two programs, or one that lost its cursor, would each get every file | A reference, as for requests. It is final even if the file is empty, or a delayed call could fill a file that the hub had been told was empty |
| An order's id | The payment's id, as the study proposed. A recovery changes it, and may give it to another payment. It would also show each bank on the wire's way which transaction of the ledger is this borrower's | A hash of the ledger, both names, the reference, the amount and the number of earlier loans with the same. Every store finds the same one with no table |
| A number of saves in each transaction, for which format 4 had room | It would make no mark needless, since a file comes after its acceptance | Marks. The field was deleted |
| Keep orders `ready` at a wallet that ran all through a recovery | It is sound unless a clone ran too, but needs a fact about the process that no store holds | They become `unknown`. A hub that polls leaves few, and one call settles 1,000 |
| What `wallet accept` exits with | 0 would be kinder. But the manual has always said that 0 means "wire it", so an old script would pay a second time | 4 |

## What the design found in marks

A mark was known by its store's id and a number. Two clones of one disk both draft the same next number, and the loser took the winner's mark for its own, so both would have released a file.
A store now keeps the salts of the marks that it has drafted, and a mark with its number and another salt shows a restore. That also makes a clone notice a change of clerks at its twin.

## What is left

Both of these were fixed for 0.8: see [ORDER-6](bugs/ORDER-6-clerks-were-told-to-wire-again.md) and [ORDER-2](bugs/ORDER-2-another-copy-cancelled-a-wired-payment.md).

- **A clerk's `you` after an unannounced image and a recovery together.** If the recovery loses every trace of what the lost store did, and nobody runs `reset-admin --restored`, a clerk can accept the payment again and be told to wire. That is as it was before the hub, and [no store can know it](what-one-disk-cannot-know.md). With the hub on in the image, rule 5 covers it.
- **A cancellation at another copy** cannot be refused, since that copy has no orders. The order then shows that the money must be recalled.

## Statements

A credit is booked as ordinary paybacks, whose references are a hash of the account, the bank's reference, the direction and the amount. So the ledger takes each once, and a store that has forgotten the entry finds its paybacks by the same hash.

Banks make that harder in three ways, and each ends with a clerk and not with a guess.

| The bank | The wallet |
| --- | --- |
| Gives a reference for the entry in one file, and for its transaction in another | Knows an entry by all of its references |
| Gives two files no reference in common, or a clerk has typed the wire in | Holds a credit whose loan has the same sum for that day from elsewhere |
| Gives no reference, or one that is unique only within a day | Holds the credit |

We first matched an invoice's number whoever had paid. But numbers are unique only to a borrower, and "1001" in a stranger's text would have paid somebody's loan. So a credit must come from an account that two clerks have agreed on.

Only a debit confirms an order, and a rejection never sends one again by itself. One sample that we tried rejects a transfer with "Instruction ID already exist", which means that the first was paid. For the same reason an order keeps its `InstrId` and UETR until the bank has rejected or returned it, so that the bank's own check for duplicates stays a last defence.

## Tests

`hub/model_test.cpp` plays random histories of a bank's real service on virtual time: acceptances, a hub that loses answers, crashes, images that nobody announces, a clone that runs beside the wallet, restores, recoveries, and the hub going on and off.
It counts how often each invoice is given out. Its administrator knows the truth, and with the hub on throughout, every accepted payment must also have gone once in the end. CI plays 12 histories, and `PLEDGER_ROUND` names further dozens.

In the first sweep some histories never wired a payment. A store took an acceptance that a clone, or the store that it replaced, had made for another copy's, and made no order. Such a one now gets an `unknown` order. After that, 1,320 histories passed.

Each rule was then taken out in turn. The table has the first round of twelve histories that failed, from round 0.

| Without | The model | A story in `orders_test.cpp` fails |
| --- | --- | --- |
| The mark before a file leaves | Round 1 | Yes |
| The salts of marks | Round 11 | Yes |
| Doubt after a restore | Round 4 | Yes |
| Doubt after a recovery | Round 3 | Yes |
| Doubt about an acceptance from before a restore | Round 1 | Yes |
| Orders for what a clone accepted | Round 3 | Yes |
| Withholding a file whose order is taken back | Round 4 | Yes |
| The mark of the hub's end | Not in 15 rounds | Yes |

So CI's twelve histories alone would find none of these, and the stories are what guards them.

`tests/hub/quarter_test.py` plays 13 weeks on real processes, with a group whose leader is killed, whose members are all killed, and whose disks are all put back. It found that a debit which gives only the `EndToEndId` did not confirm an order's second attempt.

The [promise check](../tests/promises/README.md#wire-orders-wire_checkspy) plays two hubs with `--hub`, in the tour whose record is then doctored. It has no credits, since its other checks want each payback to come from a clerk's call. The simulator has no clerks' service, and so no hub.
With the mark taken out of `put_in_file`, the fault `roll_back_orders_that_have_gone` failed the tour, because the old disk went on taking its old tokens. No payment went twice even then. We take it that so busy a wallet also notices its own lost transactions, but did not trace that.

A second reader then found [nine faults](bugs/HUB-1-what-banks-do-differently.md). The model had missed the worst, since its bank rejects nothing.

Debian has no schema of pain.001.001.09, and the copy that we had may not be committed. So CI validates each file against version 5, after dropping the UETR and unwrapping the date, and reads it back with lxml. With `PLEDGER_ISO20022` the same tests use the real schema, and passed with it.
They also read nine files from Goldman Sachs, ABN AMRO, Cross River and iso20022.js, and Tryton's four notifications, with the sums and statuses that lxml finds. libFuzzer ran the reader 8.4 million times, and 5.5 million after those fixes, without sanitizers, and found nothing. The second run's corpus also passed under AddressSanitizer.

## A statement of 20,000 entries

The target is 10 s. `bench/hub/statements.py` has a bank with 10,000 loans, and its first statement is half debits and half credits. These are single runs on a shared machine of 32 cores, so the CPU seconds of the wallet's loop and disk threads say more than the clock.

| Step | CPU seconds | Seconds | The machine's load |
| --- | --- | --- | --- |
| As first built | | Over 120 | 150 |
| A wire file is stored in rows of 800 bytes | 14.4 | 26 | 200 |
| That, and no rest between slices. Undone | 22.3 | 38 | 180 |
| Paybacks are entered only once all is matched | 6.5 | 17 | 140 |
| That, and no rest between slices | 5.9 | 7.1 | 45 |

On a virtual machine of 32 cores that ran nothing else, the second row's code (f3eecee3) took 25.6, 26.1 and 26.6 s, and the last row's (d34b3ad1) **9.2, 9.8 and 13.8 s**. The runs alternated, and the host took CPU time from the two slower ones.
So the target was then met only narrowly, and missed once. Proofs took 100 ms there. The same statement again takes under a second.

We had expected the parser or the searches for invoices to matter. Neither did.

- **Long rows.** All tables share one B-tree with no row ids, and SQLite reads the whole of each row whose key it compares. A file's 700 KB was one row, so a look-up in the neighbouring table decrypted it each time. No table should hold a row of more than about a page.
- **The planner.** With thousands of open wires it took half of the loop, looking up the payment of each named loan again and again. Taking the rests away first only gave it more turns. It still makes the paybacks of a long statement slow to commit.
- **What is left** is half the disk thread, since ids are hashes and each row dirties a page of its own, and half the reads of the same pages.

### Writing each page once

A profile showed that matching 20,000 credits takes 1.4 s of the loop. The rest went to entering their paybacks: each batch of 128 KiB dirtied a page for every row, and the planner ran between any two batches. A statement of 6 MiB wrote 465 MiB.

| Step | MiB written | CPU seconds, loop and disk | Seconds on the quiet machine | A colleague's longest wait |
| --- | --- | --- | --- | --- |
| Before | 465 | 3.1 and 2.9 | 9.2, 9.8 and 13.8, on another day | |
| Paybacks are entered in the order of their ids, and those of one loan in the file's (1d315972) | 334 | 2.7 and 2.2 | 4.9, 5.4 and 6.9 | 0.28 s |
| That, and batches of up to 2 MiB (df25778b) | 310 | 2.1 and 2.1 | **4.5, 4.7 and 5.7** | 0.47 s |

The last two rows alternated. Larger batches cost a colleague 0.2 s while a long statement is read. We kept them, since they need far fewer syncs, and a slow disk was what made the worst runs.
What is left is the debits, whose orders and entries still lie far apart.

**A wallet that was still busy with an earlier statement then missed the target.** We sent 20,000 further credits at once, while the first 10,000 paybacks were pending. That took 12.6, 13.3 and 15.2 s with the second row's code, and 10.0, 10.7 and 12.9 s with the third's. The planner then takes most of the loop. At a wallet with nothing pending, the same file took 6.0 s on the shared machine, at a load of 250.
So slices are now longer, 256 rows and 2,048 paybacks in place of 32 and 512, and the planner gets fewer turns. On the shared machine, at a load of 110 to 160, that file took 6.0 and 5.7 s, and 14.9 s in the run between them with the old slices. The first statement took 4.1 and 3.9 s against 4.8, and a colleague waited up to 0.67 s against 0.50. The quiet machine has not timed this step.

The first listing of entries after 20,000 credits took about 11 s, since it was what followed their paybacks to their outcomes. Each outcome now does that. The gain was not measured.

## Where a cancellation is checked against its wire order

[ORDER-1](bugs/ORDER-1-a-wired-payment-could-be-cancelled.md) had eight scripts, each with another way round a check at entry. We needed one place that all ways pass, and an order that is current there.

| Question | Option | Why not, or why |
| --- | --- | --- |
| Where | At each door: approvals, retries, rows, replays | The next door would be forgotten, and news can come between any door and the sending |
| | A counter in the judge's rules | The judge would need to hear of each change of an order, and its refusals are proved on the ledger, which has no outcome for this. A new one would need a format |
| | **At the review before a transaction is sent** | It is the last moment, and is repeated for each new proof. `withdrawn` exists in every format, and the judge already withdraws what is on its way |
| How the order is current | Read the history at the start and after each seal | Every acceptance pays for it, and a cancellation waits for all orders, which after a restore is the whole history |
| | **Make or rebind that one order, with the function that the history's reader uses** | It needs no waiting and no state. An order is the same whenever it is made, since a restore or a recovery in between makes it `unknown` either way |

Only the chosen options were built. The others were weighed by reading, so there are no timings to compare.

The price is that a late cancellation is proved twice, once in vain and once as withdrawn, and that only the store which withdrew it knows why.
