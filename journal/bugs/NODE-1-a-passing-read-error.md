# NODE-1: a read error that passed made a sound disk blank for good

**Closed.** An inode that is damaged or cannot be read is [one crash](../a-damaged-disk-is-one-crash.md), and the renewal of folders is gone. What follows describes release 0.4.

**Found by** the core trial.

**How it showed.** Storage under three validators failed some calls for 15 s, and harmed no byte. Each started again from its disk, met one `EIO`, set its log aside and was blank, so nothing ever committed again.
One failed read of `wallet.db` at each member's start ended a group in the same way.

**Cause.** The first `EIO` counted as damage, and what is done about damage cannot be undone. The same mistake blanked `identity`, zeroed entries of the newest index, and removed the checkpoint.

**Fix.** A node opens its files through a `WaryDisk`, which tells a failed read from wrong bytes. While a read fails the node changes nothing, says nothing and tries again.
It gives the file up only when `PeerWatch` has heard, after five seconds of its own silence, a leader or half of the voters with disks that are not blank. With fewer, no quorum could form even if it did become blank.
Each node falls silent before it looks, so the last to give up still saw enough whole ones. No message is new. A running validator that cannot read a run leaves `suspect-runs`, and the next opening reads them all and decides.
A running member whose store has failed asks for a copy as before, but also reads the whole store again every five seconds, since the others may have none to give.
Shards and seals needed no change: a copy is fetched, and nothing is removed.

**Not chosen.** Waiting alone only moves the end of the ledger to a longer outage. Putting a set-aside log back would have to merge it with the votes and entries of the blank node.
Waiting only for a leader would hang a restart of all three, whose quorum needs the blank one.

**Cost.** A truly bad sector is mended five seconds later. `go-alone` refuses a log that it cannot read, where it used to go on without those entries.

**What is left.** Giving up an index or a checkpoint is no longer final, since [NODE-20](NODE-20-unreadable-seals-and-a-laggard.md) and [NODE-21](NODE-21-menders-that-gave-up-too.md).
A wallet on one machine that meets a read error still needs a restart, which its message now asks for. It loses nothing.
An inode that gives `EIO` for good keeps a node down, with the runbook's step in its log ([CORE-3](CORE-3-a-damaged-inode.md)).

DISK-1 to DISK-3 mended the same mistake in three more places of a wallet's store.

**Tests.** `PassingFaults.ReadErrorsAtAMajorityLoseNothing` and `PassingFaults.NullifiersThatCannotBeRead*` and `GroupTest.StoresThatAllFailedGoOnOnceOneReadsWholeAgain` on fake disks, and `passing_faults_test.py` on a group's real processes, fail without the fix.
The tests beside them show that a lasting fault is still mended, and that errors which come to one validator after another end nothing.
