# ANSWER-31: an approved row lost its place in its file

**Found by** the judge's model, in its first run with tiny limits. No release has it.

**How it showed.** A file had a draw that awaited approval, and below it another that needed the same room. Colleagues made 16 transactions meanwhile. Once the first was approved, the second committed and the first was refused.

**Cause.** The fix of [ANSWER-12](ANSWER-12-clerks-starved-at-a-full-limit.md) brings a file's next rows forward among the single requests. An approval enters a request anew, which made it a row again, and rows come after single requests.

**Fix.** A lane remembers the last request that has waited as a single one, and none before that becomes a row (`Docket::put_on`).

**Tests.** `Docket.AnApprovedRowStaysAhead…` and seed 262 of `judge_sim_tiny` failed before the fix.

**The tester of the fix** read the change, and found no fault in it. It was not tried on the real programs.
