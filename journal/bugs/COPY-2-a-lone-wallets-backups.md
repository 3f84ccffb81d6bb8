# COPY-2: no backups after a restart in an outage, and two other holes

**Found by** the tester of upgrades and restores.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A wallet that restarted in an outage took requests, and made no backups | Backups waited until it had caught up | They wait only until it takes requests, or for one interval. Hosts use the same rule |
| After one bad byte in `seed.sealed`, every backup was useless and counted as good | The file was copied unchecked | Backups get the bytes that were decrypted at the start. The backup that a start finds is read in full |
| A second copy removed the first's backups | A wallet knows its own by the sealed seed's bytes, which came with the backup | `reset-admin --beside` seals the seed afresh |

A store that has not caught up may be an old image. So its backups remove no earlier one, and if it then turns out to be restored, it dates them before the others.

**Cost.** In an outage the folder may hold twice `backups_kept`, and more for each further restart.

**Left.** An image that restarts again before it catches up, and a hosted one, do not date their backups back. The good ones stay, but are not the last.

**Tests.** Three in `backups_test`, for the outage, the seed and the second copy, which were seen to fail on 0.5. `BackupFolderTest.ThoseOfAStoreThatMayBeOldPushNoneOutAndCanBeSetBack` has the dating.
