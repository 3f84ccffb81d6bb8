# NODE-24: `group replace` passed on a member that was itself blank

**Found by** the trial of the core, beside [NODE-9](NODE-9-a-blank-third-member.md).

**How it showed.** A member died before another's successor had caught up, and the command was run on that successor. It exited 0 and shut out the one member whose return would have cured the group, which never had a leader again.

**Cause.** It asked only whether the third member was blank. It asked nothing if its own member was stopped, or still knew of a leader.

**Fix.** It refuses if either of the two is blank, with a leader or not, and says on which member to run `go-alone`. It refuses on a stopped member, which cannot tell, and which has to run before a new member can join anyway.

**Test.** `test_a_blank_successor_does_not_pass_for_the_third_member` now runs it on the successor too, running and stopped, and failed before.

**Left.** A member that runs and cannot call its own address was not asked whether it is blank, until [COPY-15](COPY-15-replace-on-a-member-that-it-cannot-ask.md).
