# HOST-5: one party used up what a host's members share

**Found by** the testers of hosts and of guards.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A guesser kept a firm's clerks from signing in | All calls with no clerk shared one allowance | Each address has its own |
| 300 calls of half a megabyte stalled the member's neighbours for 40 s | Every step of a neighbour's request queued behind them all | Each member has a queue. After a costly call it rests for as long as that took |
| One member's bodies took gigabytes | No limit counted bytes | Its bodies of a mebibyte or more may hold 128 MiB. The limit on open calls bounds the rest |
| Two extracts stopped everyone's receipts | All shared two slots | A receipt that reads no ledger takes one of 64 others |

**Cost.** One member's costly calls get at most half of a thread. It was not measured.

**Left.** Two long disclosures still make a third member's extract, statement or check `busy`, since reading the ledger has two slots and no queue. A guesser at the clerk's own address still shares the clerk's allowance.

**Tests.** `SharingTest` in `host_isolation_test`. All of its tests were seen to fail on 0.5.
