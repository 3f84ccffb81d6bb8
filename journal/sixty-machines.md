# What 60 real machines showed

## The problem

One machine cannot say whether 60 validators carry ten times the peak: 60 processes on 32 cores
managed 354 tx/s at the baseline. So each change was judged on 60 virtual machines of 4 cores, and the
bottleneck was followed from one part to the next. We began on two sets of machines. The second was
slower, with a 3 ms round trip instead of 2 and up to 13% of its CPU time taken by the host.

## Following the bottleneck at 20,000 tx/s offered

One run of 20 s each, on a young ledger, unless it says otherwise.

| Version | Committed | What was full | How we knew |
| --- | --- | --- | --- |
| HTTP/1.1 through two relays | about 1,000 tx/s | The relays, with TLS handshakes | HAProxy used 6 cores while validators were half idle. One driver sent 1.8 million envelopes for 17,000 calls |
| HTTP/2 | 16,500, without the busiest driver | The busiest wallet's one thread | Two thirds of it was sealing envelopes, mostly retries |
| A window and a retry budget in the wallet; second set of machines | 15,300 | Unclear | Validators took 150 ms from intake to receipt, and wallets waited twice that |
| The same, with more even traffic | 14,200 | The relay machines' network tunnels | 94% of one thread. So the busiest wallet was not the whole cause |
| Five relays and twelve drivers | 18,200 | Validators' CPUs, and still one wallet | A stall made that wallet treat its stream as a file, which is paced |
| Fast streams are never files; 60 s, 50 million notes | 19,400 | Validators' CPUs | 14% idle, and a batch waited 120 ms for its proof checks |

At 19,400 tx/s a follower spent 1.55 cores on proofs (the arithmetic says 1.3; hedges and resends
were the difference), 0.47 on other validators' bodies, 0.32 on replay, 0.17 on voting and about 0.45
on the tunnel. The p99 was 5.1 s. One verifier would have saved 0.7 core, and we refused it, since one
bank could then admit a forged proof.

## From 19,400 to 28,000

Four changes were built side by side on models and micro-benchmarks, and first met real machines
together, a third set. So we know their sum, and not each one's share, nor the machines'.

| Change | Aimed at | Before, at 19,400 | After, at 20,000 |
| --- | --- | --- | --- |
| [Checks as records come](checks-as-records-come.md) | Mean time in the queue and in checks | 58 and 120 ms | 15 and 11 ms |
| | Proofs for each record | 2.09 | 2.006 |
| [Tags and hints](cheap-bodies.md), in place of the pre-summing that we had planned | `helper` threads | 0.47 core | 0.11, with 0.36 on `vote`, which now does the small bodies |
| [Replay without stalls](replay-without-stalls.md) | Mean wait for replay; its thread | 26 ms; 0.32 core | 4.4 ms; 0.21 |
| [Wallets that steer by reported waits](failover-and-hedging.md) | Envelopes for each call | 1.09 | 1.01 |
| All four | p99 from submission to commit | 5,093 ms | 121 to 168 ms |

The ceiling rose less, from 24,500 on a young ledger to 28,200 on an aged one, because proofs are half of
a full validator and cannot be made cheaper. With 39 validators it was 21,800.

## What is still missed

- **A tenth of etcd's p99** would be 22 to 34 ms. Our median is 17 to 24 ms: a relay, a co-signer, the
  leader and its quorum each cost a round trip. With 39 validators the p99 was 26 ms, and with 60 it is 40 to 57.
  The leader's machine sets it: its commits took 3.0, 4.6 and 6.9 ms on average in the three runs, in
  the order of their p99s. Acknowledgements gathered by a few relaying followers would cut the leader's packets,
  at the price of another hop. Not built.
- **The first 10 s after ten validators turn slow.** The leader was among them, and everything waits on
  it until it hands over. Afterwards the p99 is as in a calm minute.
- **The first 10 s after a site is lost.** With 39 validators the answer p99 was 3.6 s and a tail
  lasted 20 s. A model of the link showed retries going to the second dead relay, and the fix
  (`e77d0b1`) took the model's p99 from 1.6 s to 0.5. On 60 machines the tail then ended within 10 s, but
  its p99 was still 3.4 s. So the model lacks a cause. It has no feed, which also goes through the lost
  relays; that is a guess.
- **Subscribers at full size with small packets.** We could not get 60 more machines. A third of the
  size, with the same number on each validator, cost the commit's p99 4 ms (34 against 30 with large
  packets). An earlier run's 91 ms had the subscribers on the drivers' machines.

## Wrong guesses

- We expected the leader or the nullifier set to give way first. Neither ever did. Every collapse was
  on the clients' side of the validators.
- From an idle share of 20% we predicted a ceiling of 27,000 tx/s. The idle time was in slivers between
  bursts, and waits grew to seconds from about 19,000. Offered 40,000, with batches twice as large,
  it committed 24,500.
- The figures made before the design gave etcd a p99 of 0.84 s or more at 2,000 tx/s. Once it had
  settled, we measured 0.18 to 0.25 s, which made a tenth of it a much harder target.
- We expected overload to cost only waiting. Wallets with long queues also re-cut their notes, and at
  64,000 offered that housekeeping was 16% of what committed.

## Runs that were lost to our own scripts

Three series looked like lost answers and were not. In one, the real prover went to the busiest
party, which needs 230 cores; `--cpu-prover-wallets` now picks quiet parties. In another, the relays
moved on to the next run early. In the third, drivers missed the common start, since hashing 50
million notes takes from 35 s to over 75 s, and then met a ledger that had been reset under them. Their
wallets stopped with "a validator and the feed disagree", which was right. Drivers now wait for
each other (`--meet-at`), and no run has been lost that way since.
