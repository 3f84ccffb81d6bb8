# A window of keys for each line

**The problem.** Two copies of a bank's wallet must not both book one line's loans from the same books, or two wires would each pay the same interest. Release 0.6 prevented that with a *serial*: each transaction that books takes the line's next request key, and is sent only after the one before it has committed. A scan row held five paybacks. So with commits of 260 ms a line could take under 20 paybacks a second, and at that rate their p99 was 131 s.

Three changes remove that limit. [A payback states its shares](stated-shares.md), so that most bookings commute. [Attachments](attachments.md) put more paybacks in a transaction. This file is about the third, which lets several transactions of one line be on their way at once.

## The design

A line has eight chains of keys. A run of the wallet *holds the pen* of a line while the last booking there is its own.

- A booking by a run that holds the pen takes the next key of one chain. So eight can be on their way, and commit in any order.
- Any other booking takes the next key of all eight, and later ones await its receipt. It fails if its wallet has missed a booking. Once it commits, all that other copies have on their way fail.
- The pen is never saved. A restart, a restore and an old image all begin without it.
- A booking that does not commute takes all eight too. Those are corrections, repricings, and paybacks that could not state their shares.
- A payback that pays a loan whose acceptance is still on its way awaits that receipt.
- Paybacks leave in the order in which they were split.

Stops, resumptions and terms take stamps and no window keys, so they never wait for paybacks.

| Option | Verdict |
| --- | --- |
| A fence around the party, so that only one copy may write. The study assumed one | Banks run two copies that both book, and a fence needs a way to take over from a dead holder |
| A window of consecutive numbers, where a newcomer takes the next eight | A booking that fails leaves a gap, and the holder can then be more than eight ahead of what a newcomer has read. With chains, "the next of each" is always well defined |
| A key for each loan | A wire's split depends on which loans are open, which no key of one loan guards. One wire could also need dozens of keys |
| **Eight chains and a pen** | Chosen. The whole window costs 8 of a transaction's 64 keys, and only in the first booking |

Eight chains with commits of 200 ms carry 40 transactions a second, which is more than 32 cores can prove.

## What it costs

A payback is split on top of those that are on their way. If one of those fails for good while a later one commits, the later one keeps its shares. It has then paid a newer loan while an older one is open. No share is wrong, since each pays only what was owed, and the next wire goes to the older loan.
A reversal does move such a payback, since it [says how far to turn back](bugs/BOOK-43-a-reversal-missed-a-payback-that-overtook.md).
A payback that was passed in this way is bound, as in [the log of outcomes](log-of-outcomes.md). If it no longer fits, it is withdrawn as `overtaken`.

Two limits remain. A copy of a running wallet's *memory*, such as a cloned virtual machine, holds the pen too, until it reads the other's first booking. And a validator's false receipt can release a booking early, as it could with the serial.

## What it gains

`bench/service/busy_line.py` plays these on real processes, with proofs of 1 s. The first two have both parties in Hong Kong, among 15 validators in five regions.

| Case | Release 0.6 | Target | At first, one run | Now, three runs |
| --- | --- | --- | --- | --- |
| 30 payments and 20 paybacks a second: paybacks' p99 | 131 s | 2 s | 2.61 s | 1.93, 1.66, 1.54 s |
| The same, in the run's second half | | | 1.53 s | 1.53, 1.53, 1.54 s |
| Its certified acceptances' p99 | | 1.8 s | 1.76 s | **1.92**, 1.52, 1.63 s |
| 200 of each a second, with a hosted borrower: paybacks' p99 | 17 s, at one site | 3.5 s | 2.72 s | 1.88, 1.65, 1.78 s |
| The same, in the second half | | | 1.55 s | 1.54, 1.54, 1.54 s |
| Its acceptances' p99 | | 3.5 s | 1.56 s | 1.58, 1.60, 1.58 s |
| A file of 4,000 wires to eight hosted borrowers, on 32 cores | 29.5 s | 8 s | 5.7 s | 5.7, 5.4, 5.6 s |
| A file of 20,000 acceptances | 52.6 s | 15 s | 13.5 s | 12.6, 12.7, 12.7 s |

The last column is commit 06ed6a9e on 32 quiet cores, with a fresh seed for each run. Every answer was right, and no proof was made twice. The column before it is from a busy machine, and the two did not alternate.

### Beside release 0.6

These are three runs of 9a4fe763, which alternated with three of release 0.6 on 32 quiet cores. Each had a fresh seed, and every answer was right. The two streams ran at the same time, both in Hong Kong.
Release 0.6 had shorter cases, since its backlog would have taken many minutes. That flatters it, so the two columns are not like for like.

