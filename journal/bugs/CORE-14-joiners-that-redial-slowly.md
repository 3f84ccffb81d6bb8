# CORE-14: founders on old disks beat the joiners' next dial, and the joiners then erased the true ledger

**Found by** the tester of the core, who tried to break the fix of [LOSS-8](LOSS-8-images-from-before-a-change.md).

**How it showed.** It is LOSS-8's case, with machines that drop packets while they are off. The joiners were up first, but their next SYN came 2 s after the last, and the founders listened for only 1 s.
The founders committed a rival spend. The joiners then saw a majority with another seal, and erased the only copies of the true history. Nobody could lead, and no status said why.

**Fix.**

- A validator whose ledger lacks a committed update vouches for no seal. It still asks, so it is repaired if it differs from a majority, but it cannot make others erase.
- A validator that will not lead for this reason says so in its status, while nobody leads.

**What failed.** I first let a validator give up its ledger only while someone led, since such founders cannot. But a joiner with the same term and a longer log wins their votes, and then erased its own ledger.

**What is left, and why no rule closes it.** While the joiners are away or cut off, three founders on those disks and keys are byte for byte as they were before the change, when they had to commit.
Any rule that stops them would have stopped the cluster then. Two old disks are a minority of five but not of three, so the runbook forbids putting back an image from before a change.

**Tried and undone.** Listening for 4 s made the tester's script pass. But a group's new leader then answered `catching_up` to a waiting draw while a restarted validator listened,
and `test_a_sign_in_and_a_saved_draw_outlast_their_leader` failed. So the listening is 1 s again, and the rival spend is still open. The next try is to let the forwarder wait such a 503 out, and then listen for longer.

**Tests.** `FoundersOnOldDisks.DoNotMakeTheJoinersEraseTheTrueLedger` failed before. `FoundersOnOldDisks.CommitNothingWhileTheJoinersAreAway` shows what is left, and is expected to fail.
