# LOAN-1: loans between two states

**Found by** fresh seeds of `pledger_sim --loans`, of which three broke `loans_agree`: a line's open loans did not add up to what it had paid out.

**Cause of that.** The check was wrong. It read the store's rows directly, and in all three seeds the line was between two slices of a correction. In two of them a full disk had stopped the slices.
Calls wait for such a line or refuse it, and events and result files show no figure of the loan book.

The check now finishes the correction on a copy of the tables, as a restart would, and asks the same of the result. At the end of a run the wallet must also have finished its own. The three seeds pass with that change alone.
`Corrections.EveryScreenShowsAllOfALongCorrectionOrNoneOfItEvenAcrossARestart` covers the calls' wait, which had no test.

**Two real faults** came from reading every way to the loans.

| Fault | Example | Fix |
| --- | --- | --- |
| A page of open loans chose them in memory after a wait for the disk, but showed them as they stood before that wait | Of loans of 10 and 100, a payback of 15 left a page with only the second, at 100 | The present is fixed in the task that reads the memory, and the wait for the disk comes afterwards |
| A wire was split without a correction or an acceptance that had been entered before it, and was in no seal yet | A wire that replaced a reversed one paid no fee, and too much principal | The call gets `catching_up`. In a file the wire is a bad row, until the earlier row has committed |

A clerk who waited for the correction's answer was safe, since that answer waits for the seal. An acceptance holds up only a wire that names its loan or would reach it, since a busy line always has one under way.
The first fix missed a new loan that falls due before the older ones, which a second reader found.

A screen also waited without end for a correction that a full disk had stopped. It now gets the disk's error.

**Tests.** The others in `corrections_test.cpp`, each of which failed before its fix.

**Sweeps.** 3,200 fresh seeds passed at 9f0af4ba. So few of them slice a correction that 250 more ran with slices of four postings, and all kept `loans_agree`.
One of those, 9700065, broke `books_balance`, since the simulator closed the books while a wallet was entering refunds on its timer. It now waits for those, as it did for returns.
With both fixes, seeds 9810001 to 9813000 passed.
