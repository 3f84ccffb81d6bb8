# Ten times the consortium, on many machines

## The questions

One machine of 32 cores holds 30,200 parties. It cannot play 20,000 requests a second, since verifying those transactions alone takes over 50 cores.

1. **The rehearsal.** Do `bench/many-machines`, light wallets and a host work across real links, and does a quarter of the relays and the leader dying keep every wait under 5 s? On one machine no link fills and no packet is lost.
   The smallest cluster that answers this has one machine of each role and enough to lose some: 17 machines with 76 cores, for a tenth of the parties and the rate.
2. **The first trial at full size.** Which part gives way first at 20,000 requests a second? The rehearsal cannot say, since a seal, a bank's feed and a validator's share of the bodies all grow with the ledger's rate, and the leader's work grows with its 60 voters.
   So this needs the 60 validators and enough drivers for the whole rate: 119 machines with 552 cores. By the rehearsal, eight relays for calls would be full once two had died, so it has sixteen.
3. **Later trials.** Did the fixes remove what the first trial showed, and what is next? Each was shown on one machine or in a model first, but the step in load needs 10,000 real readers and real links.
4. **The fourth trial.** Does a spread of the second copies end the surges, and do verifiers at nice 3 slow a commit? A surge needs 60 validators near their real load, so no smaller cluster shows one.
5. **The three runs of the release.** Does the same code meet the target on three fresh workloads?
6. **The settings of the commit.** Are the pace's foot, the gaps between batches and entries, a co-signer's slack, the order in which a body is spread and who spreads the leader's right for 60 validators near their load? Each came from arithmetic or a model, and one machine has neither the cores nor the packets.
   Machines differ more from run to run than any setting would show. So one run changes all six every six seconds, in a balanced order, on the same machines.

## The rehearsal

Seven validators of 4 cores, two relays for calls, four for the feed, and four drivers played 3,020 parties at 2,000 requests a second on 5 million notes. Of the exporters 2,000 were hosted, 970 light and 30 full.
After 70 s the leader and one relay of each kind were killed. The ledger carried 1,280 transactions a second, and every answer was right.

| Minute | p99 | Small firms' p99 | Longest |
| --- | --- | --- | --- |
| First | 1.164 | 1.158 | 2.08 |
| Second | 1.174 | 1.172 | 3.76 |

The longest waits were light wallets'. One wallet in a hundred fell 4.9 s behind the feed at some time.

## The first trial at full size

This was at 28c44403, with 50 million notes of filler. Sixteen relays carried calls and sixteen the feed. Three machines were hosts, sixteen played the other exporters, and eight the banks, whose 25 wallets shared a relay on each.
All 2.4 million answers were right, and the ledger carried 9,900 transactions a second. **The p99 was 8.5 s in the first minute and 5.8 in the second,** and the longest wait was 60 s.

No kind of machine was full on average. Most drivers had a p99 of 1.2 to 1.3 s from the 25th second on, and 1.5 in the eight seconds around the faults. The rest had five causes.

| Cause | How we knew |
| --- | --- |
| The step from empty seals to 2,500 rows set off duplicate work | For 18 s relays for the feed spent a third of a core on handshakes, wallets read from relays for calls, and a bank's relay took in three copies of each file. Half of all wallets fell 5 s behind |
| Hosts closed and opened wallets all the time | Each made 26,000 to 46,000 openings for 6,667 members, since a store held five of 20,000 descriptors. Their search of the feed also took 1.5 to 3 cores. Their p99 was 20 s |
| The busiest bank never caught up | Its median was up to 12 s, where the other banks had 1.09 |
| One driver's machine lost 2.5 of its 8 cores to its host | Its parties had the longest waits. Later runs spread the exporters over 20 machines |
| A commit took 69 ms at the median | With up to 125 ms for a prover's slot, that leaves too little for the tail |

## The second trial

This was at 0e09e396, after fixes for each cause, with twelve relays for calls, twenty for the feed and twenty machines for exporters. Every answer was right, at 10,550 transactions a second.
**The p99 was 1.50 s in the first minute and 1.54 in the second,** and the longest wait was 4.5 s. Hosted wallets had 1.29.

A p99 of 1.25 s allows 12,000 late requests in a minute, and the first had about 53,000.

| Late requests | Where |
| --- | --- |
| 35,000 | Entered in the first 4 s, by every kind of wallet |
| 10,000 | On two drivers whose hosts took over a core. Sixty wallets shared each thread, so every seal held up a request by 57 ms even on a sound one. Real wallets share no thread, so later runs have 36 machines for them |
| The rest | About 150 a second, throughout |

The script spoiled the second minute. To find the leader it ran `pledger status` on all 60 validators' machines at once, which made 17,000 requests late before any fault. Each now reads only its own metrics.

## The third trial

This was at 99085da0, on 136 machines with 736 cores: twelve relays for calls, sixteen of 4 cores for the feed, four hosts, and 36 machines for the other exporters. The relays had their default limits.
Since the second trial, a wallet waits longer before it sends a second copy of its first transaction, batches grow less in a surge, and a short pace holds up no full transaction. We did not measure those apart from one another, or from the added machines.
Every answer was right, at 10,650 transactions a second.

| Minute | Target | p99 | Small firms' p99 | Longest | Commit's p99 |
| --- | --- | --- | --- | --- | --- |
| First | 1.25 | **1.365** | **1.331** | 2.78 | 247 ms |
| Second, with the faults | 1.5, and none over 5 | 1.225 | 1.211 | 3.31 | 143 ms |

The cold start now made 6,800 requests late, where it had made 35,000. Steady traffic made about 120 a second late.

