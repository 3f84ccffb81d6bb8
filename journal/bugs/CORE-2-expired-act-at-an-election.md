# CORE-2: an expired proposal was enacted across an election

**Found by** the ledger trial, on an idle ledger, by restarting the leader while `govern enact` was repeated.

**How it showed.** A freeze that had expired 31 s earlier took effect.

**Cause.** With no recent seal, only the time in the leader's entry keeps an expired act out. A new leader ordered the bodies that it held before any acknowledgement had brought it a clock, so that time was about zero.

**Fix.** A voter's clock counts only once it has been heard, and the leader orders no bodies until it knows the majority's time.

**Cost.** After an election, the first bodies wait for one more round trip. The leader's own clock would need no wait, but one fast clock could then refuse a good act for good.

**Test.** `Proposer.ANewLeaderOrdersNothingUntilItKnowsTheMajoritysTime` failed before.
