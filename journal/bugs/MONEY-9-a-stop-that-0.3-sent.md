# MONEY-9: an acceptance can commit after a stop that release 0.3 sent (open)

**Found by** tracing a lead of the second tester of the fixes of who wires, whose random runs had 7 acceptances after a stop in the round that spanned an upgrade.

**How it showed.** Of 9 reruns, 2 had such acceptances. In both, the stop was in a seal before 0.3 was killed, and the acceptances were sealed 0.34 s after the kill, which is less than one proof took.
So 0.3 had sent them, and they were held up on their way. That is [WIRE-16](WIRE-16-acceptance-after-the-stop.md) in 0.3, and no later release can call a transaction back.

Reading showed a second way, which has been seen only on virtual time. Release 0.3 sends a file's stop and is upgraded while that is on its way. An earlier file's acceptance is then sent first, and commits after the stop.
Two other stories kept their order: a stop that is entered singly behind a file of acceptances, and one behind single acceptances.

**Cause.** Release 0.3 saved the attempts of acceptances, but not of stops.

**Considered, and not built.** The upgrade could list every pending stop as on its way. A stop that 0.3 had not sent would then overtake its own clerk's acceptances, the earlier rows of its file and an earlier resumption. That is likelier than this bug.

**How to avoid it.** Let a bank's stops and acceptances be answered before upgrading its wallet. One clerk is still told to wire each acceptance.

**Test.** `StopsAcrossRestarts.NoAcceptanceCommitsAfterAStopThatTheLastReleaseSent` is expected to fail.
