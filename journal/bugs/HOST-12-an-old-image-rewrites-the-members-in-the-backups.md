# HOST-12: an old image of a host rewrites the list of members in its backups

**Found by** the tester of the operator's tools.

**How it showed.** A host's machine is put back from an image. It says `ready`, with no lag and no failing backup, though it lacks the members that joined since. Within seconds it has also changed the backup folder, so that a rebuild no longer mends it:

- A member that was removed since the image is served and backed up again.
- The invitations since the image are gone.
- If a label was removed before the image and used again after it, the new member's backups are set aside under a name with `.until-`, which the manual tells the operator to delete. `restore` says that no backup has its seed, and a rebuild leaves it out with no warning.

**Cause.** `BackupPlace::may_write` compares only `rebuilt_ms`, which an image shares with the host that it was made of. `update_own_files` then writes the image's `endings.sealed` and `invitations.sealed` over the newer ones, and sets backups aside by their label alone.

**Fix.** The host merges the folder's knowledge into its own before it writes there, in every round.

- Removals only accumulate, so it repeats each that it lacks.
- A link only moves forward, and at last ends. `invitations.sealed` now keeps the ended links, so two copies of any age can be merged. A wallet that is not the one in the backups gains no stage by that, since an image may have let a link be used twice.
- A wallet that has backups, was never removed and is not on the host's disk is restored. Backups are set aside only if none of them is such a wallet's. A member that was removed with an unreadable seed is known by its label and the time.

**Not built.** A counter in both places would detect an image, but could then only stop the backups until a rebuild, which makes every firm confirm a restore. It also fails if the image makes enough changes while the folder is away.

**Cost.** A start waits up to five seconds for the first look. Each round lists the members of both folders. An ended link takes about 70 bytes for good. While the folder is out of reach, an image cannot know what it lacks.

**Tests.** `bug_HOST_12_*`, and `OldImageTest` in `host_joining_test`.

**The tester of the fix** swapped two members' labels after the image, added another, and killed the image at four moments of its start. It ended with the right members each time. The changed test is stricter than before, and `await_no_lag` only moved. Two faults came from the fix. Their tests are in `image_bugs_test.py`, and failed first.

- The round went on with a member that it had just removed. If that label had a new member, the log told the operator to move the new member's good backup away. The round now passes over a member that has gone.
- Mounting an old backup disk revived a member that was removed under 0.5, which kept no list of removals. The first start now makes that list from the folders that 0.5 set aside.

A member that is added to a trial rebuild also comes to the live host, once that has its folder back. This was left, since those backups may have the only copy of its seed.

**Release 0.6 left two faults,** which the last section fixes.

- If the operator has deleted what 0.5 set aside, the host's disk is like an image from before the member joined. An old backup disk then revives the member, as a restored wallet whose tokens have ended.
- Until an image reaches the folder, it serves members that were removed since, and takes links that were revoked. It could only refuse by serving nobody whenever its backups are out of reach at a start.

Two narrower cures were worked through, and neither holds.

- Joining could stand still until the folder has been seen. But a disk that is not mounted usually shows as an empty folder, which the host must take for a new disk and fill. So this would stop joining in the rare case and miss the usual one.
- A removal could send a mark, as the removal of a clerk does. But a member is mostly removed after it has moved elsewhere, and a mark from its old store would then end the tokens of its new wallet.

A member that has moved by the manual's steps is safe from the image without either, since its new key locks the old one out.

## Release 0.7: a host knows its removals before it serves

**Fixed.** A host that has ever had backups serves nobody until it knows that its disk lacks no removal and no revocation. It fills no empty folder meanwhile, since that would vouch for it at the next start.

| Option | Result |
| --- | --- |
| Always wait for the backup folder, and take an empty one only on a command | Safe, but every restart while the mount is down would put all members out. So would the usual way to replace a backup disk |
| Compare the inode and birth time of the host's files | Not built. It misses a snapshot of the volume, which is the commonest image |
| Wait for the folder, unless a witness in the machine's memory has the files as they are | Chosen |

The witness is a link in `/dev/shm` with a keyed hash of `endings.sealed`, and another for `invitations.sealed`. It outlasts the process, and no image of a disk has it. So a host that only restarts is as sure as one that never stopped.

**The cost.** A machine that boots, or a container that is made afresh, while its backup folder is out of reach serves nobody. It goes on once the folder is back, or the operator runs `pledger host trust-disk`.
An image is only as current as the folder that it is given. So `remove` and `revoke` now wait for the folder, and say so if it lacks the change. A removal that reached no other disk is [like any other that never left its disk](../which-copy-replaces-which.md#what-no-rule-can-do).

**Members that 0.5 removed.** A folder with no list of removals cannot say whether a wallet that only it has has joined or left. The host marks each such wallet there before it writes its own list, and neither it nor a rebuild restores one.
`pledger host members` names them, and the operator restores or removes each. A folder that has the list still brings its members back unasked, since confirming each would only delay a firm that is locked out.

**Tests.** The two `bug_HOST_12_*` tests that were expected to fail pass, and are stricter: they also try an empty mount point and a second start. Two more hold the operator's choice and the plain restart.
