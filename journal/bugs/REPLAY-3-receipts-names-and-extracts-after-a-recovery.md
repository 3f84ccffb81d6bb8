# REPLAY-3: a retry, a clerk's name and an extract did not outlast a recovery

**Found by** the tester of the record of requests (the first two), and by the tester of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `try_again` with a lost refusal's receipt got that refusal again | `Retry` compared positions, and the refusal had come back at a higher one | It compares with the first receipt that the try ever had, which the list of losses holds |
| A request lost its clerk and approver if the member's other copy asked for it again first | The book took any other store's transaction for another clerk's entry | A store keeps its names where the ledger repeats the answer that it had |
| A light wallet's true extract failed its check | Its rows were rooted in a later seal, which the recovery lost | If such a path fails and a recovery has come since the rows, the reader reads them from the ledger |

A path cannot be cut back to the row's own seal, since a sibling to its right may hold leaves from both sides of that seal's end. Rooting each row there in the first place would need more from the light feed.

**Cost.** The reader of such an extract reads the ledger, as it does for a document of version 1.

**Still open.** A store that never had the lost refusal, such as one restored since, cannot tell its old receipt from an earlier try's. It answers with the refusal and its new receipt, with which the retry works.

**Tests.** `ARetryMayNameAReceiptThatWasLost` and `AStoreKeepsItsClerkThoughAnotherCopyAsksAgainFirst` in `tests/recoveries/lost_acts_test.cpp`, and `tests/bugs/lost_root_bugs_test.py`.

**What is still open** shows in `OpenBugOfRecoveries.ARestoredWalletTakesARetryThatNamesALostReceipt`, which is expected to fail.
