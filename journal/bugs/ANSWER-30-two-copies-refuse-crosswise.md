# ANSWER-30: two copies each refuse what the other's commit covers

**Found by** the review of what release 0.5 had admitted. The judge's model had always excused it.

**How it showed.** One copy draws a little, and refuses a second draw in the same transaction for lack of just that room. Another copy meanwhile repays a little, and refuses a second repayment for lack of just that debt. Whichever copy came first, its commit covers what the other refused. No money is wrong, and either request can be tried again.

**Cause.** A refusal may rest on the requests of its own transaction. It is then true of no place in the ledger, and two such transactions share no note.

**Fix.** While another copy is at work, such a refusal goes in a later transaction, which is sent once a seal shows the lack (`Run::Pass::must_follow_the_run`).

**Cost.** Such a refusal takes a second transaction, and waits for a seal.

**What is left.** The copies must have read a request of each other. And the rule is off while more than 64 requests wait, or once a dropped proof has delayed the request.
Near a limit a busy clerk has many refusals a second that each rest on the draw before, and only a few seals a second to wait for. Beside a stream of grants, [only such refusals are ever true](../refusals-beside-grants.md).

A request key that every transaction with a refusal takes would end it, since only one of the two could commit. That was not built. Two busy copies at a full limit would then compete for every key, and the one that keeps losing would starve. Only a bank can send the knock that cures this for serials.

**Tests.** `CrossedRefusals.AreNotGivenByCopiesThatKnowOfEachOther` passes. The same history with no earlier requests is expected to fail.
So are two of `CrossedRefusalsOfKnownCopies.*`: one with 65 requests waiting, and one after a dropped proof. With 64 and no drop, the same history passes. It is enough that one of the two copies is exempt.

**The tester of the fix** read the change, and found no fault in it. It was not tried on the real programs.

**Release 0.7.** In format 4, [refusal keys](../copies-without-clocks.md#refusals) end it, and the three tests pass. It stays open in format 3, where `CrossedRefusals.AreNotGivenInFormat3ByCopiesThatHaveYetToMeet` is expected to fail.

**Format 3, between copies that have met.** The exemptions for a long queue and a second try are gone, so two copies of 0.7 that know of each other never cross. `CrossedRefusalsOfKnownCopies.AreNotGivenInFormat3…` shows it. The price is a seal for each such refusal, which a busy clerk at a full limit cannot keep up with. It is paid only beside a second copy, and only until the switch.

**What is left in format 3, and why.** A copy of 0.6 keeps its exemptions, and its refusal crosses ours whatever we do. For copies that have not met, we tried making every wallet wait. That ends the marked test, but gives each lone wallet a second transaction for every such refusal, and failed `Choosing.ARefusalTravels…` and `Planner.ReleasesToOneBank…`. It would also leave the bug wherever a lone wallet is exempt, or else starve that wallet at a full limit. So this remainder is a trade of a rare false refusal against the waits of every lone wallet, and not an impossibility.
