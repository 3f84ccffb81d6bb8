# ANSWER-7: a later request took an earlier one's balance, or paid for it

**Found by** the tester of the known issues, and the second form by the tester of the repairs. Release 0.5 has both.

**How it showed.** A clerk entered two equal draws, and a second copy drew so much that only one still fitted. The later committed, and the earlier got `no_room`.
In the second form a file had a payment that awaited approval, and then a draw. A second copy spent the cash meanwhile, and the payment committed on the cash of the draw below it.

**Cause.** A request could pass an earlier one of its clerk or file whenever the wallet's books covered both. Another copy's transaction, a cut or a freeze can undo that after the later one has left.

**Fix.** Two requests of a lane that vie for a balance or a line go in one transaction, or else the later is sent once the earlier has committed. Beside another copy, a row that adds to a balance also waits for a held row above it that takes from it.
[Lanes in turn](../lanes-in-turn.md) has the design and its cost.

**What is left.** A busy lane still lets requests pass, and a wallet knows of another copy only once it has read a request of it. `TwoDraws.OfABusyProgram…` is expected to fail.

**Tests.** `bug_ANSWER_7_*` and `judge_sim 8900810` failed before the fix. `TwoDraws.GetTheOutcomesOfTheirOrder` and `Scene.AHeldPaymentDoesNotLiveOff…` stage the two forms.

**The tester of the fix.** `bug_ANSWER_7_*` fails on the program from before the fix. Random traffic of clerks, files, repeats, approvals and kills, at one copy and at two, gave no hang, crash or wrong cash in 1,433 requests. Three runs of the outside checker found no violation in 23,664 calls. The model's `no_hang` check became weaker: it excuses a wait for an approval if a later request feeds an earlier one and another copy sends anything in that history, even afterwards. The docs state the new wait.
