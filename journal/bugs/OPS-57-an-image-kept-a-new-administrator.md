# OPS-57: an image kept the credentials of an `admin` who had since been removed

**Fixed** by [dating the credentials in the ledger](../declared-succession.md), which replaced both fixes below.

**Found by** the trial of the operator's tools.

**How it showed.** A machine's image was taken after `wallet init` or `reset-admin`, before the wallet next started. Later `admin` was removed, and the image was put back without `reset-admin --restored`.
The wallet noticed the restore, but the old token of `admin` signed in, confirmed it and drew 900,000.

**Cause.** A restore spares `admin` if the store says that those credentials were written since it last caught up. That flag was inside the image, and a sign from the ledger did not clear it.

**Fix.** A store that finds a mark or a request of its own which it has forgotten spares nobody, since it has run after the image was taken.
A new store now gets its id when it is made, and no longer at its first start, so that its image knows those marks for its own. The row that holds the id has the same form as before.

**Cost.** Plain `reset-admin` on an image that was put back leaves the same store as an image that was taken just after `reset-admin`. So its credentials are ended too, and the operator must stop the wallet and run the command again.
The refusal of a password names that command. The runbook already asks for `--restored`, which works the first time.

**The second fix.** The first missed a store that took another id after the image and before its first mark, since the image then saw only another store's signs.
That was so after any restore, and after `wallet init` if a second copy's mark was the first sign. We thought that it needed a stored next id, but the id can simply change earlier.
`wallet restore` and `reset-admin` now give a restored store its new id themselves, and a store keeps its id for as long as it spares `admin`. In a group the id comes from the repair's own, so an image that makes the repair again gets the same.
No format changes. If release 0.3 ran `reset-admin --restored` and 0.4 is the first to start, the store keeps its old id, and the command may have to be run again.

**What those two left.** A second restore takes a new id, or the operator who puts back an image from just after the first could not get in. If the store made no mark or request between the two, that image sees only another store's signs, and spares the first restore's `admin`. The same holds of `wallet init` and a first restore.
`reset-admin --restored` after putting an image back cures it.
The trial of the second fix found another form. A group's image may hold a restore that it has yet to make. If the operator declares the next one on another member, the leader may make the old one last, and then ends both sets of credentials.
Before the fix the removed `admin` got in there, and still can if the old restore was declared twice. The two repairs have no order that the leader could go by, so the operator must run `reset-admin` again.

| Not chosen, and not built | Why not |
| --- | --- |
| Spare nobody at any sign from the ledger | Every restore from the seed meets such signs, and would lock its operator out |
| Compare the time of the reset with the time of the sign | It would make a guard depend on the machine's clock |

**Tests.** In `tests/api/images_test.py`, `test_an_image_from_before_the_first_start_brings_no_removed_admin_back` and `test_nor_does_one_from_just_after_reset_admin` failed without the fix.
Two more show the operator's ways in. `test_nor_does_one_from_just_after_a_declared_restore` and three tests of `ImageWithNewCredentials` failed without the second fix.
Its `FromARestoreThatWasDeclaredAgainBeforeAnyMark` and `FromAGroupsRestoreDoesNotUndoTheOperatorsNextOne` failed until the last fix, as did `test_an_image_from_between_two_restores_brings_no_removed_admin_back`.
