# PEER-12: one uncertified seal stops a bank's wallet, and accuses the banks

**Fixed in 0.7, as the last section says. Found by** the tester of the core and its readers, before release 0.6.

**How it showed.** A bank's wallet had missed 24 seals. One of its two relays gave it a made-up seal with a nonsensical act, which one of five validators had signed. The wallet stopped with `bad_act`. It said that a majority of the banks may have signed what the rules do not allow, and that the member should make no more transactions. It was still stopped 30 s after the lies had ended, and a restart cured it. Given a made-up seal with no act, it dropped that seal and caught up. The page on privacy says that a relay cannot forge a seal, since that needs a certificate.

**Cause.** `Feed::stop_at` doubts a lone signer only if the seal is newer than the newest that validators name. For any older seal it takes one validator's word, and stops. `SummaryFeed::stop_at` has the same rule, which was not tried. A sound relay passes on an old seal on the word of any two validators, so an operator with two may need no relay of its own.

**Fix.** No seal stops a wallet on one validator's word. `SealInquiry` follows the headers on from it until a certificate covers it, and the wallet then stops as before. If a source contradicts it, the wallet reads again.
The full feed, the light feed and the comparison with the genesis share this. A skip to an uncertified state that fails is given up.
After a seal that announces a newer format, nothing may be readable, so there two operators' signatures are enough to say `needs_upgrade`.
Two operators' word was not chosen for a bad act, since it would let a minority accuse the banks.

A restore applied uncertified seals at once, so one false seal stopped it with `feed_contradicted`. It now waits for a certificate, as a restart does.

Two leads were true as well. A relay took two validators of one operator for two words, on an old seal and on the newest seal's number, and now counts operators.
`pledger status` believed whoever claimed to lead in the latest term. Most of the voters that answer must now follow that validator, and it must not be the only one.

**Cost.** A true bad act stops a wallet up to 64 seals of reading later, and a light wallet reads those as scan files. A restore holds as many seals in its queue.

**What is left.** A restore still applies seals once 1,024 in a row have had no certificate, or if its queue has no room, since history from before 0.5 or from earlier voters has none that counts.
A false seal there stops it, and it must be restored again. The cure is to start over by itself, which needs the erasing that a recovery does. That was not tried.

**Test.** `bug_PEER_12_*` has real processes. `CertifiedFeed.AnOldSealWithABadActStopsAWalletOnlyOnceALaterCertificateCoversIt` and `RelayCoreTest.TwoValidatorsOfOneOperatorAreOneWord` failed first.
`CertifiedFeed.ARestoreIsNotDoneOnSealsThatNoCertificateCovers` expected the stop, and now expects the restore to end. `Survey.OneValidatorsClaimToLeadCountsForNothing` has the status.
`CertifiedFeed.ARestoreOfHistoryWithNoCertificatesGetsOverAFalseSeal` and `ARestoreWithNoRoomToQueueSealsGetsOverAFalseSeal` are expected to fail.

**The tester of the fix** restored wallets on a coded ledger whose validators had changed several times, and on one of 1,100 seals whose voters had all been replaced, and found nothing. `needs_upgrade` on an uncertified seal was only read.
`ARestoreIsNotDoneOnSealsThatNoCertificateCovers` is stricter, since it keeps its first checks and now demands the true head. A restore's stop, which it used to expect, is now reached only by the test that is expected to fail, and that does not check the code.
`ADeposedLeaderDoesNotCount` keeps its assertions, and only gives the new leader followers.

## The rest of the fix, in 0.7

A wallet now applies no seal on one validator's word, even in a restore. Where it used to give up waiting, it turns back to its waypoint and has `CertifiedHeaders` read on, headers only, until a certificate of the present voters covers one. Each seal that then comes with no certificate must have the hash that was found. A false one is fetched again from another source.
It keeps the hashes of 65,536 seals, and one hash for the end of each later stretch of that length. So it needs a few megabytes for any history, and reads each header at most twice.

| Option | Why not |
| --- | --- |
| Erase the tables and start again at another relay | It needs the erasing that a recovery does, in a store that may hold open requests. One liar could also make a restore of days start again and again |
| Count earlier voters' certificates | History from before 0.5 has none, and a removed validator's keys may have leaked |
| [An index of seals](../disclosures-that-do-not-age.md) | It would save only the first reading of the headers. The seals after its last entry, a wallet with no room to queue, and every ledger of format 3 would still need this |

**Cost.** A restore of such history applies nothing until it has read the headers as far as the certificate, and a restart reads them again. That is 280 bytes a seal, twice. By arithmetic it is under 2% of what the restore reads at 70 transactions a second, and more on a quieter ledger. It was not measured on a long ledger. A restore whose history has certificates pays nothing.

**Tests.** The two that were expected to fail lost their marks. `ARestoreGetsOverAFalseSealDeepInHistoryWithNoCertificates` and `HeadersAreFollowedToAFarCertificateInLittleMemoryAndReadTwiceAtMost` are new. The fake network now serves true headers, where it used to cut a reply at 150 bytes.
