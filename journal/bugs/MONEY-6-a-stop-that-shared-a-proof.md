# MONEY-6: after a restart, a stop overtook the acceptances that shared its proof

**Found by** the second trial of the fixes of who wires, on real processes.

**How it showed.** The provers were busy, so an acceptance and a colleague's later stop shared a transaction. The wallet was killed during that proof. The stop then committed alone, and the acceptance was refused with `no_room`.
No money was at risk, but the manual says that a stop waits for such an acceptance, also across a restart.

**Cause.** [MONEY-2](MONEY-2-acceptances-from-before-a-restart.md)'s fix listed such a transaction as its stop, so the new run held its acceptances back.

**Fix.** Both kinds are listed. After a start the listed acceptances go first, the listed stop is planned once they are in a seal, and other acceptances wait for the stop.
The old transaction may still commit, but it shares a request key with each new one, so only one of the two does. The stop keeps its turn on the line while it waits, and is only kept from the planner.

**Not chosen.** None of these was built.

| Option | Why not |
| --- | --- |
| Promise only that no acceptance commits after the stop | It weakens the promise |
| Plan both kinds at once | After a second restart the wallet could not tell which it had sent first |
| Let the stop wait for a new turn on the line | It could wait for its clerk's acceptance, which the listed stop holds back |

**Cost.** After such a restart the stop waits for one more proof and seal. A shared transaction writes one more row for each acceptance.

**Test.** `StopsAcrossRestarts.AStopDoesNotOvertakeAnAcceptanceThatSharedItsProof` failed without the fix.
