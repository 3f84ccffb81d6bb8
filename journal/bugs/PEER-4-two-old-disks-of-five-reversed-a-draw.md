# PEER-4: two old disks of five reversed a draw

**Found by** the tester of the known bugs.

**How it showed.** Three founders became five while one founder was down. The other two were later put back from images from before the change. The three elected a leader as the old set, and a draw of the whole limit committed a second time.

**Cause.** A voter that has missed a change is as ignorant as an old disk, but no bound counted it. We had capped the bound at one for that reason, which narrowed the promise.

**Fix.** A change to a set that bears `k` more old disks neither starts nor ends until `k` more than a majority of the old voters keep up and have logged it. Any quorum of the old set then has one that remembers. Consensus stays among both sets meanwhile, so the wait outlasts its leader. It does not wait for a voter that the banks have removed, even by a later act. The cap is now one less than a cold start of the smallest earlier set needs, which is two for three founders and four for five.

**Cost.** Growth from three or four to five waits for a founder that is down, until it is started, replaced or removed. Commits go on. A removal or a replacement waits for nobody new. Five that grew from three now need all five after a power cut, as five founders do, unless the banks choose a lower bound.

**What no fix can close.** Once the founders that could start the old set are a minority, as three are of seven, all of them can be put back. With the joiners away, every running machine is then byte for byte as it was after a power cut before the change, when it had to commit. A rule that stops them now would have stopped them then. Only something outside those disks can tell: the file beside the keys, a joiner, or a relay or wallet that has seen the change. Each of those already stops them.

| Search of the model, with `--any-image` | Result |
| --- | --- |
| `ABC ABCDE --restarts 2 --entries 2 --no-witnesses`, the old rule | A commit is lost |
| The same with the new rule | None is, in 26.8 million states |
| `ABCD ABCDE --restarts 2 --entries 3 --late-faults` | None, in 8.1 million |
| `ABC ABCDE --restarts 3 --entries 4 --late-faults` | None in the first 100 million, where the search was stopped |
| `A ABC`, where the only founder is a minority | A commit is lost |

4,500 storms of the core among three to five voters made 8,678 changes, and broke nothing.

**Tests.** `GrownFromThreeToFive.TwoImagesFromBeforeTheChangeLoseNothing`, `ChangingValidators.GrowthWaitsUntilAnAbsentFounderIsStartedOrRemoved`, and `bug_PEER_4_*` on real processes. `OldDisksAcrossAChange.AllThreeFoundersOfSevenCommitNothing` shows what is left, and is expected to fail.

**Tests that changed.** Several staged their case by growing to five without a founder, which now waits. Those about disks beyond the bound put back all three founders in place of two. In one of them, founders with no seal of their own may take the joiners' history, and the spend must then stand everywhere. The founder that misses a whole change now misses one from three to four.

**The tester of the fix** grew three validators to five and to seven, and replaced two, under load, kills and pauses. A restored wallet had all 1,357 draws with their receipts. But the fix took "of every set that has voted" out of the promise, and that went too far, since blank disks count beside the bound. Of seven that were three, two founders were put back from images and the third was replaced by a blank machine. The bound was two, and a draw of the whole limit committed a second time. With the third founder's own disk it did not. The three are just as they were when they had to commit, so this belongs to what no fix can close. `OldDisksAcrossAChange.TwoOldFoundersAndABlankOneOfSevenCommitNothing` is expected to fail.

As second reader, the tester found the changed tests as strict or stricter, except in two ways. `ThreeMayMakeASecondHistoryAndThenEachSideKeepsItsOwn` allows one more outcome, in which the spend must stand everywhere. And a founder that misses a whole change is tested only in a change to four, since one to five now waits for it. A start after a power cut may need one more validator, as the changelog says.

## The gap in that proof, and the fix

The proof above shows that no rule *at the founders* can stop them. It assumes that the set was allowed to grow until they were a minority, and that is our choice. The promise covers old and blank disks only while they are a minority together.

So a set may now have at most twice as many voters as could start the smallest set of its epoch. Three founders may grow to six, and 31 to 62. A search of `tests/membership`, made before this fix, agrees on both sides of that line: growth from 1 to 2 and from 2 to 4 loses no commit, and growth from 1 to 3 and from 2 to 5 loses one.

| Where the limit could stand | Why not, or why |
| --- | --- |
| In the ledger's rules for an act | Wallets and audits judge old acts again, and earlier releases have enacted such growth |
| Only in the wallet that proposes or signs | Banks of 0.6 would pass it by. So would an act that lowers the bound while a growth is still waiting for its joiners |
| **In the wallet, and in the leader that carries the change out** | Chosen. The wallet gives the reason before anybody signs. The leader holds a change that got past it, says so in the status, and goes on once the banks have removed enough validators |

The limit pairs the smallest set with the lowest bound that was ever chosen, though the two may never have held at once. The fields do not show which came first. That can refuse a growth that would be safe, and never the reverse.

Asking archives to witness each change would let a small pilot grow further. It was not built, since every start after a power cut would then depend on them.

A set that outgrew its limit under an earlier release keeps the risk, and `pledger status` says so. It can still replace and remove validators. `OpenBugOfGrowth.OldDisksOfThreeFoundersReverseNoCommitOfSeven` shows a second spend there, and is expected to fail. It runs today's validators, with the leader's check left out by the linker while they grow, and not release 0.6 itself.

**Tests.** `OldDisksAcrossAChange.ThreeFoundersNeverBecomeAMinority` replaces the two that were expected to fail, whose seven voters can no longer arise. It failed without the leader's check. `bug_PEER_4_three_founders_may_grow_to_six_and_no_further` failed on 43f3483d.
