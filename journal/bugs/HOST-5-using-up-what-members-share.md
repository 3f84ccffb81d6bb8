# HOST-5: one party used up what a host's members share

**Found by** the testers of hosts and of guards.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A guesser kept a firm's clerks from signing in | All calls with no clerk shared one allowance | Each address has its own |
| 300 calls of half a megabyte stalled the member's neighbours for 40 s | Every step of a neighbour's request queued behind them all | Each member has a queue. After a costly call it rests for as long as that took |
| One member's bodies took gigabytes | No limit counted bytes | Its bodies of a mebibyte or more may hold 128 MiB. The limit on open calls bounds the rest |
| Two extracts stopped everyone's receipts | All shared two slots | A receipt that reads no ledger takes one of 64 others |
| Two long disclosures made a third member's `busy` | Each held one of two slots to its end | Up to 32 run at once, and two at a time read the ledger, in turns of 100 ms that end by themselves |
| A guesser at a clerk's own address kept the clerk out | The allowances for calls and for waking a wallet went by address | A browser that has signed in before counts under its clerk's alias, which its cookie proves with the wallet closed |
| Strangers at any address could use up a wallet's open calls | All shared 256 | Each address or alias has 64 |

**Cost.** One member's costly calls get at most half of a thread. It was not measured.

A host may hold 32 readers of the ledger in memory. A caller with no such cookie cannot be told from a guesser at its address until the wallet has checked it, and so shares that address's limits.

**Not built.** A queue for the two slots would let a caller who stops reading a statement keep everyone waiting.

**Tests.** `SharingTest` in `host_isolation_test`. All of its tests were seen to fail on 0.5. The last three rows have `bug_HOST_5_*` and `sharing_test.cpp`.

**The tester of the fix** had 32 members make extracts at once on a busy ledger. All ended within 12 s, in 127 MB, and a draw beside them took 40 ms. A stop in their midst took 14 s on a loaded machine. The row's three scripts pass, and its two tests lost only their marks. That callers with no cookie share their address's limits is a limit and no bug: the manual states it, and their `busy` is true. Untried: a member's administrator can make any number of aliases, each with its own allowance, and up to 32 totals may now be opened at once, which take no turns.
