# EPOCH-2: lost requests were asked again as a heap

**Found by** the tester of recoveries, the reviewer, and the tester who followed up their leads.

**How it showed.** After `confirm-recovery` a bank made its mistakes again and withdrew their corrections. A stop passed 86 of 150 wired acceptances. A cut was released twice, a retried invoice was drawn or paid twice, and an auction's award was withdrawn.

**Cause.** The wallet took back only each request's last try, including its own duties. It checked all of them against one seal, and entered them at once, each in its clerk's lane.

**Fix.** It asks again in the old order, with every try, and checks each request in its turn. A request waits for what it needs from other members, and gets the new ids. Duties follow from the ledger. See [the design](../asking-again-as-a-history.md).

**Cost.** New requests wait until the lost ones have gone. A lost one may wait a day for another member. A store that 0.5 has already turned back asks again in the old way.

**Tests.** `recovery_replay_test.cpp`. Its stories and the seeded `RecoveredHistory` were seen to fail without the fix, except the two on stops that had to wait, which came later. The seeded check loses any suffix of a history of a bank and a borrower, with retries, paybacks, corrections and duties. It has no files, approvals, terms, acts or auctions.
