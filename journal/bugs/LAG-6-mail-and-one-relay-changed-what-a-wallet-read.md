# LAG-6: mail made a restarted wallet read in full, and one relay held seals back

**Fixed. Found by** the tester of light wallets, on release 0.5.

| How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| A light wallet made 18 transactions behind mail, and read the full feed after a restart | Its own rows between head and tip were only in memory, so it fetched them and took them for another copy's | It saves those rows until the head has passed them, and checks them against the tree again at a start | One more row is written for each transaction behind mail |
| A near relay left out certificates, and payments reached a bank up to 14 s late | A reply with no certificate ended the request, and on a quiet ledger no later seal covered it | `FileStream` sets such a reply aside. If no later seal comes in 150 ms, it asks another relay, and avoids the first if that one has the certificate | If no relay has one, the reply waits for 2 s |

**Tests.** `CertifiedFeed.ANearRelayThatLeavesOutCertificatesHoldsNoSealBack` failed before the fix. `LightMail.ARestartFetchesNoneOfItsOwnRowsThatWaitedBehindMail` replaces `bug_LAG_6_*`, whose draws [now wait for the mail](../what-a-request-waits-for.md). The new test enters them before the mail comes.

**The tester of the fix** read it. The test that replaced `bug_LAG_6_*` checks more, but not on real processes. It relied on the shortcut that [missed a cut](LAG-2-a-light-wallet-drew-on-a-cut-limit.md), so its 100 grants now come in two halves, with the same checks.
