# Notes for a rush, and streams of other shapes

## The problem

In the case `world`, the phase `core` had a p99 of 230 to 700 ms, where the targets leave 165 to 230 ms for everything. Four programs in Hong Kong had p99s of 1.47 and 1.70 s on real processes, against a target of 1.5. And a tester's streams of other shapes had queues that grew.

## The bound for `core`

A party with `c` cores starts at most `c` proofs a second, and a request can join only one that has not begun. If requests come much more often than that, a request waits over `w` whenever it comes more than `w` before the next start. However the starts are spaced, that is at least `1 - c × w` of the time. Even spacing reaches this.
Parties with eight cores and over eight requests a second send about 45% of a peak. So at least `0.45 × (1 - 8w)` of all requests wait over `w`, and **the p99 is at least 122 ms.** Only more cores lower it.

The wallet is at that bound once a peak is two seconds old. The model has 124 ms over a peak of 60 s, and the full-size run of 99b7d66f had 125 ms wherever its machines had CPU to spare. All the excess in `world` was in the first two seconds of each peak, and that case's peaks last only 5 or 6 s.

## The first two seconds

From Hong Kong a note takes 1.7 s to come back as change, which is 14 starts. A wallet had eight notes of each side. A trace showed that its first request, which went alone, merged three of each, since a quiet wallet wants only six. The rush then ran out of notes after a second.

These are p99s from `planning_bench`, on virtual time. The four programs were played for 20 s with eight seeds.

| Design | `core` in `world`, with peaks of 5 s | Four programs, least to most | Verdict |
| --- | --- | --- | --- |
| Before | 264 ms | 1.49 to 1.94 s | |
| Only [spacing starts by the notes that are left](notes-for-a-rush-spacing.patch) | 240 | 1.42 to 1.91 | Little gain alone |
| **Only leaving a note for each core, and two more** | **171** | **1.38 to 1.70** | Chosen |
| Both | 172 | 1.38 to 1.53 | A relay could tell by the gaps that a wallet's rows depend on each other, and `RelayView.RowsThatDepend…` failed |
| Every party starts with 64 notes | 146 | Not run | Only a bound. A request for the whole limit would take three turnarounds |

The chosen design made no more transactions. At first it applied to every wallet, and clerks who race for a whole limit then needed a third round. It now applies only where the free notes cover 32 such transactions.
A wallet that has been idle for a minute still merges down to six notes, so that its whole balance takes one turnaround. Its next rush pays for that in its first two seconds.

## Streams of other shapes

These are one clerk's streams for 25 s, with commits of 215 ms and seals that take 330 ms to arrive, on virtual time. The tester saw the same shapes of result on real processes.

| Stream | p99 before | After | Why |
| --- | --- | --- | --- |
| Five invoices a second, each a draw and then a payment to one of three banks | 30 s, growing | **1.6** | See below. Over 120 s it has 1.8 |
| 50 a second, which draw and repay nine tenths of the limit in turn | 11, growing | The same | [The bound](log-of-outcomes.md#weaving) is one transaction for each turnaround, or 39 a second |
| 100 a second of up to a third of the limit, a sixth refused | 35, growing | The same | A transaction's net and its largest request each take about a third of the limit. So seldom can two be under way, and we estimate the bound at 60 a second. The wallet gets 39 |
| 100 small ones a second at a full limit | 4.1 | The same | Each refusal that rests on a draw waits for that draw's seal, which is 0.67 s. It does not grow |

**Draws and their payments.** A transaction has one counterparty. It took the next invoice's draw too, since that fitted, and the payment then waited a turnaround for that cash. Leaving the draw to go with its payment gave 5.1 s by itself.
Those transactions still went one for each commit, since each spends cash. One that pays only with what it draws leaves the cash as it finds it, so it now waits for no other. Such a stream is still bound by a proof for each change of bank, which is 12 invoices a second on eight cores. A draw-and-pay has no such bound, since those gather by bank.

**Five minutes.** In the model, no stream of the targets falls behind. Minute by minute, the four programs' p99 was 1.34 s, the dependent stream's 1.79 to 1.82, and that of 450 requests a second 1.26 to 1.35. Real processes have run those for 40 s at most.

## A refusal that never had its transaction

On a busy machine a bank's payback waited 66 s to be refused, while about 100 later requests ended. A request that is to commit gets its turn when it is first judged, and a refusal only when it goes. So each transaction went to a later request's counterparty. A refusal that is older than all the admitted requests now chooses the counterparty. The test is `Rush.LetsARefusalHaveItsCounterpartysTransaction`.

## What failed

| Attempt | Result |
| --- | --- |
| [Keeping a chain of dependent transactions as long as the number that leave during one proof](notes-for-a-rush-chain.patch), so that they fill up | The dependent stream went from 2.18 to 2.24 s, six clerks at a limit from 3.3 to 2.8, and a limit with grants from 6.1 to 9.0. Notes make those transactions thin, and not their spacing |
| Treating every refusal as a second try once a grant has dropped a proof | The longest waits of `FullLimit.NoRequestWaitsLong…` were 4.7 to 10.2 s, against 5.1 to 10.5 |
| Keeping newer requests out of the transactions ahead of a second try, so that no grant can drop it again | 4.3 to 9.7 s in 24 seeds, against 4.1 to 9.6. With all second tries counted, 5.7 to 11.3 |
| Starting no thin transaction of repayments while draws wait for notes | 4.8 to 10.2 s |

So that test's first eight rounds now pass, but only by 0.4 s, and no change of ours explains that. A trace shows two causes. Each grant drops a proof and the seven behind it, and second tries are dropped again if they hold a request that no Confirm has covered yet. And a full limit has few notes of room, so many transactions are thin. It is the mild end of [ANSWER-12](bugs/ANSWER-12-clerks-starved-at-a-full-limit.md).
