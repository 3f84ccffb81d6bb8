# LAG-11: a wallet that missed a change of voters hangs after one failed write

**Fixed. Found by** the tester of the core and the record, on release 0.5.

**How it showed.** A full wallet was paused while the voters changed and about 8 MB of its queue went by, which is some 260,000 transactions. When it woke, its disk had 3 MB free for five seconds. Thirty seconds after room was made it still said `catching_up`, blamed the relays, and left a draw pending. A restart cured it. The wallet must hear of the change before it gets the old seals.

**Cause.** The earlier voters' certificates count for nothing in `seal_check.cpp`, so the whole gap must be queued. After a failed write, `Spool` does not try its file again until it is empty. Only a wallet that is starting may go on without a certificate.

**Fix.** `Spool` tries its file again after ten seconds. It skips the place of the failed write, whose nonce may have been used.

**Cost.** None.

**Test.** `Spool.UsesItsFileAgainOnceThatCanBeWritten`, which was expected to fail. It shows the cause alone. The whole case takes four minutes on real processes, and was not run again.

**An untried lead.** A scratch file that gave back damaged data is not used again until a restart, which could end in the same way.

**The tester of the fix** only read it, and found nothing. Its test lost only its mark.
