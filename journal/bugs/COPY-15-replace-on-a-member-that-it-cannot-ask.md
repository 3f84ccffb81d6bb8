# COPY-15: `group replace` passed on a blank member that it could not ask

**Found by** the tester of stalls, as what was left of [NODE-24](NODE-24-replace-on-a-blank-member.md) and [OPS-51](OPS-51-replace-with-no-store.md). It belongs to row CHECK-5.

**How it showed.** A blank successor's address for clerks did not lead to it from its own machine, as behind a router that maps ports. The command was run there while another member was down. It exited 0 and shut that member out, whose return would have cured the group. The group then had no leader.

**Cause.** The command asked its own member at the roster's address. If nobody answered there, it skipped its checks of that member, and let a silent third member pass too.

**Fix.** It asks at the address on which its member listens, and refuses if there is no answer. A third member that it cannot reach passes only while the group has a leader, as before.

**Cost.** The command is refused while its member is still starting.

**Test.** `test_a_blank_member_that_cannot_call_its_own_address_replaces_nobody` failed before.

**The tester of the fix** ran the command on members that listen on `0.0.0.0` and on `[::]`, and both answered it. No existing test changed.
