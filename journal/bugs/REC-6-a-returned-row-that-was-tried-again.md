# REC-6: a returned row that was being tried again still counted as committed

**Found by** the trial of the record of requests.

**How it showed.** `import --try-again` exited 2 and listed no row while the new payment awaited approval. After a rejection the result said so, but `by_row` said committed until a restart.

**Cause.** Both of a file's counts took a commit for a row's last word. A returned payment is the one row that can have another round after it.

**Fix.** `ImportAftermath` already followed returned rows. It now counts one that has been tried again by the status of its new payment, and the reply moves it out of `committed`. `by_row` keeps following committed payments.
A retry of such rows that is sent twice gets the first one's answer, as for refused rows.

**Cost.** One entry of a hash table for each payment of a file with pairs that has been asked about.

**A try that is not a file's.** A file heard of a new round only from a later file's rows, so a single call's try showed only once it was approved or had an outcome.
The wallet now tells of each single request that is in a later round, also after a start, and files count it as they count a later file's. One with another amount makes the row a conflict at once.
The news comes in a task of its own, so that it follows the outcome of the round before. It costs two reads of the store for each such try.

**Tests.** `Retrying.AReturnedRowThatIsTriedAgainStandsAsItsNewPayment` and `ARowThatASingleCallTriesAgainIsCountedAsAwaitingApproval` failed before. `APairThatASingleCallTriesAgainIsCountedAsAwaitingApproval` covers `by_row`.
