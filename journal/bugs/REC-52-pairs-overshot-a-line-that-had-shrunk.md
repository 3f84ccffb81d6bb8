# REC-52: draw-and-pays overshot a line that had shrunk

**Fixed** by [one judge](../one-judge.md), apart from a pair that has been sent. That is [a race with no cure](../one-judge.md#the-races-that-remain), and nobody wires it. The rest of this entry is from before that.

**Found by** the trial of the record of requests. Release 0.3 has it too.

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

**Limits.** A draw that was sent before the cut was read, or before the payment was entered, is not taken back.

**Tests.** In `DrawAndPay`, `RowsThatWereLetThroughBeforeACutTakeWhatIsLeftInOrder`, `RowsThatWereLetThroughLeaveTheLineToAColleaguesPayment`, `AfterACutARowStaysAheadOfALaterPaymentOfItsFile`
and `TwoFilesDoNotWaitForEachOtherAcrossTwoLines` failed before. `AnEarlierRowDoesNotYieldToOneThatWasRecalled` failed with the first version. The trial's two cases pass.

`NothingIsDrawnIfTheLineIsCutWhileThePairIsOnItsWay` shows the limit, and is expected to fail.

## After a restart

**How it showed.** The same trial killed a wallet while it proved a file's pairs, and cut the line while it was down. The pairs drew all the same.
Of ten plain rows, nine drew where six fitted, and the one that was refused was the first.

**Cause.** A pair's payment is kept back until its draw commits, so every later draw is listed as an overtaker. After a restart a listed request may have been sent,
and so it was never recalled. But the wallet then proved it again and sent it itself. The first row had overtaken nothing, so it took its turn anew, behind the others.

**Fix.** A listed request still starts with its claim, but it is recalled like any other. Only a payment whose draw has committed is spared.
When a claim is listed, so are the earlier claims of its lane and line that have had their turn. These get no lead in the planner, and only keep their place on the line.

| Option | Why not |
| --- | --- |
| Do not count a pair's payment as kept back | An approval or a second restart lists the rows too. Added to the fix, it removed no overshoot in the random mixes below, and brought new false refusals |
| Let listed draws take their turn anew | An earlier row could take the line from a pair that is on its way, with no cut at all |
| Save each transaction as it is sent | It costs a sync between the proof and the sending |

**Cost.** A row in the new table `followed_claims.1` for each such earlier claim, which is usually one for a file. Release 0.3 ignores the table.
Earlier requests no longer yield to a recalled one. If its transaction from before the restart still commits, it may use room that was kept for the cut, whose release then waits.
The trial of this fix showed another cost. A colleague's payment that then fails can recall a pair that was sent before the restart, and a later pair takes its line. If the old transaction commits, both have drawn, and the debt stays.
That did not happen before. We kept the fix, since in that trial's random mixes with late commits 36 payments came back, where 184 had before.

**Limits.** A claim that was not listed still stands behind the listed ones after a restart. That can be a colleague's, or a row that got its turn late.
And where a cut leaves too little room, a row that is no overtaker yields to later ones that are, as in [POOL-7](POOL-7-file-order-with-a-reserve.md). Such a pair gets `no_room`, and draws nothing.

**Tests.** `RowsThatWereLetThroughBeforeARestartTakeOnlyWhatACutHasLeft`, `ApprovedRowsTakeWhatACutHasLeftInOrderAfterTwoRestarts`, `RowsThatWereBeingProvedAtARestartLeaveTheLineToAColleaguesPayment`
and `AfterARestartAndACutPairsAndPaymentsOfAFileKeepTheirOrder` failed before. `APairThatWasSentBeforeARestartKeepsTheLineFromAnEarlierRow` has the other side.

The same 8,000 random mixes of files, single requests, approvals, cuts and restarts ran in virtual time before and after, and all of them ended.

| Pairs that | Before | After | Mixes that got worse |
| --- | --- | --- | --- |
| Drew, and whose payment was over the line | 1,267 | 9 | 0 |
| Were refused, though the line and the room never lacked their amount | 12 | 3 | 0 |
| Were refused, while a later and no smaller pair of their lane and line committed | 795 | 369 | 13 |

The last count also takes in rightful refusals, as when room came back in between.
