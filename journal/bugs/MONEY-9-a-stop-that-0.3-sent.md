# MONEY-9: an acceptance can commit after a stop that release 0.3 sent

**Closed.** The upgrade admits an open stop ahead of every acceptance that was not listed as sent. What 0.3 had already sent is covered by an upgrade step. The rest of this entry is from before that.

**Found by** tracing a lead of the second trial of the fixes of who wires, whose random runs had 7 acceptances after a stop in the round that spanned an upgrade.

**How it showed.** Of 9 reruns, 2 had such acceptances. In both, the stop was in a seal before 0.3 was killed, and the acceptances were sealed 0.34 s after the kill, which is less than one proof took.
So 0.3 had sent them, and they were held up on their way. That is [WIRE-16](WIRE-16-acceptance-after-the-stop.md) in 0.3, and no later release can call a transaction back.

Reading showed a second way, which has been seen only on virtual time. Release 0.3 sends a file's stop and is upgraded while that is on its way. An earlier file's acceptance is then sent first, and commits after the stop.
Two other stories kept their order: a stop that is entered singly behind a file of acceptances, and one behind single acceptances.

**Cause.** Release 0.3 saved the attempts of acceptances, but not of stops.

**Fix.** After any start, `Admission::resume_switches` gives stops and resumptions their turns before any acceptance. A stop whose turn has come counts as sent, so it follows the acceptances that may be on their way, and all others follow it.
A stop that must wait for its own clerk's or file's unsent acceptance, or for a resumption, keeps its place. The same rule covers an image that has a stop, but is from before it was sent.

| Other option | Why not |
| --- | --- |
| List every pending stop as on its way | One that 0.3 had not sent would overtake its own clerk's acceptances, the earlier rows of its file and an earlier resumption. Not built |
| Send nothing until the old roots have expired | An idle ledger makes no seals, so they may never expire. Not built |
| Let a stop wait for its clerk's acceptances that were sent, as it does in a running wallet | This was built first. Release 0.3 did not wait for those, so a file's acceptance could still go while its stop was on its way |

**Cost.** After a restart, a colleague's acceptance that was entered before a stop and was in no proof yet is refused. Without a restart it might have got through.

**What no fix can reach.** If 0.3 sent both the acceptance and the stop, both are valid transactions that have left the wallet, and the ledger takes them in either order. One clerk is still told to wire each acceptance.
Release 0.3 also let a single stop pass its own clerk's acceptance that was waiting for a cut. The store does not show whether it had sent that stop, so the clerk's order is kept.

**Tests.** `StopsAcrossRestarts.NoAcceptanceCommitsAfterAStopThatTheLastReleaseSent` failed before, and `LineOrder.AStopThatMayHaveBeenSentFollowsOnlyTheAcceptancesThatMayHaveBeen` failed with the first try.
`AStopThatCannotHaveBeenSentKeepsItsPlaceAcrossARestart` guards against the first option.
The trial's random runs had no acceptance after a stop in 10 rounds with 16 kills. Of 9 rounds that spanned an upgrade, one had 3. Those were not traced. In such a round 0.3 is given every request before it is killed.
