# DISK-4: read errors on the nullifiers that lasted over two minutes ended a coded ledger

**Found by** the disk trial.

**How it showed.** Reads of `spent-*` failed for 135 s at all seven validators, and harmed no byte. At 120 s each removed its checkpoint and its runs. None could replay coded history or give a snapshot, so nothing committed again.

**Cause.** With too few peers, two minutes of errors gave up every file but the log and `identity`, as if the disk could make them all again.

**Fix.** Time alone gives up the checkpoint or a run only while the archive starts at seal 1.

**Cost.** A validator with coded history and a truly bad sector there stays down until enough peers are heard. It could not have rebuilt alone.

Runs with wrong bytes at every validator were the remainder of [NODE-3](NODE-3-damaged-nullifiers-were-not-mended.md).

**Replaced** by [NODE-20](NODE-20-unreadable-seals-and-a-laggard.md)'s fix, which keeps the checkpoint aside. The rule about seal 1 and its cost are gone, and the test stays.

**Test.** `LongReadErrors.ACodedLedgerKeepsItsNullifiers` fails without the fix.
