# Ten times the consortium, on many machines

## The questions

One machine of 32 cores plays 30,200 parties at 2,000 requests a second. It cannot play 20,000, since verifying those transactions alone takes over 50 cores.

1. **The rehearsal.** Do `bench/many-machines`, light wallets and a host work across real links, and does a quarter of the relays and the leader dying keep every wait under 5 s? On one machine no link fills and no packet is lost.
   The smallest cluster that answers this has one machine of each role and enough to lose some: 17 machines with 76 cores, for a tenth of the parties and the rate.
2. **The first trial at full size.** Which part gives way first at 20,000 requests a second? The rehearsal cannot say, since a seal, a bank's feed and a validator's share of the bodies all grow with the ledger's rate, and the leader's work grows with its 60 voters.
   So this needs the 60 validators and enough drivers for the whole rate: 119 machines with 552 cores. By the rehearsal, eight relays for calls would be full once two had died, so it has sixteen.

## The rehearsal

Seven validators of 4 cores, two relays for calls, four for the feed, and four drivers played 3,020 parties at 2,000 requests a second on 5 million notes. Of the exporters 2,000 were hosted, 970 light and 30 full.
After 70 s the leader and one relay of each kind were killed. The ledger carried 1,280 transactions a second, and every answer was right.

| Minute | p99 | Small firms' p99 | Longest |
| --- | --- | --- | --- |
| First | 1.164 | 1.158 | 2.08 |
| Second | 1.174 | 1.172 | 3.76 |

The longest waits were light wallets'. One wallet in a hundred fell 4.9 s behind the feed at some time.
