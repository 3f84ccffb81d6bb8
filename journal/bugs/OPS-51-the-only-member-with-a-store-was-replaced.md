# OPS-51: `group replace` shut out the only member with a store

**Found by** the tester of the operator's tools.

**How it showed.** One member was down, and the other two had lost `wallet.db` and kept their logs. The command exited 0, and the group never had a leader again. Without it, the third member's return would have cured the group.

**Cause.** As in [NODE-24](NODE-24-replace-on-a-blank-member.md), it asked only whether a survivor was blank.

**Fix.** It refuses if both survivors need a copy.

**Test.** `test_the_only_member_with_a_store_is_not_replaced` in `tests/api/group_slips_test.py` failed before.
