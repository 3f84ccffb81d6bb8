# NODE-62: nothing commits if the only validator with sound nullifiers has a damaged seal

**Found by** the trial of the fix of [NODE-60](NODE-60-a-damaged-seal-beside-bad-runs.md).

**How it showed.** Six of seven validators with coded history had bad runs. The seventh had sound runs, and one bad byte in a whole seal of which the six had sound copies.
Nothing committed, and the logs kept saying "the snapshot has stopped coming". Nothing was destroyed. With no damaged seal, or with bad runs at all seven, commits resumed in five seconds.

**Cause.** The six see that the seventh has got further, so they fetch its snapshot and do not make their nullifiers again. The snapshot needs every whole seal.
The seventh asks them for its damaged one, but a validator that is fetching a snapshot gives no seal, and one at seal 1 gives none beyond that.

A second form has bad runs at all seven. Six cannot make them again, since the seal that records the coding is damaged, and so they give no seal. The seventh waits for another one.

**A fix that was undone.** Commit 144e43af has it, with four tests. A fetcher took a seal that the snapshot's source lacked from its own archive, and sent it to the source. A replica gave single seals from beyond where it could replay, in a reply that claimed no ledger, and others mended from such replies.
Of 100 random placements of damage, 15 had never settled. With it all of 400 did, and the trial's script committed within five seconds.

Its trial then showed that a validator with another history now handed out seals that it had not even replayed. A sound one stored such a seal, through [LOSS-20](LOSS-20-a-seal-mended-with-no-check.md), and served it to clients in 4 runs of 4, where it had not before.
In another case the five others then erased themselves, through [LOSS-19](LOSS-19-erased-on-one-peers-word.md). A stall is better than that.

**Fix.** With [certificates](../certificates.md) a seal proves itself. So a validator now gives every seal on its disk, also past where its ledger stands, while it fetches a snapshot, and after it has halted.

**Tests.** `BadRuns.TheOnlyPeerWithSoundRunsMayHaveADamagedRecentSeal` fails without the fix. It used to pass or fail with the random draws, since one of the six could happen to make its nullifiers again, so it now prevents that.
`ThoseThatCannotMakeThemAgainMendTheOnlyOneThatCan` has the damage of the second form. It passes with the fix taken out too, so that form has not been reproduced.
