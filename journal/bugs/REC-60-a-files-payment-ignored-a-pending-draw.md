# REC-60: a file's payment did not wait for a pending draw from elsewhere

**Found by** the tester of the record of requests. Release 0.3 has it too.

**How it showed.** A draw awaited approval. A file's payment of the same reference and amount committed from other cash. The draw was then rejected, and the bank was still asked to wire.

**Cause.** No row of a file was ever linked, so that a file would get the outcomes of running its rows one by one. That reason holds only for a draw of the same file.

**Fix.** A file's payment waits for a pending draw that was entered singly or by another file.

**Within one file** two promises contradicted each other. Run one by one, a payment is entered after its draw has ended, and does not depend on it. That stays, and the manual now says so. A `draw-and-pay` row ties the two.

**Cost.** Rows that depend on such a payment wait with it.

**Test.** `Paired.AFilesPaymentWaitsForAPendingDrawFromElsewhere` fails without the fix.
