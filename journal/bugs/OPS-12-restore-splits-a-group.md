# OPS-12: restoring a backup on a member made it a wallet of its own

**Found by** the runbook trial.

**How it showed.** The member left its group without a word, and served clerks beside the other two.

**Cause.** Only a file inside `data` said that it was a member, and a restore replaces that folder.

**Fix.** A member also keeps `data.group` beside the folder. With it, nothing opens the store as a lone wallet's, and the runbook's block stops before it moves anything. `go-alone` removes it.

**Tests.** `test_a_backup_does_not_make_a_member_a_wallet_of_its_own` failed before. `runbook_test.py` applies the block to a member.
