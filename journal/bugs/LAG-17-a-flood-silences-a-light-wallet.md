# LAG-17: a lender's flood silences its borrower's light wallet

**Open. Found by** the tester of the fixes of light wallets. The fix of [LAG-2](LAG-2-a-light-wallet-drew-on-a-cut-limit.md) caused it, and release 0.5 does not have it.

**How it showed.** Three light wallets made covered draws for 30 s, and a bank sent 50 small grants to the first. A proxy with no keys counted the transactions on each link by their size.

| Case | Flooded wallet | The other two |
| --- | --- | --- |
| 0.5, a draw every 2 s | 15 | 15 and 17 |
| Now, with no flood | 16 | 16 and 15 |
| Now | **1** | 15 and 17 |
| 0.5, a draw every 10 s | 3 | 4 and 3 |
| Now, a draw every 10 s | **0** | 3 and 3 |

So one flood picks out a busy borrower's link. In 0.5 it gave only a hint about a request that lacked funds or needed change, though pairs and pledges already waited.
A relay knows its callers' names anyway. The gain is to a lender that watches links, and to a relay that matches a bank's burst with a wallet's silence. We did not try the second.

**Cause.** A hint does not say whether its row is a cut, so `Outbox::on_entered` makes every request wait for all known rows.

**Why it is open.** None of these was built.

| Option | Why not |
| --- | --- |
| Draw ahead of the mail, or after a fixed wait | That is LAG-2, which is worse |
| Fetch faster in a flood | [That shows the flood too](../how-fast-slots-go.md) |
| Send an empty transaction when a request would have gone | It hides the silence, but the real ones still follow in a burst |
| Give cuts hints of their own | It needs a new format. It would hide an honest bank's burst, but a lender could flood with small cuts, unless the newest cut also stated their sum. This is the one to try |

**Test.** `bug_LAG_17_*` is expected to fail. On 0.5 the bug does not show in it.
