# OPS-42: the check of a backup called two kinds of bad one whole

**Found by** the trial of the fixes of groups and backups.

**How it showed.** A `wallet.db` of one byte passed. So did one with a page from an earlier backup of the same wallet, as a copy that is overwritten in place may leave. A restore from that had the right balances, and 8 of its 21 entries of history.

**Cause.** SQLite takes one byte for a new store. And each page is authenticated by itself, so an earlier page in its own place is sound.

**Fix.** A backup with no version is refused. And a new backup's `wallet.db` ends, after its last page, with 48 bytes: a label and the SHA-256 of all before it.
The check verifies that. So does whatever opens the file as a wallet's store, and it then cuts the checksum off, durably, before the first write.
Backups of earlier releases have none, and are known by their stamp, which is 0. A file with a stamp and no checksum fails the check: it is a backup that lost its end, one that was
copied in part over an earlier release's, or a plain copy of a data folder.

| Other option | Why not |
| --- | --- |
| A file beside the store, which was the first plan | A restore that takes `wallet.db` alone, or follows an earlier runbook, would leave it behind. One that was left in `data/` would condemn the next store |
| A row in the store | Writing it changes the pages that it covers |
| Pass any file that has no checksum | A copy over an earlier release's backup that stops half way has new pages and no checksum |

**Limits.** A mix of two backups that are both from earlier releases still passes, since nothing in them says which pages belong together. A wallet that is given a store with no checksum
cannot tell it from its own, so only the check refuses a backup that has lost its checksum. That is a limit, so the test that was expected to fail is gone. `BackupsChecksum.OneThatWasCopiedOverAnotherInPartFailsItsCheck` holds the check.

**Why the mix of two old backups has no cure.** Let a clerk be added between the two, on one page, and another be removed, on a second. The mix that has only the first of those pages is, once decrypted, the whole store of a wallet that only added the clerk.
No check can pass the one and refuse the other, and backups of every release must open. `BackupsChecksum.AMixOfTwoThatHaveNoneIsNotRestored` is expected to fail.

**Cost.** Making a backup hashes it twice, and checking or restoring it once. `wallet check --backup` no longer passes a plain copy of a data folder.

**Tests.** `DatabaseFaults.TheCheckOfABackupWritesNothingAndNoticesAShortFile` failed before the first fix.
`BackupsChecksum.ABackupWithAPageOfAnEarlierOneFailsItsCheckAndIsNotRestored` and `OneThatWasCopiedOverAnotherInPartFailsItsCheck` fail without the second.
They replace an expected failure that mixed two closed stores, where they mix two real backups. A backup that release 0.3 made was checked and restored by hand, and `tests/api/backups_test.py` checks the stores of 0.1, 0.2 and 0.3.

## Release 0.7

**Fixed.** No check can tell such a mix from a true store, so the wrong answer was to call it whole. `wallet check --backup` now fails with `unverifiable` for every backup that has no checksum, and the runbook's restore stops there.
With `--allow-unverifiable` it says only that the wallet can open it, which it still does. `test_a_backup_with_no_checksum_is_never_called_whole` fails on 0.6.

A store of 0.7 also carries [the sum of its pages](../prints-of-pages.md), so a mix of two of its backups is refused even when it has lost the checksum. `BackupsChecksum.AMixOfTwoThatHaveNoneIsNotRestored` makes such a mix, and has lost its mark.
