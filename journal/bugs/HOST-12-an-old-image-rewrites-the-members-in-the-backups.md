# HOST-12: an old image of a host rewrites the list of members in its backups

**Open.** Found by the tester of the operator's tools.

**How it shows.** A host's machine is put back from an image. It says `ready`, with no lag and no failing backup, though it lacks the members that joined since. Within seconds it has also changed the backup folder, so that a rebuild no longer mends it:

- A member that was removed since the image is served and backed up again.
- The invitations since the image are gone.
- If a label was removed before the image and used again after it, the new member's backups are set aside under a name with `.until-`, which the manual tells the operator to delete. `restore` says that no backup has its seed, and a rebuild leaves it out with no warning.

**Cause.** `BackupPlace::may_write` compares only `rebuilt_ms`, which an image shares with the host that it was made of. `update_own_files` then writes the image's `endings.sealed` and `invitations.sealed` over the newer ones, and sets backups aside by their label alone.

**Test.** `test_HOST_12_an_old_image_leaves_the_members_in_the_backups_alone` is expected to fail.
