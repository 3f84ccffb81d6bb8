# STALL-12: a wallet stayed with relays that said "not yet"

**Found by** the relay trial, which left three relays for the feed with one validator.

**How it showed.** Quiet wallets showed old balances for 21 s to over 100 s, though they listed a healthy relay.

**Cause.** A validator's word that a seal exists started a search of the other relays, but the next "not yet" from either polled relay ended it. Polls and Confirms have a fixed phase, so that could happen every time.

**Fix.** The search goes on until every relay has been asked once. The relay is unchanged, since a wallet must cope with one that lies anyway.

**Cost.** A validator's false word costs one more request to each relay.

**Test.** `FeedRelays.IfAllDenyASealThatAValidatorNamesARelayForCallsIsAsked` failed before, and `AFalseWordOfASealCostsOneRoundOfTheRelays` pins the cost. In the trial's case the six wallets now show their grants within 6 s.
