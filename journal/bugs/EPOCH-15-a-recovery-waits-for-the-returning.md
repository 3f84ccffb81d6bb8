# EPOCH-15: a recovery waits for the validators that it was to do without

**Found by** the tester of the fix of [EPOCH-7](EPOCH-7-a-recovery-with-seven-blank-disks-stalls.md), as one more form of that bug.

**How it showed.** Of nine validators with coded history, one survived, one had been down since seal 2, five were blank, and two were named as returning. The seven voters installed the act and committed nothing until the other two came back. Six of them stayed at seal 2, with the error that the snapshot had stopped coming. It showed in three runs of three, and not when the second survivor was level.

**Cause.** A disk that has seals takes a snapshot only once the next seal has shown that they are the ledger's. Here that seal could be decoded only with the returning validators' shards. The survivor that was behind kept its seals, since the history was not lost. The blank disks copied them, and so all waited as it did.

**Fix.** The act also names the newest seal that cannot be decoded without the returning validators. A voter that is behind it sets its seals aside and takes a snapshot, as it does where the history is lost. It keeps its shards. The draft no longer counts such a disk towards decoding, so any loss by that is declared.
A returning validator keeps its seals, since the act counts on them.

**Test.** `NewEpoch.GoesOnThoughASurvivorNeedsHistoryThatAwaitsReturningValidators` was seen to fail without the fix. On real processes the seven now commit, and all nine pass the audit once the two are back.

**The tester of the repair** ran the finder's case, and one with two survivors behind and four empty disks. In both the seven served without the two returning validators, and all nine then passed the audit. A third run, with a survivor behind and another choice of validators, also served without the returning. Each ran once.
