# ANSWER-39: a release was refused, though the ledger had covered it all along

**Fixed. Found by** a tester of the validators' fixes, as a lead: one seed in 600 of the simulator, under a heavier workload, broke `refusal_is_true`.

**How it showed.** A line was cut by all of its limit. A clerk entered a release of the cut and all other room, and then a small one to the same bank. Grants from another bank committed ahead of both, and the small release got `no_room`.
That is the outcome of running the two before the grants, and no money was wrong. But the cut had covered the small release until the large one committed, and the grants had from then on.

**Cause.** After a dropped proof, [later grants no longer drop a refusal](../refusals-beside-grants.md) if some seal has shown its lack. The judge compared that seal's free room with what the release needed in its turn, when the cut was gone. In that seal the release would have needed no free room.

**Fix.** A seal shows a lack only if it agrees with the transaction on what sets its requests' needs: the cuts, and the cash that has come back for a retry (`needs_as_much`). The retry's case follows from the same reasoning, and was not staged.

**Cost.** Such a refusal can lose one more proof to a grant.

**Test.** `FullLimit.AReleaseIsNotRefusedIfItsCut…` steps the judge through that history, and failed before the fix. The simulator's workload was not kept, so its seed was not run again.

**The tester of the fix.** The change and its test were read, and not staged on the real programs. It can only drop more proofs, so it cannot make an answer false. No existing test changed.
