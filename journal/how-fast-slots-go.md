# Slots hurry only for public reasons

## The problem

A light wallet had one slot every 0.75 s, whatever happened. With light exporters, `scripts/faults storm --seed 1 --seconds 60` gave no wrong answer, but four requests stayed open for 35 s after the faults had ended.
The record showed why. Those exporters were sent up to 2.4 rows a second, and about 1.3 over a minute, so their backlog never drained. A simulation with busy lenders stalled in the same way.

Waking had the same weakness. Each of a weekend's 54 chance hits, and each grant, cost 0.75 s.

## What could not be done

A wallet must not speed up because it has a backlog. A relay would match that moment with a bank's burst, and so learn who lends to whom.

| Option | Why not |
| --- | --- |
| Twice as many slots for everyone | It adds 0.035 Mbit/s to a line whose target is 0.2, and 40,000 calls a second among 30,000 wallets (arithmetic) |
| Two rows in a slot | A lender would see another row beside its own mail, and know whose that is |
| A setting for the rate | The default would still be wrong, and each rate would be a smaller crowd |
| Scan files for small seals, or a rate by the count of members | Every test has a small ledger, so none would have run at the rate that large ones have |

## What was done

| Change | What it gains by itself |
| --- | --- |
| Only a freeze, or an act about the member or a bank, holds proofs back. Before, every act between the two cursors did, and a large consortium admits members all day | A covered draw behind 20 rows and another exporter's suspension takes under 2 s, where it waited for all of them |
| A wallet owes a slot for every four seals, and hurries fourfold while it owes some | After an absence, 60 grants take under 15 s in place of 45 |
| It owes at least as many as the mean exporter would need if half of all rows were mail | The storm above. With only the first two changes it still had four late requests, of up to 47 s. With this one it had none, and its mail had ended 20 s after the faults, against 100 |
| It owes 48 at each start, when it may lack 16 transactions of its own | Sixteen rows take under 6 s in place of 12. The simulator found this: a group's new leader, beside a second copy and with a relay lost, took 22 s to be ready |

The third rule changes nothing at the targets' sizes: 30,000 exporters at 14,000 transactions a second owe 0.23 slots a second. It begins to count above 2.7 transactions a second for each exporter.
Without it, such a ledger would drown the average light wallet and leave no slots for decoys.

The debt is counted in seals and not in time, so an outage of the whole ledger is followed by no rush. A wallet also hurries only while its last slot was answered.

## Wrong guesses

- We first took the acts for the cause of the storm's failure, since that run had seven.
- At first only an answered slot paid the debt, so that lost calls would be made up too. An attack's test then failed: a relay that dropped calls made the wallet hurry, and so could move its slots.

## After an outage

At 15ca1336, `pledger_sim --light --validators 3 --seeds 4719140` left four requests open 30 s after an outage. The wallet's first answer took 12.9 s, though it had only two rows to fetch. A log of its slots showed why:

1. Every validator had failed through two operators' relays, so all were avoided. The first to answer again was then the only sound one, and got every slot for two minutes. So it also saw all of that wallet's fetches.
2. One validator's word does not tell where the served rows begin. So the wallet drew a decoy from before them.
3. A decoy is tried 16 times, and later hits wait for its batch.

A wallet now avoids validators only while a majority is left. In the new test, one validator had 79 slots of 79 without that.

We first took the pace for the cause, and tried two kinds of slack. The last two columns are from seeds 4719001 to 4720000 on a later commit, with the limit of 30 s lowered to 10 for this measurement alone.

| Change | That seed's first and last answer, s | Seeds over 10 s | Slots |
| --- | --- | --- | --- |
| None | 12.9, over 30 | 22 | 33,068 |
| Every row counts as mail | 9.4, 28.9 | 8 | 42,111 |
| [Four slots for each row of mail beyond the steady pace](how-fast-slots-go-slack.patch) | 7.2, over 30 | 8 | 45,962 |
| **Avoid only a minority**, applied from the outage's end so that the faults are the same | 1.0, 10.5 | 21 | 33,011 |

The first slack would have hidden the fault, and made wallets hurry in three tests of attacks. The second passes those, shortens waits on small busy ledgers, and costs nothing at the targets' sizes (arithmetic).
We left it out because no promise needs it, and its effect on privacy has had no review.

## Far above the mean

We were wrong that no promise needs slack. In [storm 604494](promise-check-for-0.5.md#mail-that-no-validator-serves), one of about 110 exporters was sent up to 2.4 rows a second, and its requests took up to 47 s.
The mean exporter's mail was under one row a second, so its slots never hurried. `BusyLightWallet` has that story, with three rows a second for a minute, on ledgers of 32 and 200 transactions a second.

| Design | Longest wait at three rows a second | What it costs |
| --- | --- | --- |
| Slots for the mean exporter | 35 s, with later requests still open | |
| [Hurry once a backlog has held a clerk up for 3 s](how-fast-slots-go-backlog.patch), in coarse steps of up to 85 slots a second | Under 20 s in its own test, even at 40 rows a second | A relay sees the moment, and roughly the backlog's size. It can match those with a bank's burst |
| **Slots for 32 times the mean, as far as the line has room** | 2.0 s | Up to 16 slots in the whole consortium for each row, and up to 0.1 Mbit/s on a quiet ledger's lines (arithmetic) |

The second design alone serves any flood. We left it out because one operator would learn who deals with whom, which light wallets must never allow. Its patch applies to a4ab5e89.

The third uses only what every reader knows. If the k-th busiest exporter's share is 1/k, then 32 times the mean covers all of 180 exporters, and all but the busiest 11 of 3,000.
The added slots take only the bytes that the hints leave of the peak's line, so there are none from 1,500 transactions a second on. With 30,000 exporters there are none at any rate.

That storm depends on timing. Having failed twice, it kept every promise in one more run without the change, and in one with it. So the unit test is the evidence.

## What remains

A pace that mail cannot move has a limit that mail can pass. That is five rows a second on a small and quiet ledger, if those are at most a quarter of its rows, and 1.3 at the peak.
An exporter beyond it falls behind, and the page then names the bank. Such a member needs the full feed or a host.
