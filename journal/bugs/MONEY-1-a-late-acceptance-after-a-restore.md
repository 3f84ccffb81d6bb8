# MONEY-1: after a restore, a late acceptance was called another copy's

**Found by** the trial of the fixes of who wires, on real processes.

**How it showed.** An acceptance was held up on its way, the bank's only wallet died, and an older image was put back. The acceptance committed after the wallet had caught up.
Its `wire.by` was `another`, for a clerk of a copy that did not exist, so nobody wired.

**Cause.** The book took whatever came after the catch-up for a running copy's. But a lost attempt is good for 64 seals, which on a quiet ledger has no end.

**Fix.** One byte of the salt, under a keyed pad, gives the seal of the transaction's root. An acceptance is another copy's only if that seal is no older than the first that added to the ledger after the catch-up, and is otherwise `(unknown)`.
Empty seals do not count, since an earlier run may have read one that the catch-up did not need. An earlier release's salt says nothing, so its root is taken for the oldest possible.

**Not chosen.** Neither was built. The rows that a wallet reads lack the root, so without the salt every other copy's acceptance would be `(unknown)` for 64 seals after each start.
A store's id in the salt says nothing of whether that store still runs.

**Cost.** If nothing at all has committed since a copy started, it shows `(unknown)` for the next acceptance of another copy, which still names its clerk. The digest of the entries has 40 bits, where it had 48.

**Tests.** `tests/api/late_transactions_test.py` has the trial's case, and failed in 3 runs of 3. `Acceptances.ALostAttemptThatCommitsAfterARestoreIsNotCalledAnotherCopys` adds busy ledgers and a second entry,
and `Acceptances.AnEarlierReleasesAcceptanceIsAnotherCopysOnlyOnceOldRootsHaveExpired` the old salts. `Acceptances.AStoreThatLacksTheEntryDoesNotSayThatAnotherCopyWires` now has a commit after the running copy's start,
since without one its story is this bug's.
