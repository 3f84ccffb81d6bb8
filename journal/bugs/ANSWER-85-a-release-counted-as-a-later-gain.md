# ANSWER-85: a release that a cut overtook counted as a later gain

**Found by** the judge's model, once in about 200,000 histories: `judge_sim 400013178`.

**How it showed.** A clerk's release was on its way when the bank cut that line. It then paid off the cut, and so took none of the free room. Her later draw was refused, though that room covered it.

**Cause.** The draw was on its second try, so [gains that come later](../refusals-beside-grants.md) did not lift its refusal. The room that the release turned out not to take looked like such a gain.

**Fix.** When a transaction is sealed on books that change what it needs, no later refusal counts the difference as a gain.

**Test.** `Judge.TakesAReleaseThatACutOvertookForNoGain` failed before the fix.
