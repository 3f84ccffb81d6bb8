# OPS-57: an image kept the credentials of an `admin` who had since been removed

**Fixed in part.** An image from just after a restore still shows it.

**Found by** the tester of the operator's tools.

**How it showed.** A machine's image was taken after `wallet init` or `reset-admin`, before the wallet next started. Later `admin` was removed, and the image was put back without `reset-admin --restored`.
The wallet noticed the restore, but the old token of `admin` signed in, confirmed it and drew 900,000.

**Cause.** A restore spares `admin` if the store says that those credentials were written since it last caught up. That flag was inside the image, and a sign from the ledger did not clear it.

**Fix.** A store that finds a mark or a request of its own which it has forgotten spares nobody, since it has run after the image was taken.
A new store now gets its id when it is made, and no longer at its first start, so that its image knows those marks for its own. The row that holds the id has the same form as before.
`reset-admin --restored` gives the store another id before it reads the ledger, so its credentials are spared as before.

**Cost.** Plain `reset-admin` on an image that was put back leaves the same store as an image that was taken just after `reset-admin`. So its credentials are ended too, and the operator must stop the wallet and run the command again.
The refusal of a password names that command. The runbook already asks for `--restored`, which works the first time.

**Still open.** If the store took another id after the image and before its first forgotten mark or request, the image sees only another store's signs, and spares `admin`.
That is so for an image from between a restore (`wallet restore`, `reset-admin --restored`, or `wallet init` with a used seed) and the next catching up, and for a store that an earlier release made and that has never run.
The tester of this fix showed it for an image from just after `wallet init` too, when a second copy's mark is the first sign. That mark spares `admin` and changes the store's id, so its own marks then look foreign.
`reset-admin --restored` after putting an image back cures it.

| Not chosen, and not built | Why not |
| --- | --- |
| Spare nobody at any sign from the ledger | Every restore from the seed meets such signs, and would lock its operator out |
| Compare the time of the reset with the time of the sign | It would make a guard depend on the machine's clock |
| Choose the store's next id when the credentials are written, and count signs with that id as forgotten | This is the whole fix. It needs a new stored field, in groups too, which was too much for the end of the release |

**Tests.** In `tests/api/images_test.py`, `test_an_image_from_before_the_first_start_brings_no_removed_admin_back` and `test_nor_does_one_from_just_after_reset_admin` failed without the fix.
Two more show the operator's ways in. `test_nor_does_one_from_just_after_a_declared_restore` is expected to fail, and shows what is open.
