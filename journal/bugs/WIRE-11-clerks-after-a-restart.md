# WIRE-11: a wallet misnamed the clerk of a request that an earlier run had entered

**Closed.** What 0.2 had already sent is covered by an upgrade step, and nobody is told to wire it. The rest of this entry is from before that.

**Found by** the trials of the known bugs and of the clients' record.

**How it showed.** After a restore from a backup that had the pending acceptance, its clerk was `(unknown)`. After a takeover, a group claimed a draw that a second copy had got through.

**Cause.** A wallet knew its own transactions by the leaves that it had saved. A backup lacks later attempts, and only acceptances saved any.

**Fix.** A transaction's salt holds a keyed digest of its entries' clerks and times. Any store that has those entries knows the transaction for its own, and one that has other entries knows that it is not.
A store that lacks some of them names no clerk, and shows `(unknown)` for an acceptance. No leaf is saved any more, and those of release 0.3 are still read.

**Not chosen.** Keeping the clerk where no other copy has been met trusts marks, which 0.2 does not make. The store's id in the salt is shared by two images of one disk, whose clerks would both be told to wire.

**Cost.** Two salts for the same entries are equal with a chance of 2^-48, where it was 2^-128. An acceptance that release 0.2 had in flight at the upgrade is still `(unknown)`, since nothing in it or in the store says whose it was.

**Tests.** `Acceptances.ABackupThatHasTheEntryButNotTheAttemptNamesItsClerk` and `Acceptances.ACopyThatWasDownClaimsNoOtherRequestThatAnotherGotThrough`. The first replaces a test that expected `(unknown)`.
`Acceptances.AnEarlierReleasesAttemptIsTheWalletsOwnOnlyIfItsLeafWasSaved` has the upgrades. The trial's script still fails for the one from 0.2, since it wants a name.

**What is left is safe.** No fix is possible for that one: its transaction is the same whichever copy made it, and to name the saved clerk would tell two copies' clerks to wire.
Nobody is told to wire it, and whoever asks is sent to an administrator. The last test above shows that it gets `(unknown)`, and `tests/api/late_transactions_test.py` shows what a clerk is then told.
A late transaction after a restore was [MONEY-1](MONEY-1-a-late-acceptance-after-a-restore.md).

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The first test fails if the salt is not believed.
