# OPS-51: `group replace` shut out the only member with a store

**Found by** the trial of the operator's tools.

**How it showed.** One member was down, and the other two had lost `wallet.db` and kept their logs. The command exited 0, and the group never had a leader again. Without it, the third member's return would have cured the group.

**Cause.** As in [NODE-24](NODE-24-replace-on-a-blank-member.md), it asked only whether a survivor was blank.

**Fix.** It refuses if both survivors need a copy.

**Test.** `test_the_only_member_with_a_store_is_not_replaced` in `tests/api/group_slips_test.py` failed before.

## A survivor whose store was too old

**Found by** the trial of the operator's tools.

**How it showed.** One member was down while the log was cut, the second lost `wallet.db`, and the third was down for a moment. `replace` of the third exited 0, and all three then waited for a copy for good.

**Cause.** With no leader, the first member cannot know that it needs a copy, so it said `recovering`.

**Fix.** If one survivor needs a copy, the command asks both where their logs begin and end. It refuses if the other's log ends before that one's begins, since neither then has the entries between.
The answer at `/groupz/extent` is encrypted under the group's key, with a new salt and the same size each time.

| Not chosen | Why |
| --- | --- |
| Refuse whenever nobody leads and either survivor needs a copy | It would block a replacement that loses nothing, when the other's log reaches far enough |
| Indexes in `/groupz` | That route needs no sign-in, so anyone would see how busy the party is |

**Cost.** One more route, which is asked only while a survivor needs a copy.

**What is left.** As with the other refusals, a survivor that the command cannot reach is not judged. Only indexes are compared, so a log that reaches far enough only by entries that never committed passes. Neither was shown on real processes.

**Tests.** `test_the_only_member_with_a_store_that_would_do_is_not_replaced` failed before. `test_a_member_is_replaced_while_a_survivor_waits_for_a_copy_that_will_come` shows that the harmless case is not refused.
