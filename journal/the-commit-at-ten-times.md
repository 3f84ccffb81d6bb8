# The commit's wait at ten times the peak

Only 250 ms of the target lie outside the proof, and an exporter may spend 125 of them waiting for its next start. In the first trial on 60 validators of 4 cores (28c44403, 9,900 transactions a second), wallets that had settled had a p99 of 1.25 to 1.30 s.

## Where the time went

These are the validators' own metrics over that whole run, with its cold start. They used 2.6 cores each, of which 0.6 went to the machines' tunnel.

| Stage | Mean, ms | Floor, ms | What it waits for |
| --- | --- | --- | --- |
| `queue` | 9 | 0 | The next batch, every 19 ms |
| `check` | 10 | 4 | A proof, and a round trip to the co-signer |
| `order` | 33 | 8 | The next entry, every 11 ms; 12 for a majority's syncs; 3.5 for the leader's replay, and then 3.5 for the origin's |
| Before any stage | About 3, with a p99 of 20 | 0 | The replay thread, to ask whether the transaction had committed |

**The largest item was in no stage.** Validators were publishing [a pace](published-pace.md) of 140 ms at the median, and up to 230. That is the least gap between a wallet's proofs, so a bank waited up to 140 ms where it would wait 50.
The verifiers used 0.68 of a core, but counted as 42% in use, since a record counted until its whole job was back on the loop.

## Each change

| Change | What it gains by itself | How we know |
| --- | --- | --- |
| Only unverified records count as use, and there is no pace below 35% | Up to 90 ms for a party with many cores | Arithmetic |
| A new transaction is looked up on the loop, if that needs no lock or disk | One wait for the replay thread | That stage's metric |
| An origin hears of the commit at once, and replays while the leader does | 3.5 ms, and a stall that both meet counts once | The same. It costs the leader about 2,000 more packets a second |
| A read rides on the acknowledgement of a sync | About as many packets | Arithmetic, from 210 Confirms a second on each validator |
| Proofs, sampling and coding have long time slices | A waking thread's wait beside one such thread: a p90 of 1,225 and 1,619 µs became 147 and 124 | A probe on one core, with slices of 20 ms. A commit wakes some 35 threads |
| Validators begin and drop segments of the log at different entries | Such a write takes 2.0 ms in place of 1.15, or 10 in place of 4 on a busy disk. A majority no longer waits for it | `log_bench --rate 14000` |
| [Warm memory](a-follower-at-ten-times.md) | In the first seven seconds replay had taken 0.3 to 0.4 of a core, and later 0.18 | The trial's CPU by second |
| Every voter hears at once that a seal has committed | Up to a broadcast's gap for each certificate | A test in virtual time |
| A sudden flood gets large batches in 0.15 s in place of 0.4. Validators that share a disk space their entries 8 ms apart | Not measured by themselves | |

We had assumed that a nice value lets votes go first. Since Linux 6.6 it sets only the share, and a running thread finishes its slice unless the waker's is shorter. `SCHED_IDLE` did as well in the probe, but any other busy program would then starve the proofs.

## The second trial

With those changes (0e09e396, 10,550 transactions a second), the published pace fell to about 50 ms at the median. After the first 30 s a commit took 56 ms on average, and `order` 32. So **the mean gained little**, at 7% more load and with more CPU time stolen.
Replay took 0.25 of a core in the first seconds, in place of 0.34.

The tail lay in two spells of about 2 s, at the cold start and at the failover, when wallets' early hedges raised the load to about 16,000. We first looked for a stage that no metric covered, since 2.5% of transactions took over 150 ms and only 0.2% of batches did.
But batches were then four times as large. At 72 ms apart, each is 4 MB on its origin's link, which by our reading made the queues that lengthened the gap further.
Those seconds also showed that a body costs about 150 µs, and not 300. So the gap now grows only to 27 ms with the rate, and to a third of the time in queues. By arithmetic that costs a fifth of a core at such a load.

## The pace's curve

`wallet_bench overload` gave these p99 waits for 100,000 requests a second, which is five times the target.

| Ceiling of the ledger | 22,000 | 18,000 | 12,000 | 8,000 |
| --- | --- | --- | --- | --- |
| One steeper line from 35% | 1.89 | 1.92 | 3.01 | 7.57 |
| **The old line, with its foot cut off from 35 to 50%** | 1.59 | 1.83 | 2.93 | 7.64 |
| The same, cut off from 45 to 58% | 2.04 | 2.06 | 2.96 | 7.35 |
| The old line from 20% | 1.51 | 1.70 | 2.67 | 7.18 |

So the new curve costs 6 to 10% there, which we accept for the gain at the target.

## Not built

| Idea | Why not |
| --- | --- |
| Smaller batches | A gap of 12 ms would save 3.5 ms, and by arithmetic cost a third of a core in packets, which every hop would then wait for |
| Spreading a body while it is checked | Its signatures would need a second packet to everyone |
| Broadcasting as soon as the last entry commits, in place of notices | It needs no more packets, but heartbeats break its rhythm, and we put its gain at 1.5 ms |
| Signing a seal once a small record is synced, and not the whole seal | The sync is 15 of a certificate's 33 ms, and only a request that needs change waits for it. A signer could then lack what it had signed |
| Pausing the sample while verifiers are behind | A flood would then hide a forgery |
