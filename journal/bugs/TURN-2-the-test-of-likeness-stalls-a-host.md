# TURN-2: the test of likeness crawls, and holds up a host's other firms

**Found by** the testers of requests and of limits.

**How it showed.** After some thousands of references with a code for each customer, a draw with a plain number took up to 80 ms to enter. One call of 300 held a host's other firms for 8 to 19 s.

**Cause.** A bare number was filled into each of up to 4,096 patterns, with up to 8,192 seeks in the store, on the loop that hosted firms share.

**Fix and cost.** [An ordered index](../an-index-of-likeness.md), which [TURN-1](TURN-1-an-invoice-is-financed-twice.md) needed too. A search reads one range for each form of its reference, which is one for a bare number. In the tester's scripts the 300 draws now take 0.3 s of the host's CPU, and no other firm waits as much as 0.1 s.

**Test.** `LikeIndexTest.ALongHistoryOfRelease07IsIndexedAcrossCrashesAndSearchedInAFewReads` counts the reads beside 100,000 references.
