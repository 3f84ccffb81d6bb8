# OPS-19: `group replace` hung while the backup mount hung

**Found by** the trial of the operator's tools.

**How it showed.** The command had not ended after 30 s. A site that held a member and the file server would cause both at once.

**Cause.** Making a member's folder resolved every path in the configuration, to copy the files that they name.

**Fix.** The backup folder's path is only compared as text. `form` shares that code.

**Test.** `test_a_members_folder_is_made_without_a_look_at_the_backups_mount` failed before. It uses a link, since a mount that hangs needs FUSE.
