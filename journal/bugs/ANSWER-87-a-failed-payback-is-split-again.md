# ANSWER-87: a failed payback is split again over a later acceptance

**Open.** The judge's model found it once in the last 200,000 histories: `judge_sim_tiny 800096453 --shrink`. The history fails on the code from before the last repairs too.

A file has a payback, and further down an acceptance on the same line. The acceptance commits. The payback commits only a turnaround later, beside another copy's transactions, and the model finds that the two no longer book the same in either order. No sum is wrong, but the payback can go to another loan than its file's order gives.

**Cause, not traced.** [An acceptance now waits](ANSWER-81-passed-requests-that-were-refused.md) until its lane's earlier payback has left. We infer that the other copy then spent that payback's note. Its requests are judged afresh, and only a later payback that has left makes it keep its split.

**Fix to try.** Let a payback keep its split once any later booking of its lane has left.

**Test.** `Judge.KeepsAFailedPaybacksSplitBehindALaterAcceptance` is expected to fail.
