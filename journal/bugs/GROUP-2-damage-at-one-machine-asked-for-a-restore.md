# GROUP-2: damage at one machine asked for a restore

**Fixed. Found by** the tester of hosts.

**How it showed.** A member's store was damaged on the leader alone. While the copy came, its problem was `storage`, for which the manual says to run `restore`. That replaced two whole copies with the backup, and lost two clerks and a 202.

**Cause.** The closing wallet's own fault became the member's problem, and stayed while the store was coming. `restore` never asked the group.

**Fix.** In a group, damage at this machine is `catching_up`, and only the group's word that the store is lost gives `storage`. `restore` asks the group anew, and refuses a store that is coming, out of reach or whole. [GROUP-1](GROUP-1-silence-passed-for-a-lost-store.md) has the rule for "lost".

Refusing every store that is not lost would have left no remedy for a bad row, which all three machines have alike. So a whole store may be restored while its wallet fails on it.

**Cost.** A group no longer puts a healthy member back to its backup. A host on one machine still does, and sets the old store aside.

**Test.** `test_damage_at_the_leader_alone_neither_asks_for_a_restore_nor_allows_one` in `host_group_holdings_test.py`.

**What stays open.** Each has a test that is expected to fail.

- A host on one machine restores a healthy member: `bug_GROUP_2_a_lone_host_does_not_put_a_healthy_member_back_to_its_backup`.
- A machine counts as holding a damaged store until it uses it: `OpenBugOfGroups.AMachineDoesNotCountAsHoldingAnIdleStoreThatIsDamaged`, which waits ten minutes. A store in memory shows damage only to a read of that table, so a fix that checks idle stores must teach it to answer that check.
