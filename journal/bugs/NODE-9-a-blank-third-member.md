# NODE-9: `group replace` took a blank successor for the third member

**Found by** the trial of the fix of [OPS-21](OPS-21-two-replacements.md), by following that refusal's own advice.

**How it showed.** A member died before another's successor had started. Once that ran, `replace` passed, and the group never had a leader.

**Cause.** Any answer of the third member counted.

**Fix.** `/groupz` says whether a member is `blank`, and `replace` then names `go-alone`.

**Test.** `test_a_blank_successor_does_not_pass_for_the_third_member` failed before.
