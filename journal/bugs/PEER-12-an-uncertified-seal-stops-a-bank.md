# PEER-12: one uncertified seal stops a bank's wallet, and accuses the banks

**Found by** the tester of the core and its readers, before release 0.6.

**How it showed.** A bank's wallet had missed 24 seals. One of its two relays gave it a made-up seal with a nonsensical act, which one of five validators had signed. The wallet stopped with `bad_act`. It said that a majority of the banks may have signed what the rules do not allow, and that the member should make no more transactions. It was still stopped 30 s after the lies had ended, and a restart cured it. Given a made-up seal with no act, it dropped that seal and caught up. The page on privacy says that a relay cannot forge a seal, since that needs a certificate.

**Cause.** `Feed::stop_at` doubts a lone signer only if the seal is newer than the newest that validators name. For any older seal it takes one validator's word, and stops. `SummaryFeed::stop_at` has the same rule, which was not tried. A sound relay passes on an old seal on the word of any two validators, so an operator with two may need no relay of its own.

**Test.** `bug_PEER_12_*` has real processes, and is expected to fail.
