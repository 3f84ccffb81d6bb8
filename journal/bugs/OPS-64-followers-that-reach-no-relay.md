# OPS-64: `may_fail` was 1 although no follower could reach a relay

**Found by** the tester of the operator's tools.

**How it showed.** A firewall kept both followers of a group from every relay, as it might just after the forming. All three members gave `may_fail` 1. When the leader was killed, nothing committed.

**Cause.** The margin counts the members' disks and the links between them. A follower calls a relay only when none answers the leader, so nobody knows whether it could.

**Not fixed.** The only way to know is for the followers to call a relay while the leader is well. A relay would then learn at once that the wallet is a group, and where its members are, which [today](../../docs/privacy.md) it learns only at a takeover or in an outage.
A bare connection shows the same addresses. Counting a follower only once it has led would keep `may_fail` at 0 in a sound group. So the guide now says what the margin leaves out.

**Test.** `test_no_member_may_fail_while_only_the_leader_reaches_a_relay` in `tests/api/group_slips_test.py` is expected to fail.
