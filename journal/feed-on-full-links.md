# Reading the feed when the relays' links are nearly full

## The problem

[Two runs on sixty machines](own-feeds-on-sixty-machines.md) missed. When 300 wallets restarted, the others' p99 rose from 1.17 to 2.11 s. When a site was lost, five quiet
exporters waited 10 to 18 s, though no transaction took over 2.3 s from submission to commit. So they had waited for something else, and the benchmark could not show what.
It now reports each wallet's worst lag behind the ledger.

We repeated the loss on nine validators, with nine relays for the feed and 2,700 requests a second, and logged every request for a seal that took over 2 s.
The median wallet fell 2.6 s behind, and the worst 13.7 s. A wallet that must merge notes waits for the feed once in each round, which gives those waits.

The six relays that were left sent about 12.5 Gbit/s, which was all that their links carried, where the wallets needed about 8.4. The rest was replies that nobody used.
One request had tried ten relays. A request that is cancelled still costs the link if the relay has already handed its reply to the kernel, and there the queue was 1 to 3 s long.
The lag lasted for 14 s after the site came back. We had believed that "at most two requests out" bounded the load. It bounds only what is out at one moment.

## Keeping the relays for calls free

A wallet ranked a healthy relay for calls above a relay for the feed that had just said 429. Restarted wallets ask for many ranges, were refused by all nine within seconds, and filled the links that carried everyone's calls.

| Option | Outcome |
| --- | --- |
| A small `feed_mbit` on the relays for calls | It held their output to 90 Mbit/s, but a default must be safe. It also starves a bank's borrowers when that bank's one feed relay dies |
| Never read from a relay for calls | A feed relay that refuses or withholds for ever would stop its wallets. Not built |
| Save each attempt's detail row, so that a restart needs no detail files | It removes most of a restart's load. But a wallet that starts from a recent image would then show whether it had sent a transaction since, which a privacy test forbids. Not built |
| **Read from them only while the feed's relays cannot fill both lanes** | Chosen. In a test with relays that are full for three seals in five, requests to the relays for calls fell from 71 to 199 to none |

The new tests also showed that a wallet forgot every dead relay at the same moment, left the ones that worked, and tried nine dead ones in turn. It fell 4 s behind. After trouble it now prefers a source that has delivered lately.

## Second requests

`FeedCrowd` is a model on virtual time: 360 real streams, nine relays in three sites, and links on which a cancelled reply still takes its turn. It gave the same picture as the machines at once.
These are for the 20 s after three relays are lost, when the feed needs nine tenths of the links that are left. Each row is one change to the first, and has two seeds.

| Change | Worst lag, s | Sent for each seal that was needed | Worst lag 10 to 20 s after the relays return |
| --- | --- | --- | --- |
| None | 14.5, 13.5 | 1.32, 1.32 | 12.8, 12.9 |
| Never replace a request to a relay that has delivered lately | 10.0, 9.1 | 1.27, 1.26 | 9.1, 5.6 |
| Ask twice only for the oldest seal | 13.4, 11.9 | 1.24, 1.24 | 3.7, 9.9 |
| (a) No shorter timer for a seal that a validator has named | 2.2, 11.3 | 1.06, 1.28 | 0.4, 11.7 |
| (b) Polls use the patience that ranges have learnt | 10.0, 11.5 | 1.22, 1.21 | 6.1, 3.5 |
| (c) A request that loses counts towards its lane's time | 12.2, 12.1 | 1.27, 1.27 | 8.5, 8.3 |
| (b) and (c) | 3.6, 6.6 | 1.07, 1.08 | 0.5, 0.5 |

None is enough alone, since any fixed timer that is left keeps the loop going. With all three, and three seeds:

| What is learnt | Worst lag, s | Sent | At 97% of the links: worst lag 10 to 20 s after the return |
| --- | --- | --- | --- |
| Never fades | 2.2, 3.5, 2.8 | 1.05 to 1.07 | 5.8, 4.0, 5.3 |
| Fades in 3 s | 2.0, 5.5, 2.3 | 1.05 to 1.14 | 7.6, 9.9, 13.1 |
| Fades in 10 s | 2.1, 5.9, 2.1 | 1.05 to 1.09 | 7.4, 4.6, 9.7 |
| The same, and any lane that takes a second moves | 2.1, 5.9, 2.1 | 1.05 to 1.09 | 7.7, 5.1, 11.0 |
| **The same, and a lane that is twice as slow as the other moves** | 2.1, 3.5, 2.1 | 1.05 to 1.08 | 2.0, 0.5, 1.1 |

It must fade, or one relay could go on using the patience that an overload had taught. (a) alone also cut the waste on healthy links from 4% to 2%. At 97% of the links the lag still reaches 8 to 9 s while the site is away.
There the feed itself must shrink, which is the job of the pace that relays publish.

## Seals that are late for everyone

The model had been too kind. On sixty validators of one core in three sites, the relays still sent 27% more than wallets used, and about as much *before* any fault. In the model a seal came every 250 ms exactly.
On the machines it was often 150 ms late at every relay. Then every wallet polled a second relay, both relays got the seal together, and a cancellation from 40 ms away came too late.

When a third of the model's seals come with the next, it sends 1.22 for each that is needed. So the second relay is now first asked only for the seal's header. If that comes at once, the first relay is the late one, and the files are
asked for. If it was held, the seal is new, and the first relay gets up to 250 ms more. A first relay that has not delivered lately gets no such benefit.

| Nine tenths of the links are needed after the loss | Sent, healthy | Sent, after the loss | Worst lag after it, s |
| --- | --- | --- | --- |
| Even seals, without the header; with it | 1.02; 1.01 | 1.11; 1.01 | 5.3, 5.9; 3.3, 2.5 |
| Late seals, without; with | 1.21; 1.04 | 1.08; 1.01 | 4.6, 4.6; 3.9, 3.1 |

These differ a little from the tables above, since a cancellation now takes time to reach the model's relay. Asking for the header also of a first relay that was long silent failed: dead relays were then marked too slowly, and a wallet did not catch up after an outage.

## What is left

With five of six relays dead, a wallet may take 2.5 s to find the last. The test of that allows 3 s for finding it and reading 400 seals. It passes on its own seed, and on 36 of 41 seeds in all, against 23 before these changes.
Three more rules were tried before the header came, when 27 passed. Avoiding a relay after one loss gave 31, giving each new request to the lane with fewer out gave 27, and giving up on a silent poll after 1.4 s gave 34.
None was kept: the first two add a rule for little, and the third would fail honest polls on a slow link.
