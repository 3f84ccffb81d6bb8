# PEER-7: joiners that cannot serve replace sound validators

**Found by** the tester of the core and the record, on release 0.5.

**How it showed.** One act replaced three validators by three whose peer ports were still closed. Joiners dial the older validators, so they caught up, became the voters, and could elect nobody. Nothing committed, so no act could call the change off. Three joiners with less room than `disk_reserve_mib` stopped the ledger too. And when the leader was replaced by a joiner that the other two blocked, `status --gone` succeeded within 3 s, though the margin had fallen from 1 to 0.

**Cause.** The leader asked only whether it heard each new voter itself, and a joiner's report left out the disk's room.

**Fix.** A joiner reports that it is ready only with room on its disk and a link to every other joiner. The leader also objects while a joiner lacks a link to a voter that stays and answers. The status names the joiner. No message changed.

**Cost.** Such a change waits until the joiner is mended or removed.

**Tests.** `ChangingValidators.AJoinerThatLacksALinkToOneThatWillVoteDoesNotVote` has the links, and `bug_PEER_7_*` the disks.

**The tester of the fix** added and replaced pairs of validators under load, kills and pauses, and each change ended. It cut no links. The altered `bug_PEER_7_*` is stricter: it waits longer for its draw, but also requires that the joiner does not vote.
