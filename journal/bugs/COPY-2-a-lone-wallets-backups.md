# COPY-2: no backups after a restart in an outage, and two other holes

**Found by** the tester of upgrades and restores.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A wallet that restarted in an outage took requests, and made no backups | Backups waited until it had caught up | They wait only until it takes requests, or for one interval. Hosts use the same rule |
| After one bad byte in `seed.sealed`, every backup was useless and counted as good | The file was copied unchecked | Backups get the bytes that were decrypted at the start. The backup that a start finds is read in full |
| A second copy removed the first's backups | A wallet knows its own by the sealed seed's bytes, which came with the backup | `reset-admin --beside` seals the seed afresh |

A store that has not caught up may be an old image. So it removes no backup from before, and makes one only if it knows of the folder's last.
The store records the time of each backup before the copy, so a crash or a group's next leader knows of it too.

**Cost.** One more synced write for each backup. In an outage the folder may hold twice `backups_kept`.
An old image makes no backup until it has caught up, and says why. Nor does a store of 0.5 whose first start is in an outage, since it has no such record.

**Tests.** Three in `backups_test`, for the outage, the seed and the second copy, which were seen to fail on 0.5.

**The tester of the fix** repaired a bug that it had brought. At first an old image did back up in an outage, and dated those backups back only once it had caught up. Until then a restore took the image, and after a restart or on a host it always did.
`test_an_old_image_that_starts_in_an_outage_never_makes_the_newest` shows it in `backups_test` and in `host_backups_test`, and both were seen to fail. They take the place of its expected failure.
The unit test of the dating went with it. `AStoreThatMayBeOldPushesNoneOutAndFollowsOnlyItsOwn` is stricter, since the image is never last. The fix's changes to older tests were only to their set-up.
