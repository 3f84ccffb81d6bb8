# OPS-64: `may_fail` was 1 although no follower could reach a relay

**Found by** the trial of the operator's tools.

**How it showed.** A firewall kept both followers of a group from every relay, as it might just after the forming. All three members gave `may_fail` 1. When the leader was killed, nothing committed.

**Cause.** The margin counts the members' disks and the links between them. A follower calls a relay only when none answers the leader, so nobody knows whether it could.

**Fix.** Every member pings one relay every ten seconds, tries them all if that fails, and tells the others. `may_fail` is 1 only while two members reach one, and `no_relay_at` names those that do not.

**Cost.** Release 0.4 left this open for privacy. A relay now learns at once that the wallet is a group, and where its members are, which it used to learn at the first takeover or outage. The pace is steady, so it learns nothing of the party's business.
We chose the true margin, since an operator restarts a member on its word. A bare connection would show the same addresses and miss a barred certificate. Counting a follower only once it has led would keep `may_fail` at 0 in a sound group.

**Test.** `test_no_member_may_fail_while_only_the_leader_reaches_a_relay` in `tests/api/group_slips_test.py` failed before. `test_a_relay_hears_only_pings_from_a_follower` took the place of a test that it hears nothing.
