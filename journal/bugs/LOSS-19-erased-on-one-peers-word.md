# LOSS-19: a validator that fetched a snapshot erased its ledger on one peer's word

**Found by** the trial of the fix of [NODE-62](NODE-62-the-only-sound-runs-beside-a-damaged-seal.md). It is older than that fix.

**How it showed.** One of seven validators had another history, which the others had lost to images and an override. Later the six all had bad runs of nullifiers, so they fetched the seventh's snapshot.
All six erased themselves, and no disk kept the calls that they had confirmed since the override.

**Cause.** The archive refuses a seal that differs from the one it holds, with the same code as a majority's verdict. The supervisor erases on that code.

**Fix.** The fetch ends, and the supervisor remembers which peer gave that seal. It erases only once a majority of the voters have each given one that differs. A fetch that succeeds clears the count.

**Not chosen.** Never erasing from a fetch would leave a diverged validator with bad runs trying for ever, since its replica stands at seal 1 and has no head to compare.

**Cost.** A diverged validator needs a try of about half a second for each peer, and some peers twice. In the case above the six commit nothing until the seventh is wiped. The log names it.

**Limit.** A validator whose own seals all lie before the snapshot's has nothing to compare, and takes the snapshot as before.

**Tests.** `BesideAnotherHistory.NobodyErasesItsLedgerOnTheWordOfTheOnlyPeerWithSoundRuns` fails without the fix. `TheOneThatHasItGivesItUpThoughItsRunsAreBad` has the other side.
On real processes, the six now keep their seals in the trial's case, and commit about 6 s after the seventh is wiped.