The miss came from one spell between 7 and 11 s, which made 24,000 late. Calls at the relays and bodies among the validators rose by up to a half, while the requests did not. The leader was replaced at 14 s, with nothing killed.
We infer that a slow leader pushed commits past twice their usual time, which is when every wallet sends a second copy, and that the copies then filled the validators. Each wallet's budget for copies is its own, so 30,000 of them limit nothing.

Without that spell the first minute would have had about 13,000 late requests, against 12,000 allowed. Not tried yet:

- A longer or random wait before a second copy, or one that a relay's word on the whole ledger can put off. A copy helps when one validator is slow, and never when the leader is.
- More notes at rest for the few busiest parties, whose first second has waits of 2 s.

## The fourth trial

It never started. Three light wallets had turned to summaries among empty seals from before the validators' caches. Their position equalled the first that was served, so they never gave up.
We inferred that from the logs, reproduced it in a test, and fixed it in 231aeebf.

## The runs for the release

Second copies now wait up to 250 ms longer, at random. In a model of 200 wallets whose commits slow from 60 to 150 ms, all 200 had sent one, and now fewer than 40 do. An even spread left 42.
These runs shared one set of 136 machines. Every answer was right in both that ended.

| Commit, seed | Verifiers | First minute's p99 | Second minute's p99; longest | Commit's median |
| --- | --- | --- | --- | --- |
| 2c4ab6ea, 501 | Nice 3 | 1.650 | 4.069; 31.6 | 96 ms |
| 2c4ab6ea, 502 | Nice 3 | No result. We stopped the drivers, which had not ended three minutes after the traffic | | |
| 9afecd43, 503 | Nice 10 | 1.810 | 2.330; 42.1 | 102 ms |

**The target is missed.** We blamed the verifiers' priority and took that change back, but a validator held a record for 96 ms with either, so that guess was wrong. We restored the change, which fixes LOAD-3.
Validators lost 0.37 and 0.53 of a core to other tenants, against 0.21 in the third trial. In the first run, the four drivers with most late requests each lost about half of theirs. We did not run 99085da0 on these machines, so a regression is not ruled out.

## The settings of the commit

This was 7f16b879 with [a patch](settings-by-the-clock.patch) that changes six settings by the clock. It played 234 s with no faults, on 138 machines and 5 million notes, at 10,700 transactions a second.
**It gave no clerks' waits and no check of the answers,** since [one machine's banks never caught up](bugs/LOAD-4-banks-that-never-caught-up.md). The validators' own metrics cover all 36 windows, each without its first two seconds.

| Setting | Tried | A record's mean time at its validator, ms | Cores |
| --- | --- | --- | --- |
| The gap between batches | 0.65, **1** and 1.7 times | 63.3, **52.5**, 59.4 | 2.81, 2.67, 2.57 |
| The gap between entries | 0.6, **1** and 1.6 times | 57.6, **58.9**, 58.7 | 2.74, 2.68, 2.63 |
| A co-signer's slack | **5**, 10 and 20 ms | **58.1**, 59.0, 58.1 | The same |
| The pace's foot | **35%** and 55% | **57.8**, 59.0 | The same |
| The leader gets a body | **First**, or last | **57.3**, 59.5 | The same |
| The leader's own bodies go | **Directly**, or by courier | **56.6**, 60.2 | The same |

Each mean has a standard error of about 2 ms. Today's values are in bold, and no other is better, so we changed none. The median validator published no pace at all.
We had expected a gain from the last two, since an entry cannot commit before its slowest origin has reached a majority. But followers waited only 4 ms for bodies either way.

The leader was replaced five times, with nothing killed. A window's `order` stage took from 25 to 50 ms, which is more than any setting changed it.

## The three runs on one commit

These were at fd8d55f7, with six hosts, and with `feed_mbit` set on the banks' relays. We had meant to keep one set of machines. After the first run we took a new set for each, since that one had lost so much of its time. There were no other runs of this commit.
All 2.4 million answers were right each time. With the trial above, the machines were held for 609 core-hours.

| Seed | First minute's p99; small firms' | Second minute's p99; small firms'; longest | Cores stolen from the mean validator, and the worst | A record's time at its validator, ms | Median pace, ms |
| --- | --- | --- | --- | --- | --- |
| 601 | **1.496; 1.419** | 1.474; 1.527; **5.6** | 0.63, 2.26 | 77 to 144 | 100 to 139 |
| 602 | 1.248; 1.219 | 1.251; 1.244; 3.3 | 0.25, 1.93 | 53 to 68 | 0 to 20 |
| 603 | 1.237; 1.213 | 1.243; 1.225; 3.6 | 0.28, 1.44 | 51 to 70 | 0 to 31 |

**Two of three meet every part of the target.** The third trial had 1.365 on machines like theirs, and the earlier runs for the release had 1.65 and 1.81 on machines like the first's.
Since then, replay's tables are in warm memory, the notes of a first rush carry full transactions, and a starved wallet slows in proportion. The benchmark changed too: it has six hosts in place of four, and its delay provers run at normal priority. We did not measure these apart on machines.

In the two good runs about half of the first minute's late requests were entered in its first two seconds. The drivers took 1.62 to 1.64 MB for each wallet, and were ready in 45 to 84 s.

**What to try next.** In the first run, under 3% of hosted wallets' requests were late, against about 15% of all. Quiet wallets do not feel the pace, so we suspect that a pace near 120 ms made many of the rest late, and saved only 6% of the transactions.
Stolen time counts as use of the verifiers. The trial of the settings could not judge a higher foot for the pace, since its machines published none.
