# LINK-2: a region that returned on a narrow link fell ever further behind

**Found by** the tester of the core, on 0.7.

**How it showed.** Three validators returned after 30 s, on a link twice as wide as the load. After 100 s none was ready, and the link had carried three times what was made.

**Cause.** A validator that gained fewer than 24 seals in 3 s stopped waiting for its neighbours, and on a narrow link all did. Each also had six runs of a megabyte out at once, so requests timed out behind their own replies. On turning to the log, each fetched the same bodies from abroad.

**Fix.**

- A validator keeps to its region's tree while the links are full and it gains anything.
- A run from abroad is sized by how long the last one took, so that the link's queue stays near half a second. Timeouts count the queue too.
- On full links one validator of a region fetches missing bodies from abroad, and the others ask it.

The script's region is now ready after 34 s, for 8.4 MB on the link, with every header and vote.

**What failed.** We first sized runs by the time beyond the usual round trip. That is the least of the last eight pings, which a standing queue raises. So a full link seemed empty, and the runs doubled.

**Cost.** Runs from abroad start at one seal and double with each round trip. If a region's first validator fetches nothing while its links are full, the others wait 12 s for it in place of 3. If it trickles, they wait for as long as the links stay full.

**Test.** `ANarrowReturn.CatchesUpOnALinkHalfAgainAsWideAsTheLoad`, which failed without the fix.
