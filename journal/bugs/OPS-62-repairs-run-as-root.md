# OPS-62: a repair that was run as root left files that the wallet could not read

**Found by** the trial of the operator's tools.

**How it showed.** `reset-admin` or `end-approvals` was run as root on a member of a healthy group. It failed after 30 s and left `group.repair`, which only root could read.
That member then exited at every start, so the next upgrade or power cut stopped the whole group. A lone wallet that had lost `wallet.db` got one of root's, and did not start.

**Cause.** Files belong to whoever writes them. The runbook's blocks have `sudo -u pledger`, but its prose and the other pages named no user.

**Fix.** `reset-admin`, `end-approvals`, `renew` and the three `group` commands refuse root if the wallet's seed belongs to another user. They change nothing, and name that user.

| Not chosen | Why not |
| --- | --- |
| Give each new file to the owner of its folder | Root would hand secrets to the owner of any folder that it writes into |
| Become that user | The passphrase or the target folder may be root's alone, and the error would then mislead |
| Refuse `wallet run` too | A site that runs it so today would stop at the upgrade |

**Cost.** A script that runs these as root, and calls `chown` afterwards, must use `sudo -u`.

**Test.** `tests/api/wrong_user_test.py` failed for all seven commands without the fix. It needs root, and is skipped otherwise.
