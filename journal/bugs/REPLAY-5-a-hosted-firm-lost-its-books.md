# REPLAY-5: a hosted firm lost its books with a lost new key

**Found by** the tester of operators' tools.

**How it showed.** A firm ran its new key at a host, and a recovery lost the act that gave that key. The wallet listed its whole history as lost, and showed empty books for good. After a new grant it drew and paid an old invoice again, and the bank was told to wire it twice.

**Cause.** The host took a member's earlier keys from the ledger, which no longer had them. It took the new key for a stranger's, and vouched for a stranger's empty mail. The wallet still had the earlier keys, found its member, and believed that empty past.

**The fix.** A wallet names its earlier keys whenever it asks for its mail. If the ledger lacks its own key, the mailroom searches with those from then on, and answers only once a backfill has read the past with them. The keys are not saved, so an enrolment that began with a stranger vouches for nothing, whatever the wallet's cursor, until a backfill has read beyond the act. That also covers an old `mail.db` from before a new key's act. The host wakes a sleeping wallet when its key appears, since its lost requests wait for that.

**What I decided against.** The wallet could simply have waited for the second act. It would then have listed no loss until the banks had acted, not even a lost lock. The mailroom could have saved the keys, but `mail.db` has no member's viewing key now.

**Cost.** The host reads the ledger from the firm's admission once, and once more after each restart until it has served that wallet after the second act.

**Not mended.** A store that release 0.7 has already emptied must be rebuilt from its seed.

**Tests.** Both of `LostNewKey` in `src/member/host/core/host_test.cpp`.
