# LOSS-20: a damaged seal can be mended from another history

**Open.** It needs a validator with another history, which takes an override with a false count or a fault in replay, and then damage at a sound one.

**Found by** the tester of the fix of [NODE-62](NODE-62-the-only-sound-runs-beside-a-damaged-seal.md). It is older than that fix, which made it likelier and was undone.

**How it shows.** A sound validator has two damaged seals in a row, or a damaged newest seal, and asks the diverged one for a copy. It stores that copy, and may serve it to clients until the seal is coded.
It then refuses the true copy, and may not become ready.

**Cause.** A copy is checked against the header of the next seal. If that cannot be read, it is stored with no check.

**Why it stays.** No fix was built. Refusing such a copy means mending a damaged stretch from its top, one seal at a time, where sixteen now go at once. And a seal could not be mended at all while the next has no sound copy.
That would slow or stop the repair of an ordinary lost file, for the sake of a rare case.

**The whole fix** would fetch the headers of the stretch first and check that chain, or take an unchecked copy only once a majority has named its hash.

**The way out.** After an override, wipe each validator that was away before it is started. Wipe one that has stored a false seal.

**Test.** `BesideAnotherHistory.ItsSealMendsNoOtherThoughTheNextIsDamagedToo` is expected to fail.
