# COPY-10: one backup by hand lets an old image remove the good backups

**Found by** the tester of the operator's tools.

**How it showed.** An old image of a wallet starts in an outage, and rightly makes no scheduled backup. The operator makes one by hand, as the runbook describes, and the command gives no warning. A restore would now take the image. The scheduled backups then resume, and remove the good ones from after the image, which alone have its later clerks, audit trail and open requests.

**Cause.** `back_up` in `operator_routes.cpp` does not ask whether the store may be old, and `Backups::make` records that backup in the store's `Descent`. `BackupFolder::add` checks only that the store knows the folder's last backup. It then removes the oldest of all that are later than `sure_ms`, including those that the store does not know.

**Fix.** A backup by hand is refused while the folder's newest is unknown to a store that has not caught up, or whose restore awaits confirmation. And a store that has not caught up adds a backup only if it knows every one in the folder.

**Cost.** Such a wallet can make no backup by hand until it has caught up and is confirmed.

**Tests.** `bug_COPY_10_*`, and `BackupFolderTest.AnImagesOwnBackupDoesNotHideTheOnesThatItLacks`.

**The tester of the fix** started the image before its backup folder was mounted. The check used the wallet's last look at the folder, which had found nothing, so a backup by hand passed and became the one that a restore takes. A store that has not caught up, or awaits confirmation, now reads the folder when it is asked. It refuses if that fails or takes over a second. The test is in `image_bugs_test.py`, and failed first. The row's first test is stricter than before.