| Case | Target | 0.7 | 0.6 | 0.6's case |
| --- | --- | --- | --- | --- |
| 30 payments and 20 paybacks a second, for 20 s: paybacks' p99 | 2 s | 1.57, 1.85, **2.24** s | 7.12, 6.24, 6.77 s | 5 s of it |
| The same, in the second half | | 1.53, 1.55, 1.53 s | | |
| Its certified acceptances' p99 | 1.8 s | 1.68, 1.54, **2.22** s | 7.31, 6.58, 6.59 s | |
| 200 of each a second: paybacks' p99 | 3.5 s | 1.71, 1.63, 2.13 s | 18.1, 13.8, 17.7 s | 1 s of it |
| Its acceptances' p99 | 3.5 s | 1.53, 1.55, 1.52 s | 9.9, 12.9, 16.0 s | |
| A file of 4,000 wires | 8 s | 5.66, 6.05, 5.61 s | 7.69, 7.69, 7.67 s | 800 wires |
| A file of 20,000 acceptances | 15 s | 12.96, 14.41, 12.61 s | 10.79, 10.79, 10.81 s | 4,000 acceptances |

**The first row missed its target in one run of three.** With about 400 paybacks, its p99 is the fifth slowest. The slow ones were in the first half, and no backlog grew. In that run the second stream's paybacks were slow early too. We did not trace it.

**The bound.** A payback needs its proof's second, and a round trip to a majority, which from Hong Kong reaches Frankfurt in 196 ms. So the floor is 1.2 s, and the median is 1.24 to 1.26 s. A payback also waits until its wallet has read all that a quorum had committed when it came. That takes two round trips and up to a seal's 250 ms, and mostly hides behind the proof. We did not split the last 0.3 s of the p99 into phases.

**The first two seconds used to decide the p99.** That workload's bank has all its cash in one note. The first payback split it, and those that came meanwhile waited for the change and then for their own proof. They are 6% of a run of 20 s. An idle wallet splits a large note, but on a random timer, and this bank has had its cash for only two seconds.
So a transaction of acceptances now splits the cash that it frees, if the bank has few notes of cash. It needs no notes itself, and has the outputs to spare, so that costs no transaction. `LargeLoan.ItsFirstPaybacksDoNotWaitForEachOthersChange` shows it on virtual time.

**Many open wires.** With thousands of wires in a file, the judge read each named loan from the store in each pass, and it now remembers them. A profile then showed most of the wallet's thread judging rows for a transaction that was already full, since no booking can pass one that lacked space. The planner now stops there. Neither change was timed by itself.

**After a recovery,** lost paybacks at first [came back one for each seal](bugs/BOOK-61-a-replay-waited-needlessly-for-paybacks.md). They now share transactions, of which one is on its way at a time.

## Checks

`window_model_test.cpp` came before the code. It has two copies that book at random, restart and are put back to old images, over a network that delays, reorders and loses. It checks that of any two committed bookings one knew of the other, and that a booking which must be alone was overtaken by none. It passes 300 seeds, and catches three planted flaws: a pen that survives a restart, a whole window that misses a chain, and a booking that awaits no receipt.

`loan_sim --servicing` gives validators uneven delays, so that real wallets commit out of turn. `BusyLine.PaybacksDoNotWaitForEachOthersCommits` has commits of 500 ms.

Two checks assumed the ledger's order, and had to change. The judge's model now lets one clerk's bookings commit out of order only where stated shares make them commute. The simulator's plain line reads the window's keys from the ledger, and books by its shares only a payback that was out of turn.

`loan_sim --servicing` played 11,800 fresh histories while this was built. At first it only counted a payback out of turn whose split differed from the model's, which a second reader rightly refused. About half of the histories ran with a check that insists. Six failed. Five were the check's own faults, and the sixth was [BOOK-41](bugs/BOOK-41-a-payback-was-split-again-after-later-ones.md).
After that fix, 10,000 more passed. A recovery at the end of each then showed [five more faults](bugs/EPOCH-49-bookings-out-of-turn-came-back-otherwise.md). The next sweep played 13,250, of which [five failed](bugs/BOOK-47-what-the-last-sweep-of-loans-left.md).

These came after those fixes, each on fresh seeds.

| Code | Sweep | Histories | Failed |
| --- | --- | --- | --- |
| f5f9767c | `loan_sim --servicing --recovery`, from seed 9000000 | 20,000 | 0 |
| The same | `loan_sim`, half of it on format 3, from 9300000 | 8,000 | 0 |
| The same | `recovery_sim`, half with `--servicing`, from 9100000 and 9200000 | 10,000 | 0 |
| 119b57b8 | `recovery_sim` likewise, from 9500000 and 9600000 | 10,000 | 0 |
| The same | `loan_sim --servicing --recovery`, from 9400000 | 20,000 | 1 |
| The same, with the model mended | `loan_sim --servicing --recovery`, from 9700000 | 20,000 | 0 |

The one failure, seed 9417084, was the model's. Two copies each had a run out of turn, with only a refusal between them, and it sorted both as one run by numbers that each copy keeps for itself. Any whole window now ends a run.
The first two sweeps of 20,000 had about 4,000 runs out of turn, and excused one because a booking had failed for good. Only eleven histories moved money for a waiver, so the stories cover that better than the sweeps do.
