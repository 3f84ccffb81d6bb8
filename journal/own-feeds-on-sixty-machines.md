# Sixty machines, with every wallet on its own feed

## The method

Validators had 4 cores, relays 2, and the drivers of the 3,040 wallets 6 or 8, each on its own virtual machine. Traffic passed a software tunnel, which uses the
machines' cores and carries about 2.5 Gbit/s for each. Unless a row says otherwise, a run had 2,000 requests a second for 30 s on a young ledger, with the `delay` prover,
and every answer was right. Waits are the p99 from entry to answer. Tuning was on nine validators, since the feed does not depend on their number.

**The baseline is `be87c90`**, which has HAProxy and the honest benchmark. It never finished a run: not in 200 s on nine validators, and not in
two minutes on sixty. It delivered about a tenth of the feed that was wanted. [The new relay](relay-reads-once.md) alone took that to 1.21 s.

## Calls and the feed on one link

Twelve relays that each did both jobs missed 1.2 s by a hair, with cores to spare: their processes used 4.4 of 24. The p99 from submission to commit was
100 to 140 ms, where the validators needed about 50.

| Twelve relays | Wait | Submission to commit, p99 |
| --- | --- | --- |
| All do both jobs | 1.210, 1.211 | 102, 139 ms |
| The same, with `feed_mbit = 1100`, so that a seal takes nearly the whole interval | 1.230 | |
| The same, with `feed_mbit = 2600`, so that it is over quickly | 1.233 | |
| **Two for calls, and ten for the feed** (`64ab8f9`) | 1.169 | 62 ms |

Our first guess was the relay's thread for calls, and the second was the pace. Both were wrong. Probes of the round trip from a driver showed 8 to 116 ms to
one relay while a seal went out, so the queue was in the network between those two machines, where the relay's threads and priorities have no say. Sending slower shortens that
queue and makes seals later, and the two cancel. A relay that sends no feed has no such queue. `feed_relays` already existed so that a bank could add capacity, and the only change was
to prefer them.

## How many relays for calls

| Fault, 10 s into the run | Wait |
| --- | --- |
| All do both jobs, and three hang | 1.322 |
| Two for calls. One of them and two for the feed hang | 2.275 |
| The same, with no second copies while every relay is slow (`64d8809`) | 2.135 |
| **Three for calls.** One of them, two for the feed and the leader hang | 1.224 |

One relay cannot carry the peak's calls, since one thread does that work. Two can. We chose a third relay over more threads for calls, since the
connections to validators and their probes would have had to be shared or multiplied, and three is also one for each site.

