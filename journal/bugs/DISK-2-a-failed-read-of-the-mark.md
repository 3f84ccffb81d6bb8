# DISK-2: one failed read of the mark hid the loss of a wallet's log

**Found by** the disk trial.

**How it showed.** After a kill the log was gone, and the first read of `wallet.db-mark` failed. The wallet removed the mark and was ready, not restored, and a request that had got 202 gave 404.

**Cause.** `read_mark` took a failed read for no mark.

**Fix.** The store does not open while its mark cannot be read, and nothing is removed. An empty store needs no mark, so a member that has set its store aside still takes a copy.

**Cost.** A bad sector in the mark that a crash left now counts as one in the store: a wallet on one machine must be restored.

**Test.** `DatabaseFaults.AFailedReadOfTheMarkDoesNotHideALostLog` fails without the fix.
