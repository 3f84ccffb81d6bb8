# NODE-7: joiners followed a leader on old disks, and dropped a confirmed draw

It takes more old disks than [the bound on old disks](../bound-on-old-disks-in-the-core.md) allows, and the fix below has been deleted. A joiner now keeps what it knows to have committed, and founders stop leading when they hear of the change.

**Found by** the trial of changes of validators, which tried to break the fix of [CORE-14](CORE-14-joiners-that-redial-slowly.md).

**How it showed.** Three founders became five while one was off. The other two were put back to images from while the change waited for its joiners. The founders elected a leader, and the joiners started seven seconds later.
They took that leader's log, and a confirmed draw was in no log any more.

**Cause.** Only votes were guarded against a log that lacks a committed update. The founders' leader had a later term, and its entries reached the joiners before their news reached it.
The count of logged updates also never fell when entries were cut, so the joiners' status showed no problem.

**Fix.**

- Once the set has had an update, a leader or candidate sends each message as a `LeadMessage`, which says how many updates its log holds. A validator that knows of more answers with the news, and its consensus never sees the message or its term.
- A validator also learns of updates from its own log at a start, since an entry that changes the voters shows that the updates before it have committed. So a joiner is safe even if the file beside its keys was not yet written.
- The count of logged updates follows the log when it is cut.
- A validator listens for a second after its disk is open, since it hears no `VotersReport` before. That lead came from reading. `ChangingValidators.DisksFromTheMiddleOfTheChangeThatAreSlowToOpenReverseNothing` came later, and fails without that second.

**Not chosen.** One option was never to cut an entry that records an update which is known to have committed. But a leader may log an update and fall, and the next may commit the same update at another index.
A follower with the first copy would then refuse the true leader for ever. Sending the news first on each connection would not stop entries that were already on their way.

**Cost.** Two numbers in each message of a leader, on a ledger whose validators have changed. A peer of release 0.3 is not checked.

**Tests.** `LateJoiners.FollowNoLeaderThatLacksTheChange` and `KnowOfTheChangeFromTheirLogsAlone` failed before. The trial's scripts pass.
The planted bug `lead-from-before-a-change` now takes out this guard too, since either of the two stops it. Seeds 396, 522 and 965 on three validators then found two histories.
