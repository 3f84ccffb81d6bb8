# NODE-62: nothing commits if the only validator with sound nullifiers has a damaged seal

**Found by** the tester of the fix of [NODE-60](NODE-60-a-damaged-seal-beside-bad-runs.md). It is open.

**How it showed.** Six of seven validators with coded history had bad runs. The seventh had sound runs, and one bad byte in a whole seal of which the six had sound copies.
Nothing committed, and the logs kept saying "the snapshot has stopped coming". Nothing was destroyed. With no damaged seal, or with bad runs at all seven, commits resumed in five seconds.

**Cause.** The six see that the seventh has got further, so they fetch its snapshot and do not make their nullifiers again. The snapshot needs every whole seal.
The seventh asks them for its damaged one, but a validator that is fetching a snapshot gives no seal, and one at seal 1 gives none beyond that.

A second form has bad runs at all seven. Six cannot make them again, since the seal that records the coding is damaged, and so they give no seal. The seventh waits for another one. The way out below was not tried on that form.

**The fix that is left to try.** Every state of a validator should give single whole seals from its archive, and `RepairJobs` should take a copy from a peer that claims no ledger.
That changes which replies make a validator give up a seal that it awaits. It was found too late for such a change to be simulated and tested, so no attempt was made.

**The way out.** Stop the seventh. The six then make their nullifiers again, and it mends its seal once it is back.

**Test.** `BadRuns.TheOnlyPeerWithSoundRunsMayHaveADamagedRecentSeal` is expected to fail, and then takes the way out.
