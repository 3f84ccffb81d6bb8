# REC-52: draw-and-pays overshot a line that had shrunk

**Found by** the tester of the record of requests. Release 0.3 has it too.

**How it showed.** A file had 2,000 pairs of 500 on a line of 1,000,000. A second after the upload the bank cut 400,000, or a colleague paid 400,000.
Some 8 to 10 s later, 15 pairs past the line's end still drew. Their payments were returned as `over_line`, and the debt stayed.

**Cause.** The sum of the claims on a line was checked only when a draw was let through. The review before sending compared each draw alone with the book.

**Fix.** The review of a draft now compares that sum with the line. While it is too great, the newest unsent draws are *recalled*: they give up their claim at once,
their drafts are dropped, and they wait for their turn again. Nothing is refused in this step. A later payment or release of the same file or clerk is recalled first, to keep their order.

| Option | Why not |
| --- | --- |
| Refuse on the sum | The claims in the way may yet fail, which is [REC-50](REC-50-a-pair-refused-for-claims-that-took-nothing.md) |
| Send back only the draws of the draft under review | Later rows in other drafts would take their place |
| Recall draws alone | A file's later payment would take the line from its earlier pairs |

The first version left a recalled draw listed as having overtaken. Where there was a reserve, an earlier row then yielded to it while it waited for that row.
One of 1,800 random mixes of files, approvals, cuts and restarts on two lines showed that. With the listing removed, all of 6,400 ended.

**A second fault, in the fix of REC-50.** A draw waited for later claims unless they were behind a request of their lane on the same line. But the planner keeps a lane in order across lines.
So two files, each with rows for two banks, could wait for each other for ever. A claim now counts as held up behind an unclaimed request of its lane on any line.

**Cost.** The proofs of the dropped drafts. A waiting draw is let through only as earlier claims end, so if the party also lacks room and the line has space for few, the refusals come a few to a seal.

**Limits.** A draw that was sent before the cut was read, or before the payment was entered, is not taken back. Nor is one that was listed as having overtaken before a restart.

**Tests.** In `DrawAndPay`, `RowsThatWereLetThroughBeforeACutTakeWhatIsLeftInOrder`, `RowsThatWereLetThroughLeaveTheLineToAColleaguesPayment`, `AfterACutARowStaysAheadOfALaterPaymentOfItsFile`
and `TwoFilesDoNotWaitForEachOtherAcrossTwoLines` failed before. `AnEarlierRowDoesNotYieldToOneThatWasRecalled` failed with the first version. The tester's two cases pass.

`NothingIsDrawnIfTheLineIsCutWhileThePairIsOnItsWay` and `RowsThatWereLetThroughBeforeARestartTakeOnlyWhatACutHasLeft` show the two limits, and are expected to fail.
The second needs no held row. Of ten plain rows that were being proved at the restart, nine drew where six fitted, and the one that was refused was the first.
