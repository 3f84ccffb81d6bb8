# ANSWER-50: the planner aborts on its second pass

**Fixed. Found by** the tester of the judge's fixes, with `judge_sim_tiny 900142`. It has not been shown on the real programs.

**How it showed.** Five files were open at once, and one repeated rows of another. The wallet broke the check at the end of `take_longest_start`.

**Cause.** The planner tries all the offers of a run, finds the longest start of them that its notes cover, and passes over the run again to take those. It assumed that both passes meet the same rows.
But a lane's cursor belongs to the docket, and each pass moves it. In the trace, the first pass moved one file's cursor to its end, and was offered none of its rows. A stale cursor that has got there is set back, so the second pass was offered an earlier row of that file, and skipped it. That row then held up five of the eleven chosen offers, and the notes did not cover the other six alone.

**The real limits.** They can probably reach it, though the seed passes under them and no such history has been built. It takes a stale cursor that stands in the middle of its file. Tiny limits leave one there after two steps. The real ones do after 2,048, and also at any row that may go but finds no transaction.

**Fix.** The second pass works on a copy too, which is thrown away if the notes do not cover it. The planner then takes requests one by one, as it does after any start. A history that did not abort is planned as before.

**Cost.** One more copy of the run and the purse, when the notes do not cover all the offers.

**Tests.** `Judge.SurvivesASecondPassThatMeetsOtherRows` plays that seed, which aborted before the fix. With the fix, 3,000 fresh seeds pass under the real limits, and the same under the tiny ones.

**A second reader** found that a pass which the notes cover takes the same requests in the same order as before. Nobody has tried the fix on the real programs.
