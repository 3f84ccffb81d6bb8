# DISK-1: one failed read of a backup's copy stopped a sound wallet

**Found by** the disk trial.

**How it showed.** One read of `backup-under-way/wallet.db` failed, and none of the store did. The wallet refused requests and advised restoring a backup, which would have lost what came since the last one.

**Cause.** `Database::check_copy` took the copy's damage for the store's, and a failed read counts as damage too.

**Fix.** A failed read of the copy fails only that backup. Wrong bytes in the copy still stop the store.

**Test.** `DatabaseFaults.AFailedReadOfABackupsCopyDoesNotStopTheLiveStore` fails without the fix.
