# A second reading of the fault tests that changed after release 0.4

A fault test may be replaced only by one as strict, and someone who did not write the change must check that. These are the verdicts, as of 19ee7d15.
No replacement was hiding a fault of the product. Five had become weaker, and were tightened.

## Weaker, and now tightened

| Test | What it let through | Now |
| --- | --- | --- |
| The reference model's `is_simultaneous` | It passed over any repayment in a retry's own transaction, and left their order to the search. But the search's books know no references, so it let a retry pass its own clerk's earlier repayment. That is paying with another invoice's cash | A repayment that the retry follows is never simultaneous. In a new scene, the planted bug `pay-with-cash-that-is-being-repaid` passed the old model and breaks `own_cash` in the new. The true wallet passed 3,000 histories and 2,000 races |
| The liar's `replace_disks_of_misled` | It wiped halted validators every second, however often. One that halted again for no reason would have been wiped until it stopped doing so | Each may need a new disk once. Seeds 300001 to 303000 pass |
| The promise check's `payments_wait_for_their_draws` | A pair whose halves were in two transactions fell back to the rule of 0.4 | They must share a transaction and an outcome |
| `leaked_seed_test` | It compared the new wallet's history with the thief's, in place of the owner's. Both are restored from a seed, so a fault of restoring would have been in both | The thief's must also be the owner's own, with the theft added |
| `Hints.MoreTransactionsForOneMember…`, from `EQ` to `GE` in e319bd84 | Any number of proofs. The reason was sound, since an idle merge may run beside the eight grants | It also counts exactly one proof for each grant |

## Planted bugs

| Patch | Was | Now |
| --- | --- | --- |
| `lead-from-before-a-change` | Deleted in 3c559071, though one of its two guards remains. The unit test that was named for it went too | It takes out that guard. Seed 21 finds two histories |
| `skip-the-nullifier-check`, `forget-a-move-at-a-restart`, `drop-a-whole-copy-early` | They no longer applied, and each stopped `scripts/planted-bugs` | They apply, and seeds 19, 4 and 96 catch them |

This [had happened before](bugs/TEST-3-second-reading.md), so `testing_documents` now fails if a patch does not apply.

## As strict

| Change | Why |
| --- | --- |
| `takes_returned_cash` | It only adds a constraint to the search. With the change above, it covers what `is_simultaneous` excuses: a colleague's or another copy's repayment, for which the manual promises only some order |
| The model's other excuses | A refusal must be true without the unread events, and a retry may draw afresh only if its cash fell short or was repaid |
| The liar's drafts and rivals | A draft that drops a certified seal is refused as the command refuses it. Rivals excuse a loss only where an odd set or a lost disk allows them |
| The liar's served seals | Those that a sound validator served must survive, up to the draft of a recovery whose installation asked for `--accept-loss` |
| `lying_process_test` resends, af8aa22f | It still needs 100 answers from each validator, and they now hear more lies |
| The simulator's books, dcd983ac | Only commits that come earlier in the same transaction, on the same line, count. An earlier cut now counts against a later one. `accept-on-an-unconfirmed-view` is still caught, at seed 558 |
| The same books' refusals | A neighbour in the transaction counts once. `refuse-a-release-early` is still caught, at seed 22 |
| A repeated hint as a reason to abort, 6885c5e4 | It needs an earlier commit with that part, side, contract and anchor, and a repeat that commits is a new violation. A straggler's copy gets a random hint, so only its keys can stop it. `drop-keys-one-seal-early` is still caught, at seed 142 |
| The hint's anchor bits, 6885c5e4 | Six bits of the box take their place, so each sample is still 64 bits. A repeated hint alone would now pass here 63 times in 64, but the simulator checks exactly that |
| `lone_faults`, 6885c5e4 | Only the format of its transactions changed |
| One size for each kind of reply, 964afafe | A relay can tell a Fetch from other calls anyway. Transactions, acts and Confirms must still share one size |
| `follower_privacy_test` | It now allows no detail file where it allowed one |
| `outage_test` | It is new since 0.4. It went from showing old balances to refusing them, and one case of an old image became three. A removed clerk's draw must still never commit |
| Comparing loans at the last seal that two wallets have both read | Each still catches up with a confirmed position first |
| The simulator's lock waits for format 2, and `steady_load` compares the rise in `drawn` | No lock could be written earlier, and the count must still be exact |
| The liar's operators replace a validator that is left behind | As strict for safety, and still only once for each. It is weaker for going on unaided, as the runbook is |
| The simulator's `fitted_with_those_in_flight` | A cut counted on its bank's grant in an earlier transaction, and an unread release came before both. The manual allows that race. Only that bank's commits on that line count |

## Later changes

Another reader, who wrote none of them, checked these.

| Change | Verdict |
| --- | --- |
| Two founders go back only if both joiners hold every commit, e0524592 | As strict within the bound. Seed 350200 had two old disks where three founders had grown to five, and [the manual](../docs/developers/consensus.md#disks-from-before-a-change) allows one. Such a run now rolls one back, and must lose nothing. `lead-from-before-a-change` is still caught, at seed 21. But two of five are a minority, and the README promised "any minority". It now names the bound |
| The last fault awaits a switch of formats, 50a4b8e6 | As strict. It uses the same five waits, and every check then reads a longer ledger. The last fault's own transaction was rightly refused under a root from before the switch |
| `come_back` enters all leftovers first, d05eac18 | Weaker in time, and now tightened. A request's 30 s began only when its turn came to be awaited. They now begin before the first is entered. A mixed storm passed with 300 more leftovers at each exporter that has any. Each is still asked after before it is entered again |
| The lender waits for a payment's id, d05eac18 | As strict. The API's description says that the id is null until the seal is read. Each reply is still recorded, and an id that never comes fails the run |
| `may_have_spent` passes over a payment with its own draw, dec2c315 | Stricter. It only takes away an excuse for a second draw or a refusal |
| `FeedSurge` allows 7 s after a stall | It replaced no test, and the manual promises no figure. The bound was set after a hope of 4 s was missed, as [its entry](a-step-in-load.md) says. It lies between the 5.0 s recorded there with the fix and the 13 s without, on virtual time and fixed seeds. Handshakes have a bound of their own |
| The simulator's write-off counts on [an acceptance in its own transaction](light-wallets.md#in-the-simulator) | As strict. It applies a transaction's requests in their order, as it did for cuts, and counts earlier write-offs and paybacks too |
| A seal between the two copies' starts in `LineOrder`'s test of a stop | As strict. Its assertions are the same, and without the seal a shared hint sometimes ended the race that it is about |

## Still open

- 38 tests of validators were removed or renamed with the mechanisms that they tested, such as the operator's override and erasing a diverged disk. They were not read one by one.
  The simulator still puts two old disks back across a change, and still catches `trust-a-restarted-disk` and `change-voters-in-one-entry`.
