# ANSWER-61: the planner chose a job for ever

**Found by** the judge's model: `judge_sim_tiny 38015753` never ended. A real wallet would have kept a core busy, and left all of a bank's requests pending. Nothing in the cause needs the tiny limits.

**Cause.** The planner chooses a job, the completer works its paybacks out from the requests that it lists before them, and the planner chooses again if one has changed. That need not settle.
Here a payback had its turn ahead of another clerk's acceptance, but had to wait for an earlier one, so the job listed it last. Worked out there, it named the loans that it pays. In its turn one of those was no loan yet, so it was refused, and listed first. Worked out there, it named none, and was listed last again.

**Fix.** After 24 choices in vain, the next job has one request. Its form then depends on no other in the job, so the choice settles at once.
Keeping the judge from refusing for a name that the completer has added would have ended this history. It would not have ended the kind, since `unfit` can move a payback in the same way.

**Cost.** One thin transaction in such a case.

**Test.** `Judge.SettlesOnAJobWhosePaybackMovesWithItsForm` did not end before the fix.
