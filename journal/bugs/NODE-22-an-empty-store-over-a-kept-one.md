# NODE-22: an empty store was renamed over `wallet.db.damaged`

**Found by** the core's trial.

**How it showed.** Read errors went on at a member after it had set its sound store aside. The new store failed too, the member exited, and its next start renamed that empty file over the one that it had kept.

**Cause.** A store was always set aside under the same name.

**Fix.** It takes the first free name of `wallet.db.damaged`, `wallet.db.damaged-2` and so on, and an empty store is never set aside.
A member that cannot read its store also [makes no new one](NODE-21-stores-of-a-group.md), and no longer exits over it.

**Cost.** Each store that is set aside takes disk space until it is removed.

**Tests.** `test_a_member_that_can_read_only_the_first_block_takes_a_copy` in `unreadable_stores_test.py` fails without the fix. `MemberDisk.AStoreThatWasSetAsideIsNeverOverwritten` has stores with wrong bytes. The trial's script no longer shows the bug.
