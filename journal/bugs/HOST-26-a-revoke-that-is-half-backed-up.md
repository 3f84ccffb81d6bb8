# HOST-26: a revoke that is half backed up leaves the wallet as `confirmed`

**Fixed. Found by** the tester of the fix of [HOST-19](HOST-19-a-revoke-that-is-cut-short.md).

**How it showed.** The operator revoked a link that someone had opened. The backup folder took the new invitations, and its next write failed. The host was then lost. After the rebuild the wallet was back as `confirmed`, and `revoke` found no invitation.

**Cause.** The backup round wrote the invitations before the removals, which is HOST-19's order.

**Fix.** It writes the removals first. A folder that has no file of removals still gets the invitations first, since that file says that its invitations can be trusted.

**Test.** `bug_HOST_26_*` failed before.
