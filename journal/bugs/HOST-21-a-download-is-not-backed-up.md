# HOST-21: a host does not back up the entry of a download

**Fixed. Found by** the tester of the operator's tools.

**How it showed.** A hosted member's administrator downloaded a backup, and the audit trail recorded that. Fourteen backup intervals later the host said that its backups lagged by a second, and was then lost. After the rebuild the trail lacked the entry.
It was there if a clerk had also entered a request.

**Cause.** `Reception::handle` counts a clerk's call as a change only if it is not a `GET`. The download is a `GET` that writes to the trail.

**Fix.** Every entry in a hosted wallet's audit trail counts as a change, whatever call made it.

**Test.** `bug_HOST_21_*` downloads a backup, waits until the host's backups are level, restores the member, and reads the trail. It failed before.

**The tester of the fix** read the change, and found no fault. Opening a wallet adds no entry, so a backup does not call for another. The test only lost its mark.
The same commit lets `host_isolation_test` wait for `members_failing` to be 1. It asks for the same value, and still checks the refusal and the member's problem at once.
