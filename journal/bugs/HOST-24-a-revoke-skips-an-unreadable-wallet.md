# HOST-24: a revoke skips a wallet whose seed cannot be read

**Fixed. Found by** the tester of the fix of [HOST-19](HOST-19-a-revoke-that-is-cut-short.md).

**How it showed.** Someone opened a firm's link, and that wallet's seed file was then damaged. `host revoke` said "Done", and left the wallet. After `host restore` it was listed as `confirmed`.

**Cause.** A member whose seed cannot be read has no account, and `Joining::revoke` looked only for an account.

**Fix.** It now counts such a member too. So it removes the wallet, or refuses if the firm is confirmed.

**Test.** `bug_HOST_24_*` failed before.
