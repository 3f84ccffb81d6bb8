# OPS-53: the pings of a group without relays trusted only founders

**Found by** the trial of the operator's tools.

**How it showed.** Every founder had been removed, and the group's list named the joiners too. A leader that was cut off from the validators kept the lead, and draws stayed pending.

**Cause.** A leader resigns if another member's ping is answered. Pings trusted the charter's certificates, which no joiner has.

**Fix.** Without relays a ping takes an answer under any certificate, as a request for updates does. It carries nothing, and decides only which member leads.

**Not chosen.** Pings could follow the known set, but only the leader runs a wallet that reads it.

**Cost.** Whatever answers `/readyz` with 200 at a listed address now counts as a validator. That can keep a cut-off leader in place, or move the lead while the ledger is late, and changes no answer.
Only listed addresses are pinged, so the list still needs one that answers.

**Test.** `HttpsTransport.WithoutRelaysAnUnknownJoinerMayGiveUpdatesAndAnswerPingsButNothingElse` fails without it. In the trial's script the draw now commits after about two seconds.
