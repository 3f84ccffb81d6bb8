# HOST-13: a host takes another ledger's backup

**Found by** the tester of the runbook.

**How it showed.** `pledger host add --backup` is given a backup that the same seed made on another ledger, such as a rehearsal's. It exits 0, and writes a login for the firm.
The member then has the problem `storage`, answers every call with 503, and gets no backup. Only the host's log names the cause.

**Cause.** `MemberFolder::create` checks that the store is whole, but does not call `check_backups_ledger`, which [the fix of COPY-7](COPY-7-a-backup-of-another-ledger-passes.md) added for a lone wallet.

**Fix.** `MemberFolder::create` checks the backup's ledger with the function that a lone wallet uses, before the member exists.

**Test.** `bug_HOST_13_*` was expected to fail, and now passes.

**The tester of the fix** gave a host a backup that 0.5 had made on the right ledger, which it took. The test lost only its mark.
