# LOSS-20: a damaged seal could be mended from another history

**Found by** the trial of the fix of [NODE-62](NODE-62-the-only-sound-runs-beside-a-damaged-seal.md). It is older than that fix, which made it likelier and was undone.

**How it showed.** One validator had another history, which takes an override with a false count or a fault in replay. A sound validator had two damaged seals in a row, or a damaged newest seal, and asked that one for a copy.
It stored the copy, and could serve it to clients until the seal was coded. It then refused the true copy, and might not become ready.

**Cause.** A copy was checked against the header of the next seal. If that could not be read, it was stored with no check.

**Fix.** A copy is stored only if it has the hash that the next seal or the ledger's head gives. If neither is known, the copy is dropped, and the validator finds the end of the damage in doubling steps.
It mends that seal, and asks at once for the one before it, until it meets a sound one.

**Not chosen.** Taking a copy once a majority has named its hash would leave a seal unmended if only a minority still has it, or if one of three validators is down. Fetching the headers of the stretch first needs a new message.

**Cost.** A stretch is mended at one seal for each round trip, and a reader of its oldest seal waits for all of it, where it waited half a second. One seal with no copy in reach holds up every damaged seal below it, though a peer may have those.
The trial of this fix timed a lost file of 600 seals, once each on a busy machine. It took 3 s with no link delay and 36 s with round trips of 50 ms, where the scrub's pace had made it 74 s and 84 s.

Large seals cost more. While their fragments keep coming, another damaged seal is not asked for, for up to 30 s. A later trial's reader waited 13 to 25 s for one on links of 12 MB/s, where it had waited 4 s.
A copy that cannot be checked yet is fetched whole and dropped, so mending 96 MB moved 159 to 251 MB, and 18 seals on links of 3 MB/s took 95 s in place of 23 s. Finding the end of the damage before asking would save that, and was not tried.

**A first version** asked a random peer for each seal, so each one that had lost the same file held the stretch up for half a second. It now stays with the peer that gave the last seal.

**Tests.** `BesideAnotherHistory.ItsSealMendsNoOtherThoughTheNextIsDamagedToo` and `ItsSealMendsNoOtherThoughThatIsTheNewest` fail without the fix.
`Recovery.LongStretchesOfOldSealsAreMendedFromTheirEnds` passes with and without it, and guards the ordinary repair.
`AStretchIsAskedOfThePeerThatGaveItsLastSeal` fails on the first version.
