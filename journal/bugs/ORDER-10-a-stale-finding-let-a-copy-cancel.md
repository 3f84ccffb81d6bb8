# ORDER-10: a stale finding let a copy cancel a wired payment

**Found by** the tester of the hub's fixes. Release 0.7 refuses no cancellation at a copy.

**Steps.** A bank has a hub at its first copy, and needs approvals at its second. Accept a payment at the first, and have the second refuse its cancellation. Resolve the order there as `not_wired`, which is true, and enter the cancellation again. While it awaits approval, have the hub take its file. Then approve. The wired payment was cancelled.

**Cause.** A copy looked at the other stores' marks only when it made its order. A finding then held for good.

**Fix.** A ruling records the newest mark of another store. The gate before each sending makes the order `unknown` again if there is a later one, and so withdraws the cancellation. The words of the approver's consent have that mark's position too, so a file that leaves while the consent is awaited voids it.

**Cost.** A mark does not say what it is for, so any mark of another store voids the finding. Beside a hub that takes files all the time, cancel at the hub's copy.

**What is still open.** A cancellation that has passed the gate may be held up in the network for longer than the hub's two marks take. The file then leaves, and the cancellation commits too. It needs a finding by two people first, and the hub's order then shows the attention `called_off`. `OpenBugOfCopies.AFileAndACancellationThatCrossDoNotBothGo` shows it, and is expected to fail.
A fix that has not been tried: the finding makes a mark that is named for its order, the cancellation waits for that mark, and a hub that has read it gives that order out no more. One of the two stores then always sees the other's mark first.

**Tests.** `SecondCopy.AFindingLapsesWhenTheHubTakesAFile` and `SoDoesAConsentToAFinding`, which fail without the fix.
