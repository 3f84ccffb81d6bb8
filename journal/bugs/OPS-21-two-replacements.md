# OPS-21: two dead members were both replaced, and the group never served

**Found by** the trial of the operator's tools.

**How it showed.** Both commands exited 0. All three members ran, nobody led, and nothing said why. Nothing was lost.

**Cause.** Two blank disks rightly make no quorum, but `replace` never asked after the third member.

**Fix.** It refuses if this member runs with no leader and the third does not answer, and names `go-alone`. Either sign alone would refuse too much, since a firewall may hide the third, and two that have restarted may have no leader.
A member that is stopped cannot tell, so since NODE-24 it refuses.

**Test.** `test_the_last_member_is_told_that_replacing_both_others_cannot_help` failed before.
