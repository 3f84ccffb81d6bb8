# STALL-14: a wallet without relays could not start once every founder was gone

**Found by** the relay trial.

**How it showed.** A restarted wallet and a restored one stayed `unreachable`, with three live joiners in their list.

**Cause.** The wallet asked for the updates of the validators' set over connections that trusted only the founders. A client that it had opened for a joiner that early also stayed untrusting for good.

**Fix.** Without relays, updates come over connections of their own that trust anyone, as the relay's do, since updates prove themselves. A known joiner gets a new client.

**Cost.** One more connection to each validator that is asked for updates.

**Test.** `HttpsTransport.WithoutRelaysAnUnknownJoinerMayGiveUpdatesButNothingElse` failed before. Both wallets of the trial's case are now ready.
