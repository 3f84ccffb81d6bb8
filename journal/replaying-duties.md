# Replaying a wallet's duties from its record

This closes EPOCH-24, EPOCH-37, BOOK-32 and BOOK-34.

## The problem

A *duty* is a request that a wallet enters by itself: the release of a cut, a refund and the draw for it, the repayment of a payback, a payback from a credit. After a recovery, release 0.6 asked again for its clerks' lost requests, but dropped most lost duties and worked them out from the recovered ledger. That ledger has another order, so they came back with other amounts, too early, or not at all. Six earlier fixes had each added a rule about when a derived duty was premature.

The model of recoveries excused this. It compared releases only by their sum, and passed over withdrawn repayments. It also had one bank, and a second's pause after each request.

So the model came first. It now compares every release and withdrawal, and the unspent cash of each payback, and it holds a borrower's loans to its bank's. A third kind of history has two banks and a borrower that never wait for an answer.

| The code | Failures in 100 plain histories | In 200 with charges | In 100 busy ones |
| --- | --- | --- | --- |
| As in 0.6 | 19 | 117 | 96 |
| Duties are steps | 0 | 0 | 20 |
| The two sides of a line take turns | | | 15 |
| What had come back may come back again, and the duties for one payback keep their order | | | 6 |
| The unspent paybacks are saved | 0 | 0 | 0 |

Many failures of the first row are only an extra withdrawn repayment, which the old model allowed. The last three rows of the last column are averages over 300 histories.

## What was built

**A lost duty is a step,** with its old amount and in its old place. Its reference names its cause, so it takes the cause's new id. A release takes the name that the line gives the due release. Every copy of the wallet then computes the same request key, whether it replays the duty or derives it, and the ledger takes only one. A duty whose cause has not come back as it was is dropped, and derived afresh afterwards.

**The wallet derives no duty that could disturb a step.** A borrower waits for all its steps that take room or cash, and a bank for those on the same line. "None until the replay is over" would have been simpler, but one absent borrower would then stop a bank's returns to all the others for a day.

**The two sides of a line take turns.** Release 0.6 had a list of which request waits for which. Now each waits for all that the other side had sent before it, unless both are routine: payments, paybacks, acceptances and returns. A busy line alternates between those thousands of times, and each turn costs a proof, a seal and a random pause.

**The wallet saves which paybacks were unspent** before it forgets the lost seals, and puts that back when its steps are done. The ledger does not say which cash a request spent. The wallet infers it from the order and grouping of its transactions, which a replay cannot keep, since a bank cannot wait for draws and repayments that it does not see.

This removed `is_premature`, `is_sure_to_come`, `duties_end`, the list of waits and `lost_refunds`.

## Wrong guesses

- Replaying duties was expected to cure EPOCH-24. It did not: that bug is a duty that is *not* in the record, and 2 in 100 busy histories still had it until the unspent paybacks were saved.
- The first rule of turns made a payment wait for every grant before it. An existing test showed that this held up an invoice which needed no grant, for as long as its bank had not confirmed. A routine request now leaves grants to its trial.
- A step that does not fit, with nothing awaited, lets duties go, in case the ledger has parted from the record. A payment that had been over its line counted as not fitting, and so let a release go early. A payment may now come back as it did then.
- A draw-and-pay that had committed and been returned was refused the second time, since the wallet now knew that the line was full. Its bank then waited a day for it. Release 0.6 did the same. It now commits again.

## What fresh seeds found

The first sweep of 10,200 fresh histories had five real failures, all of the busy kind. Six more were the model's own, which took every closed loan for one that nobody may wire.

| Seed | What went wrong | Cure |
| --- | --- | --- |
| 1000319 | A spent payback came back only after the last step, and was repaid | The saved answer stays until every lost payback is back |
| 1004603 | A payment was charged to a payback that had come back early | A step spends later paybacks last |
| 1004991, 1009547 | A draw that had come after its refund was dropped | It needs only its reversal |
| 1009115 | A cut had raced a release, and was refused the second time | A cut that had committed commits again |

A second sweep, of 10,000, had one failure, seed 2001411. A refund that had lacked room was made while another bank's cut was still to come. A new refund now waits for every bank's lost cuts. A seed replays only on the build that found it, so these are not pinned as tests. A third sweep had found nothing when it was stopped after 290 s on four cores, short of its 10,000.

## Options that were not built

| Option | Why not |
| --- | --- |
| Keep the exact order of the whole line | It needs a turn for each payment and payback. Hours of lost history would take longer than the day that a step waits |
| Attribute cash by each step's old position, with no saved answer | It must also undo the order in which two banks' paybacks came back, and the merging of transactions |
| Have replayed requests leave the attribution alone | A second copy cannot tell the first copy's replayed requests from new ones, and would count them twice |

## Costs and limits

- A new draw now waits if it would take the room of a lost release or refund. In 0.6 it passed, and the bank waited instead.
- A lost grant, release or other rare request waits for the other side's earlier ones, for up to a day if that side has no record.
- A store that never read the lost seals has no record, and derives its duties. A bank on 0.6 does not make a lost credit again, so a borrower on 0.7 may wait a day for it.
- After a fork, a payback that only the surviving history has may count as spent, and is then not repaid unasked. This was reasoned, and not staged.

## Tests

`tests/recoveries` has the stories and the seeds. `RecoveredHistory.APaybackThatHadBeenSpentIsNotRepaidUnasked` (EPOCH-24), `TheDrawsForARefundComeBackAsTheyWere` (EPOCH-37) and `bug_BOOK_34_*` lost their marks. `Replaying.ALostReleaseKeepsItsRoomFromANewDraw` (BOOK-32) replaces a test that had the new draw commit. `Replayed.AnUnaskedRepaymentComesBackOnceThroughTwoCopiesAndTwoRecoveries` and `bug_EPOCH_24_*` have two copies replay the same duties.
