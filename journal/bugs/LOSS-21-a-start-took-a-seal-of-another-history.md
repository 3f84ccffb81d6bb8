# LOSS-21: a validator that started with a damaged seal took another history's, and erased itself

**Found by** the trial of the fix of [LOSS-20](LOSS-20-a-seal-mended-with-no-check.md). It is older than that fix.

**How it showed.** One of three validators had another history, which the others had lost to images and an override. One byte rotted in a recent seal of a sound one while it was down.
At its start it fetched from the diverged one, and erased itself. Blank, it copied that history, and the two then made the third erase itself too. No disk kept what had been confirmed since the override.

**Cause.** A start stops before a damaged seal that follows the checkpoint, and catches up from there. A fetched seal was checked only against the one before it, though the disk had later ones.
The archive then refused the first sound seal that differed, with the code on which the supervisor erases. That is the cause of [LOSS-19](LOSS-19-erased-on-one-peers-word.md), by another road.

**A first fix, since replaced.** Replay absorbs no fetched seal that differs from the archive's own, or from the hash that the archive's next seal gives. The validator asks another peer, and polls everyone on that seal. So it erases itself only on a majority's word.

**Cost.** A validator that has another history and a damaged seal waits until a majority is up, where it gave way to the first peer. Catching up reads the scan file of each seal that is on the disk already.

**That still lost confirmed calls.** The trial of this fix showed it on three real validators. The sound one takes the other history whenever its disk gives no hash for the first seal that differs.
That is so if it is blank, if its newest index is lost or cut short, if the next seal is damaged too, or if reads fail for a moment while it waits. It then vouches for that history, so one peer's word counts twice, and the third erases itself.
Each form needs a validator with another history to be left running.

**An attempt that failed.** `Agreement::may_vouch` was made false while `CrossCheck::awaits_witness`. That saved the third validator when two seals were damaged, but not when the copier was blank.
It also kept a sound validator that had mended its seal from vouching, so the diverged one never gave its history up. It was taken out again.
The cross-check keeps no record on disk of which seals have had a witness, and counts a leader's word as enough. A whole fix would need that record, and a way for three validators to go on when only one has a history of its own.

**Not chosen.** Refusing a seal whose hash the disk cannot give would stop a validator for good whenever the end of a damaged stretch survives only as entries in its peers' logs, which takes no second history.

**Fix.** [Certificates](../certificates.md). A fetched seal must be linked by headers to the disk's own later seals, or to a certificate. A copy is no second opinion, and no validator erases itself: it halts.
A blank validator can still copy a second history that is certified. All then halt, and each disk keeps what it has.

**Tests.** The five `DamagedTail` tests, of which two were expected to fail, and `Divergence.NoSealIsFetchedFromOneThatDiffers`.