With too few relays for the feed (six, at 3,500 requests a second and no `feed_mbit`), wallets turned to the relays for calls, filled their links, and the p99 was 56 s.
Every answer was still right. The manual therefore says to give those relays a small `feed_mbit`, but no run with it [has finished](#restarts).

## On sixty validators

Three relays carried calls and nine the feed. On a young ledger the wait was 1.174 and 1.159, and the relays' processes used 4.0 cores in all.

With 50 million owned notes, at `a9a9f93`:

| Run | First minute; maximum | Second minute; maximum |
| --- | --- | --- |
| Three relays and the leader are killed after 70 s | 1.196; **52.9** | 1.167; **11.1** |
| The same four hang after 10 s | 1.176; 4.58 | |

In the first run, all five banks on one driver fell a minute behind on their detail files, while the exporters beside them kept up. That driver had the most TCP timeouts. A
wallet had no limit on a reply that had begun, so with both of its requests stuck it could only wait. It now gives up on a reply that makes no progress (`a1a78bd`).
A test shows that stall and its end. We did not catch the stuck replies on the machine, so this cause is likely and not proved.

The published runs are at `962902a`, on a fresh seed and twelve drivers of 6 cores. No bank stalled in any of them.

| Fault after 70 s, to the leader and three relays | First minute; maximum | Second minute; maximum |
| --- | --- | --- |
| Killed | 1.168; 4.69 | 1.162; 3.89 |
| Hung | **1.242**; 4.61 | 1.199; 3.95 |
| Killed | 1.175; 4.61 | 1.166; 3.90 |

The miss came from the leader. Its host had taken 27% of that machine's CPU time since it booted, against 2% for the third run's leader. The median commit took 70 to 80 ms until it hung, and
35 to 40 ms afterwards. [A slow leader is replaced](slow-leader.md), but this one was not slow enough for that. Replacing it sooner has not been tried.

Two earlier runs on these machines were spoiled by our own schedule, which stopped the validators before the traffic ended. The first had a wait of 1.171 in its first minute, and the second was not read.

## Three sites

The sites were 80 ms apart, each with 20 validators and four relays, and all wallets were in one that survived. They listed all nine relays for the feed, so most read from far away.
Another site was cut off for 12 s, on the aged ledger. We did not arrange for the leader to be in it. In one run the wait was 1.47 before the loss, and 1.66 in the 10 s after it.
But 58 of 80,000 requests took over 4 s, and five quiet exporters waited 10 to 18 s. They were [traced later](feed-on-full-links.md). Before the loss the longest was 5.7 s, as for merges at that distance.

## Restarts

300 wallets restarted together after 5 s, and one restored from its seed. The others' wait was 1.346 against 1.174 when the restarting wallets shared their drivers' threads, and
1.302 against 1.159 when they shared only the machines. A wallet that starts reads every detail file for half a minute, so those 300 added more than half to the whole feed, and
the drivers' links carried it. That measured the benchmark more than the relays, so such wallets now get drivers of their own (`a9a9f93`).

With their own drivers, on the aged ledger and at `962902a`, the others' wait was **2.11**, and the restarted wallets' 15.9. Several relays for the feed were at their tunnels' limit. For 10 s after the restart, wallets
turned to the relays for calls, whose output rose from 33 to between 520 and 800 Mbit/s. In the same 10 s the p99 from submission to commit rose from 77 to 1,085 ms. The restoring wallet had read 1,486 of
over 3,400 seals when the benchmark's patience ended, so its one request had no answer, and its driver reported no closing balances.

A second run gave the relays for calls `feed_mbit = 50`. Their output then stayed at or under 90 Mbit/s. But its wallets took longer to get ready, and we gave the machines back before it ended, so **it has no wait**. The next design
to try is a wallet that never reads from a relay for calls while a relay for the feed is merely full. A default should not need a setting to be safe.

## Five times the peak

10,000 requests a second with `--zipf 0.6` made 7,200 transactions a second, and over 50 Gbit/s of feed. Eight relays carried calls and 32 the feed, 80 cores in all, with 24 drivers.

| Run | Wait | Median |
| --- | --- | --- |
| As it is | **10.9** | 1.156 |
| Larger receive buffers | **14.6** | 1.149 |
| The same with CUBIC | **15.2** | 1.157 |

The slow requests were the banks'. A seal's detail file was 3.7 MB, so a bank needs 120 Mbit/s without a pause, and each driver's tunnel was at its limit of 2.5 Gbit/s, with 14% of
segments sent again. One connection with that much loss cannot keep up, while an exporter's small files get through. So the limit was the test machines' links. That does not show that the target is met
on better ones. Still to try: banks on machines of their own, and fetching a large file from both relays in halves.

## Four times the readers

9,120 more readers on 15 more machines, with more relays for the feed, gave the clerks a wait of **2.49** in one run. On 13 of those machines the readers' lag had a p99 of about 0.33 s, so the feed itself
mostly kept up. The time went between submission and commit, whose p99 rose from 0.46 to 1.7 s during the run. We guessed that readers had turned to the relays for calls. The next section has the real cause.

## A second round

These runs followed [the changes to how wallets read on full links](feed-on-full-links.md). They were on a young ledger, with validators of 2 cores unless a row says otherwise, and drivers of 4.
Every answer was right in each. `28e8739` has no published pace, and has a fault in `FileStream::review` that read past the end of a list. `65efb58` has the pace and the fix.

### Restarts

300 wallets restarted after 18 s of 40, on drivers of their own, and one of them restored from its seed and was answered. These are at `28e8739`.

| The others, 4 to 16 s | The 10 s after | The 22 s after | The restarted wallets; their maximum |
| --- | --- | --- | --- |
| 1.172 | 1.250 | 1.206 | 18.5; 35.7 |
| 1.173 | 1.366 | **1.316** | 8.2; 23.9 |
| 1.177 | 1.199 | 1.188 | 3.2; 7.9 |

Before, it had been 2.11. In the miss, 486 of the 564 slow requests were entered in the two seconds of the restart, and the p99 from submission to commit was 384 ms in those five seconds and 72 in the next.
That is when 300 wallets shake hands with each relay for calls, which by the readers' runs below is over half a second of CPU on a machine of 2 cores. The restarted wallets wait long because they
get only the time that the newest seals leave. Without `feed_mbit` that is about 6 Gbit/s in all, and their detail files need as much just to keep up.

### Three sites

| Commit | The leader's site | Before | The 10 s after the loss | Maximum | A wallet's worst lag: median; most |
| --- | --- | --- | --- | --- | --- |
| `33e5e60`, one core, before the header | Survived | 2.84 | 1.82 | 8.3 | 2.3; 14.7 |
| `28e8739` | Survived | 1.51 | **2.16** | 7.6 | 1.4; 8.7 |
| `65efb58` | Survived | 1.48 | 1.69 | 6.3 | 0.8; 7.8 |
| `65efb58` | Survived | 1.57 | 1.70 | 6.1 | 1.1; 8.3 |

A window that begins one second earlier also has the requests that were being proved at the loss, and gives 2.24, 1.91 and 2.06. The relays now sent 5% more than wallets used, where they had sent 27% more.
In the miss, commits were quick again within a second or two. Over half of the slow requests were those of four busy wallets, which need the feed to get their change back, and one wallet in a hundred was over 7 s behind. The near relays were then at 2.0 to 2.2 Gbit/s, close to what their links carry.
In the model we tried learning no patience from a lost request, learning it only from a relay that has delivered lately, and halving it. They moved the worst lag from 3.3 to 3.9 s to between 2.9 and 3.5, and none was kept. **No run of this round lost the leader's site.**

### Four times the readers

Six relays carried calls and 26 the feed, and the 9,120 readers had 19 machines.

| When the readers started and ended | Wait | Undisturbed part |
| --- | --- | --- |
| All started in 6 s, just before the traffic (`28e8739`) | **2.65** | None |
| Over 40 s, the last with the wallets. They ended one second too soon | **1.87** | 1.200, from 4 to 38 s |
| Over 27 s, well before the wallets, and ended after the traffic | **1.218**, which meets the target | All of it |
| Our schedule slipped, so that most started together and all ended early | **2.44** | 1.191, from 20 to 30 s |

Our second guess had been that the readers' Confirms filled the relays' threads for calls. Those threads used a fifth of a core. The relays' counters showed the cause: each relay for calls was accepting 700 connections
a second throughout the first run, and never held all of them. Every wallet pings every relay for calls, so each must shake hands with all 12,160, and **more relays do not share that work**. A handshake took about 1.8 ms, the machines were full, and
pings gave up and began again. Once the readers were connected, the threads for handshakes were idle and the wait was as without them. Closing 9,120 connections at once also held calls up for a second.

So the steady state scales by adding relays, and a crowd's start does not. Not built: a wallet that connects to only two or three relays for calls until one fails.

### Five times the peak

Eight relays carried calls and 32 the feed. The banks had four drivers of their own, and the exporters 30.

| Run | Wait | Draws and repayments; grants | Commit p99 in the first 5 s; the last 5 s | A wallet's worst lag, p99 |
| --- | --- | --- | --- | --- |
| Validators of 2 cores (`28e8739`) | **4.50** | 3.82; 9.8 | 2.32; 1.34 s | 1.3 s |
| Of 4 cores (`fa8de4e`) | **2.91** | 2.50; 7.3 | 1.39; 0.16 s | 3.0 s |
| The same with `feed_mbit = 2000` | **2.87** | 2.07; 10.0 | 0.92; 0.14 s | 2.7 s |

It had been 10.9 to 15.2. On 2 cores the validators were the limit: four fifths busy, with 69,000 `busy` answers. On 4 there are two causes. Commits are slow in the first 5 s, while the load jumps from nothing; we did not find which stage waits then.
And the feed is 50 Gbit/s, which is about 1.55 Gbit/s for each relay on average and two thirds of what a link carries, so some wallets fall seconds behind. A bank needs nine times an exporter's bytes and has few notes, so its grants, which are 4% of requests, fill the slowest 1%.
`feed_mbit` sends scan files first, and so helps exporters at the banks' cost. The last 5 s had a wait of 1.56 without it. Not built: fetching a bank's large file in halves from both relays.

### What did not give a figure

One run offered 30,000 transactions a second from 100 parties to validators of 4 cores, at `fa8de4e`. It had not ended after 75 s, in which the ledger took 666,000 records. The driver that we looked at was using 3.2 of its 4 cores for seven wallets, even after its inflow had
fallen, while a validator used under 2 cores and answered `busy` to nobody. **So the wallets were the limit, and the ceiling is not measured.** Their profile with a long backlog is the next thing to look at.
