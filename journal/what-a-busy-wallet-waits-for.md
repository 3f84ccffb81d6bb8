# What a busy wallet waits for

## The problem

After [the log of outcomes](log-of-outcomes.md), proved transactions across regions still [waited 0.5 to 1.0 s at the p99](where-the-time-goes.md#after-transactions-stopped-waiting-for-each-other) before they were sent. The whole budget above the floor is 165 to 230 ms.
A program with 6% refusals fell behind for ever, a wallet's first rush lacked notes, and busy parties near their limits had a p99 of 2.3 s at one site.

## What each wait was

**A Confirm.** A transaction that passed an earlier one of its clerk needed books as of a confirmed position. The wallet asked for that 450 ms into the proof, and up to 500 ms later if it had just asked. The call and the seal then took another 600 to 900 ms at a distance. Lanes and saves played no part.

**A refusal's escrow.** A refused draw held its whole amount in escrow until its receipt, in case it was judged again. So every later transaction waited for it, and a stream with refusals sent one for each commit.

**A grant that lifted one refusal.** That dropped its proof, and the eight behind it. In one minute of the busiest party near its limit this happened four times, and made 11% of its requests a second late. Without grants the same traffic had a p99 of 1.51 s.

**Notes.** A wallet kept notes for its cores only once it had been busy.

## The changes

| Change | Why it is safe, and what it costs |
| --- | --- |
| **Passing needs no Confirm,** if what is passed has left, and either side has only draws, repayments and grants | Such a request does the same in either order, and it is bound. Beside a known copy the Confirm stays. A freeze or an unknown copy that the feed has not shown a second after the entry can now end a request as `overtaken`, where it was refused |
| **A far wallet asks sooner.** Its silence shrinks to 250 ms as its verdicts take longer, and calls may be 250 ms apart and overlap | The time depends only on the link, so it shows no refusal. A young proof can be replaced for 250 ms in place of 450, and a busy far wallet sends up to twice the Confirms |
| **A refusal is kept once it has left,** if it holds whatever the open requests before it come to | It was true of the ledger, so it can be given again. It is saved before anything passes it, which takes one more sync |
| **A quiet wallet starts after 20 ms,** in place of its even gap | It is quiet while its recent requests could not fill its cores. A proof that starts early and must wait is held for a whole gap, so that a relay cannot see it leave with another's verdict |
| **A wallet with more than 12 cores cuts an eighth of its balance into pieces,** at its start and on the timer for merges | A request for more than seven eighths takes two turnarounds. The transaction shows a relay that the wallet had few notes. Balances that would give pieces under 5,000.00 are left whole |
| **A busy wallet's rare refusals go apart,** in a transaction that nothing else waits for | It takes a core, and the refusal waits two more starts. That costs the case `limit` 0.06 s |
| **At most 40 dependent transactions are proved ahead** | With commits of 400 ms the last is still sent while its root lasts |

## What each gains by itself

These are p99 waits in seconds from `planning_bench`, on virtual time, in one run each of seed 11, which the changes were tuned on. Every answer was right. Wallets idle for 5 s first.
"Far" has commits of 215 ms and seals that take 330 ms to arrive. The other three have 20 ms for both.

| | `world`, far | Four programs, far | 450 a second, far | The same with 6% refused | Dependent stream, far | `one-wallet` | `near-limit` | `limit` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None | 1.53 | 1.49 | 1.59 | 32 | 2.12 | 1.32 | 2.26 | 1.47 |
| Only passing without a Confirm | 1.49 | 1.40 | 1.47 | | 2.12 | 1.32 | 2.26 | 1.47 |
| Only asking sooner | 1.43 | 1.42 | 1.38 | | 1.86 | 1.32 | 2.26 | 1.47 |
| Only keeping refusals | 1.53 | 1.49 | 1.59 | 1.65 | 2.12 | 1.32 | 2.26 | 1.47 |
| Only quiet starts | 1.54 | 1.50 | 1.59 | | 2.15 | 1.32 | 2.26 | 1.48 |
| Only pieces | 1.53 | 1.49 | 1.58 | | 2.12 | 1.06 | 2.26 | 1.46 |
| Only refusals apart | 1.53 | 1.49 | 1.59 | | 2.12 | 1.32 | 1.71 | 1.55 |
| **All** | **1.41** | **1.36** | **1.37** | **1.43** | **1.82** | **1.06** | **1.63** | **1.53** |
| The target | 1.38 | 1.5 | 1.5 | | 2.5 | 1.2 | 1.7 | |

The 32 s is from the program as it was before, without the idle time. With all changes the dependent stream has 1.50 at one site, and a far file of 10,000 draws ends in 7.4 s.
Quiet starts gain nothing at the p99, which belongs to parties that need all their cores. They take 5 to 9 ms from the median, and the gap from the tail of the parties that send under two requests a second.

## On real processes

These had 15 validators in five regions, the leader in Frankfurt, the exporter in Hong Kong and the `delay` prover. Each is one run on a busy machine, with under 0.1% of packets over 5 ms late, and every answer was right. No older program ran beside them.

| Case | Median | p99 | Longest | `turn`'s p99 |
| --- | --- | --- | --- | --- |
| `far-refusals`, 20 s | 1.25 | 1.33 | 1.36 | 0.04 |
| `far-rollover`, 20 s | 1.44 | 1.91 | 2.06 | 0.49 |
| `far-program`, 40 s, with Frankfurt lost from 8 to 36 s | 1.29 | 2.03 | 2.31 | 0.36 |

In the last, the p99 was 1.30 to 1.35 s before the loss, and under 1.34 s again from two seconds after it.
`world` ran on a quiet machine with only the first four changes, and before the commit was shortened. A timeout cut four of its six runs. In the two that gave figures, commits stalled for up to a second in every region, so they say nothing of these changes.

### The rest of the targets

These ran on 32 cores that did nothing else, with fresh seeds, just before [a wallet left a note for each core](notes-for-a-rush.md). They are all the runs, no older program alternated with them, and every answer was right. `one-wallet` and the light cases ran for 30 s, and the others for 20.

| Case | Median | p99 | Target | Seconds that the cores waited for their host |
| --- | --- | --- | --- | --- |
| `far-programs`, twice | 1.27, 1.28 | 1.47, **1.70** | 1.5 | 0 |
| `far-file`, twice, until its last row | | 6.9, 6.9 | 9 | 0 |
| `rollover` | 1.13 | 1.51 | 1.6 | 85, with the next |
| `near-limit` | 1.13 | **1.88** | 1.7 | |
| `one-wallet` | 1.08 | **1.22** | 1.2 | 17 |
| `light` | 1.07 | **1.28** | Within 3% of the next | 125 |
| `light-full` | 1.02 | 1.15 | | 13 |

The machine was slow for `near-limit` and `light`. Their commits had p99s of 219 and 151 ms, against 50 for `light-full`, so neither miss is settled.

## The bounds

**The gap of 125 ms is physical** for a party with eight cores and more than eight requests a second. Its proofs take a second each, and a request can join only one that has not begun. Even spacing is then the best, and a request waits for 124 ms at the p99.
About 38% of a peak's requests are such parties', so the p99 of all is at least the floor plus 120 ms. Only more cores lower it. A prover that used several cores for one proof would too, but the mock proof is defined to take a second.

In `world` the model's bound is therefore 1.36 s, which it reaches if every party starts with 64 notes. The other 0.05 s is the first two seconds of each peak, in which parties with eight cores have 12 notes and need 16. That share falls as peaks get longer, and the case's last only 12 s.

**A dependent stream** has [the bound of the log of outcomes](log-of-outcomes.md#weaving): 64 requests for each commit, which is 300 a second from Hong Kong. At 100 a second its transactions start every 125 ms and can leave only every 215, so they queue until two are held back, and the next then fills up.

## What failed

| Attempt | What showed it |
| --- | --- |
| Binding a refusal when a later request was taken up, as a success is, and ending it as `overtaken` if it no longer held | A mere stale root then changed an outcome, and `ClerksOrder.FreezesFailures…` failed. The refusal must be saved after its Confirm, and then it can simply be kept |
| One saved state for "kept" and "passed" | Another copy's request made a refusal `overtaken` that nothing had passed (seed 2972 of `--refusals`) |
| Calling a refusal firm if it was true without what its own transaction takes | A repayment was kept refused for lack of a draw that a freeze refused beside it, and a thaw then let the draw commit. Other rounds of `ClerksOrder.FreezesFailures…` showed it (seed 20318), which we had not played before it was merged |
| Judging that once, at the proof's start, and only by its own transaction | Such draws in two transactions added up (seed 330663), and a refusal's reason rested on a draw that was overtaken (seed 20454). It must now hold whatever all of those come to, and is tested again as it leaves |
| [Leaving out a refusal for a turnaround](what-a-busy-wallet-waits-for-deferring.patch) if grants like the latest would lift it | `near-limit` went only from 2.27 to 2.20. The grants that lift one are the rare large ones |
| Refusals apart only while grants have been coming | 1.70 to 1.80, since a party with a grant every few seconds is caught by the first |
| Refusals apart always | 1.62, but `limit` rose to 1.55 and a full limit's longest wait to 13 s |
| A Confirm at the start of each proof, which was not built | A relay would see which proofs were replaced |
| [The looser rule for refusals](refusals-beside-grants.md#what-is-left), which was not taken | It would end ANSWER-12 too, but weakens a promise |

We first blamed notes for the tail near a limit, and then the seals that a refusal waits for. Seals every 50 ms and 32 cores each changed nothing, and a run without grants gave it away.

## How it was checked

Each change but the two of the pacer has a test in `plan/` that fails when only that change is switched off. `judge_sim --refusals` writes histories in which transactions pass refusals, and a planted fault that judges a kept refusal afresh fails 2 of its first 500.

`judge_sim` played 64,500 histories of ten kinds from seed 20000001, before the last two repairs in the table above. These failed:

| Seeds | What it was |
| --- | --- |
| 20053331, of `--refusals` | It passes since those repairs |
| 20042926 and 20048273 | [ANSWER-54](bugs/ANSWER-54-a-passed-refusal-rested-on-overtaken-rows.md), since fixed, and a needless withdrawal |
| 20037794, with tiny limits | An acceptance passed a stop whose upload had yet to enter that row, as [ANSWER-48](bugs/ANSWER-48-a-stop-waits-behind-a-parked-acceptance.md) describes |
| 24 of 3,000 with `--overtakes --format-3`, which had not been played together before | In format 3 only the store knows that a withdrawal was `overtaken`, and the model wants to see that said. The five that we looked at had an image put back, which forgets it |

With all these changes switched off, `ClerksOrder.FreezesFailures…` failed for seed 180391, one of 24,000. Later sweeps of it found two needless withdrawals, which may be of that kind. A bound request was judged behind a parked one that would have covered it (seed 1301398), and a refusal was tested for being fed by the very transaction that ended it (round 110). Both now have a guard. At 99b7d66f that seed passes, but two of 60,000 others fail: 1051240, and one of round 110.

## What is left

- `FullLimit.NoRequestWaitsLong…` is [close to its 10 s](notes-for-a-rush.md#what-failed) in some rounds.
- Pieces arrive a turnaround after a wallet's start, so a rush that begins sooner still lacks notes.
- The write path is not yet one state machine. The outbox, the judge and the planner now share one list of seven stages (`wallet/stage.h`), and the planner keeps none of its own. But the outbox and the judge still have a table each, and the planner's rehearsal copies the outbox's pacing.
