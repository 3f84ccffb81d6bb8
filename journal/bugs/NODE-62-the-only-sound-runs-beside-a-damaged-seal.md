# NODE-62: nothing committed if the only validator with sound nullifiers had a damaged seal

**Found by** the tester of the fix of [NODE-60](NODE-60-a-damaged-seal-beside-bad-runs.md).

**How it showed.** Six of seven validators with coded history had bad runs. The seventh had sound runs, and one bad byte in a whole seal of which the six had sound copies.
Nothing committed, and the logs kept saying "the snapshot has stopped coming". Nothing was destroyed. With no damaged seal, or with bad runs at all seven, commits resumed in five seconds.

A second form had bad runs at all seven. Six could not make them again, since the seal that records the coding was damaged. The seventh waited for another seal, which the six had.

**Cause.** A sound copy on disk could not be reached. The six saw that the seventh had got further, so they fetched its snapshot and did not make their nullifiers again.
The snapshot needs every whole seal, but they looked for those only at peers. The seventh asked them for its damaged one, but a validator that was fetching a snapshot gave no seal, and one at seal 1 gave none beyond that.

**Fix.** It has three parts, and no message has a new format.

- When a snapshot's source replies that it cannot give a seal, the fetcher takes that seal from its own archive, with the checks that a peer's copy gets. It also sends it to the source, for the sake of fetchers that lack it too.
- A replica that could not replay all of its archive gives single seals from the rest. It does so in a second reply that claims no ledger. The first reply is as before, so the rules for giving up an awaited seal and for voting while stranded see what they saw before.
- A replica mends a damaged seal from a reply that claims no ledger. Release 0.3 passes over such a reply.

**Not chosen.** Serving seals in every state, and nothing more. If the damaged seal is the one that records the snapshot, the source may stand just before it. It is then not mending that seal, and would take no copy.
Reading the fetcher's own seals first would save traffic, but it is the comparison with a peer's copy that shows a disk to have diverged.

**Cost.** A replica that stands before the end of its archive may send one seal in vain to a peer that is catching up.

**Tests.** These four fail without the fix, and leaving out any one part, or only the sending to the source, fails one of them:

- `BadRuns.TheOnlyPeerWithSoundRunsMayHaveADamagedRecentSeal`
- `BadRuns.TheOnlyPeersWithSoundRunsMayLackTheSealThatRecordsTheirSnapshot`
- `BadRunsAndLongSeals.EachMayLackOneOfTwoSealsThatTheOnlyPeerWithSoundRunsLacks`
- `BadRunsAndLongSeals.TheOnlyOneThatCanRemakeItsRunsMayHaveADamagedRecentSeal`

A sweep placed up to three damaged seals at random, each with at least one sound copy, among seven validators of which at most two had sound runs. Before the fix, 15 of the first 100 placements never settled.
With it all 400 did, and again with lost messages and power cuts. On real processes, both forms of the tester's script now commit within five seconds.
