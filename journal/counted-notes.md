# Keeping a party's clerks from waiting on each other

This is the planner of the first release, which assumed unlimited provers.
[Full transactions at a steady pace](note-choice.md) replaced it, and says why.

## The problem

Once the ledger commits in tens of milliseconds, a clerk waits for one proof, or for several in a
row. A piece that a transaction spends comes back as change after a *round*: 1 s of proving, a
commit, and up to a seal's wait. So a wait is about 1.0, 2.3, 3.5 or 4.8 s, and the work is to save
rounds.

All figures here are from `planning_bench`: the wallet's own planner on virtual time, with unlimited
provers, a 20 ms commit, a seal every 255 ms and 20 ms of feed. That model just misses the fourth
seal after each proof, so a round costs 1.275 s. Its refusals wait for the draws that beat them (they
did not for the figures under "the first version"), and every answer is checked.
Figures on real processes are in [those of release 0.1](figures-of-release-0.1.md).

## Plain, counted and shared notes

3,040 parties, 2,000 requests a second for 60 s, log-normal amounts (sigma 1.5), with files, races
and whole balances among them. Each cell is the p99 in seconds with roomy (10 times the need) and
tight (1.2 times) limits, the worst of seeds 7301 to 7303, which nothing was tuned on. The first four
columns are the planner of 34c2a14, with `--pieces 1` and `--no-sharing`; it was tuned only with both
on. The last is the planner before the changes below (b8b6ff8).

| | Plain | Counted | Shared | **Both** | Both, before |
| --- | --- | --- | --- | --- | --- |
| Steady draws and repayments | 1.02; 1.02 | 1.02; 1.02 | 1.04; 1.04 | **1.04; 1.04** | 1.04; 1.04 |
| Steady grants | 1.02; 1.02 | 1.02; 1.02 | 1.04; 1.04 | **1.04; 1.04** | 1.02; 1.26 |
| The same in a run of 15 s | | | | **1.04; 1.04** | 1.22; 1.79 |
| 2,000 rows at once | 13.8; 13.8 | 3.57; 3.57 | 8.73; 9.94 | **2.29; 2.29** | 2.29; 2.29 |
| A bank's 2,000 grants | 15.1; 13.8 | 2.30; 2.30 | 15.1; 13.8 | **2.30; 2.30** | 2.30; 2.30 |
| 50 clerks race for a limit | 11.0 | 5.16 | 4.79 | **2.62** | 3.85 |
| 50 clerks fill it to the cent | 13.6 | 4.67 | 2.40 | **2.40** | 3.53 |
| 500 small requests in 5 s | 5.55; 24.5 | 1.59; 3.42 | 1.04; 13.1 | **1.04; 1.44** | 1.10; 1.89 |
| Then the whole balance | 4.63; 3.77 | 3.77; 3.77 | 3.77; 7.61 | **3.77; 3.77** | 4.88; 4.84 |
| Proofs a request | 1.02; 1.02 | 1.03; 1.03 | 0.85; 0.85 | **0.85; 0.85** | 0.85; 0.85 |

Counted notes carry bursts, and nothing else helps a bank, whose grants cannot share. Sharing pays for
the housekeeping, and is all that helps when provers are few: eight of them take 26 s over 1,000
draws, against 126 s with a proof for each. Planning is cheap: one party's 150,000 requests, at 2,500
a second and unshared, take 2 s of CPU, with reading the file, the model and the check. Plain notes were
compared only in this model, since a real wallet has no option for them.

## Planning ahead, or binding late

The starting policy gave each request its pieces on entry, future outputs included. That was reasoned
about and not built. A failure there cancels a tree of plans, and a file claims every piece before a
colleague arrives. Here pieces are bound when a proof can start. A blocked request only holds pieces,
and all holds are dropped and made again when something is sealed. A failure frees its inputs and
that is all, and the planner sees a whole burst when it cuts notes for it.

The price is that requests run out of order, which can deadlock: with 100 of room, "draw 100, repay
100, draw 50" is covered, but not if the last goes first. So a request that counts on another's
yield is deferred, and later ones may use only what it does not need.

## What the first version got wrong

The first planner (4e7fc8c) met the steady rows at once and missed these. Figures are from seed 1,
which the changes were tuned on.

| Case | First | Cause | Change | Then |
| --- | --- | --- | --- | --- |
| Filling a limit | 7.3 s | Best fit leaves a little change in every transaction, and the last requests collect it over many rounds | Lay pieces and requests end to end, and cut change to the exact amounts of those that straddle (334cbd2) | 3.6 s |
| The same, 5 to 1,000 clerks over 0.1 s | 4.8 s | The opening dust, and a large note that the first clerk left whole | When a side will be drained in 5 s, merge dust and cut evenly (7819b9f) | 3.6 s |
| A bank's grants, tight | 6.1 s | Large rows chased a close fit with small pieces, and the small rows found only large ones | Judge the fit against the whole amount, allow more waste when pieces are scarce, and cut four pieces a grant (6b145f8) | 2.3 s |
| The whole balance, tight | 5.9 s, with sigma 1.5 | A sudden rush chipped off hundreds of pieces too small to serve anything | Chips are at least six usual amounts | 4.9 s |

Wrong guesses:

- That more pieces would fix the bank. From 1.5 to 6 a grant, tight limits still took three rounds
  or more. What mattered was the size of the pieces cut from the one largest note.
- That exact fitting always makes progress. It could recut the same pieces for ever, which a sweep of
  workloads found after it had landed. A fit that serves and books nothing is now dropped, and a
  property test fills limits bit by bit.
- That a request which five sealed pieces cover would always be packed. A property test and the
  simulator both found requests that waited for ever. The last step now serves such a request itself.
- That every side should be kept in many pieces. The demo showed an exporter waiting three rounds to
  pay out what it had just drawn, since the new cash had been cut into 64. A side that nobody is
  spending is now left whole. The same look found that payments from drawn cash, and repayments from
  paid-in cash, did not fan out at all.
- That a flood from one clerk is always a file. At 2,300 requests a second on real machines, any stall
  made one, and at a file's pace the wallet never caught up. A party that is already streaming now has
  no such files. On virtual time, with a 200 ms commit and a stall twice a second, a whole wallet
  takes 3,000 unshared requests a second, and is level 4 s after a cold start.
- That merging promptly after hundreds of grants would save the whole-balance draw a round. It did
  after a few quiet seconds, but not 2.5 s after the last grant, until it merged further (see below).

## Races in two rounds (90bc151)

Sixty machines showed 3.75 s for races, against 3.5. Three rounds cannot meet that at every phase of the
seals, so the aim became two. Traces showed two causes. Requests that came over 0.1 s were planned in
waves of 20 ms, and the first waves cut the large pieces for a rate instead of for the amounts. And the
exact fit was one chain, which could not use change that was already on its way.

| Option | Result |
| --- | --- |
| Send refusals on receipts, without the seal | Reasoned only. It saves 0.3 s, and is the mistake in [exactly once](exactly-once.md): receipts can miss a grant |
| Prove the second round on unsealed notes | Reasoned only. Without a path in the tree it must name its parent, which links the two |
| Call back the proofs of the first few requests | Reasoned only. A real prover's second is lost, and it proved needless |
| **Wait until a rush pauses, and book both rounds** | Built |

Any piece of change now opens a booking, and the next transaction cuts the cent that the booking lacks.
One greedy order failed for equal amounts and for short races, mostly because the last booking had to
take all 44 pieces of opening dust. Rather than find the right order, the planner tries up to 100, which
differ in what is merged first and which piece is cut, and takes the first that books everything.

| Limit filled; raced for, at twice its size. Seeds 7321 and 7324 | p99 before | After |
| --- | --- | --- |
| 50 log-normal, similar, round or equal amounts, at once or over 0.1 s (the worst) | 3.58; 3.86 | 2.42; 2.64 |
| 50 with sigma 2.2, over 0.1 s | 3.55; 3.81 | 2.40; **3.81** |
| 8 at once | 3.57; 3.83 | 2.33; 2.60 |
| 8 over 0.1 s | 3.56; 3.80 | 2.48; **3.66** |
| 50 over 0.5 s | 4.30; 4.56 | 3.31; 3.38 |
| 50 over 2 s | 3.71; 4.12 | 3.44; **3.77** |
| 120 at once | 3.57; 3.84 | 2.33; 2.61 |
| 120 over 0.5 s | 3.50; 4.72 | **3.98; 3.76** |
| 500 at once | 3.58; 3.84 | **3.58; 3.84** |
| 500 over 2 s | 3.41; 4.01 | 3.12; **5.42** |
| 3 over 2 s | 4.72; 3.44 | **4.67**; 3.44 |

The price: a few clerks who together look like a rush wait up to 0.1 s longer (1.16 s for six over
50 ms), and a test's bound was raised for it. A party that is steadily busy never looks like one.

Wrong guesses:

- That 120 ms of gathering was enough. A rush of 0.5 s then got several layouts, each out of step with
  the last, and bookings that wasted change: 6.1 s to fill a limit with 120 requests, against 3.5 before.
  Bookings may now waste only what the limit has to spare, and a rush may last 0.7 s.
- That a layout which books something makes progress. With one request for most of the limit, it fanned
  out the very change that this request needed, for up to 16 rounds. The property test found it once in
  6,000 cases, after it had landed (fixed in 8c5d774).

## Banks with tight limits (90bc151)

I expected large grants to find too little at hand. Traces showed small ones waiting: the closest fit
used three to five small pieces for each grant until none were left, and then four grants in 0.3 s each
took one of the four large pieces. Nearly the whole balance was busy for a round.

| Share of single grants over 1.15 s, in 15 s with tight limits. Seed 1, which was tuned on | With bursts among them | Without |
| --- | --- | --- |
| Before | 5.5% | 5.4% |
| Break a large piece early; prefer one average piece to several small ones; remember amounts by count, not time | 0.62% | 1.8% |
| Also leave its rest in up to three parts, and cap chips at a sixteenth of the side | 0.32% | 0.60% |
| The same on seed 7323 (before: 5.8% and 5.7%) | 0.38% | 0.55% |

The constants come from three passes of changing one at a time. Most hardly matter. Two changes did
harm: breaking a piece on a side's very first request (12% of racers then took three rounds), and the cap
on chips for quiet sides (late draws rose from 0.5% to 1.4%). Sweeping crumbs in spare positions, and
guessing less readily that a side is draining, cut housekeeping in those runs by a third.

## The whole balance (90bc151)

Merging down to 180 pieces left no room for those still coming, so the draw took four rounds. A side is
now merged from 120 down to 64, half a second after a burst is clearly over: 3.8 s instead of 4.9. The
price is that a second file a minute after the first takes two rounds for most rows, where the first
one's leftovers used to serve it in one (p99 2.3 s).

## Fifty million notes in the wallets

Each party has 16,400 notes, cut as in [owned history](owned-history.md). A request takes one round only
if five pieces cover it, and the five largest of a side are about 4.5% of it. Limits are ten times the
run's need, so in a short run a quiet party's one or two requests are each 5 to 10% of a side.

| 2,000 requests/s, roomy. Seeds 7311 and 7312 | Draws and repayments over 1.15 s | p99 | Proofs a request |
| --- | --- | --- | --- |
| 60 s, sigma 1.5 | 2.2% | **2.19** | 0.96 |
| The same, after the wallets were idle for 1 minute | 1.3% | **2.10** | 1.01, with that minute |
| The same, after 5 minutes | 0.01% | 1.04 | 1.27, with those minutes |
| 180 s, sigma 1.5 | 0.18% | 1.04 | 0.93 |
| 60 s, sigma 2.5 | 0.04% | 1.04 | 0.92 |
| 60 s, equal notes | 14.7% | **4.82**; at most 10.9 | 4.91 |

So the target is missed in a cold minute with sigma 1.5, and by far with equal notes, where merging on
demand would also put about 10,000 tx/s on the ledger. On 40 real wallets, 40 of 390 requests were late,
and the model said 38.

| Option, on seed 5 | Late | Proofs a request |
| --- | --- | --- |
| The earlier pace: six merges of the smallest notes every 20 s | not run | 900 merges a second among 3,040 wallets, by arithmetic |
| One merge every 21 s, of the largest notes but four | 3.05% | 0.97 |
| **And the same in each request's spare positions** | 2.16% | 0.95 |
| And 4, 6, 8 or 12 merges at a wallet's first request (built, and not committed) | 1.37, 1.17, 1.10, 1.08% | 0.99, 1.04, 1.08, 1.18 |

The last levels off above 1%: parties' very first requests alone are 0.7% of the traffic and late, and
no planner can help those. Only merging before the traffic does, and to finish that in seconds is a
flood from 3,040 idle wallets.

Real wallets found what the model's average had hidden. A few quick requests looked like a draining
side, and that guess merged every small note of a hoard: 21,457 proofs for 390 requests. It is no longer
made for hoards.

## On real processes

One run each, with the `delay` prover, on a machine with a load average of 50 to 75 on 32 cores. Every
answer was right.

| Case | p99, s |
| --- | --- |
| 2,000 requests/s for 15 s with 40 races and 10 whole balances, on five validators; roomy, then tight | Races 2.76, 2.96; fills 2.56, 2.79; whole balances 3.92, 4.11; 0.82 proofs a request |
| Everyone else in those runs, where the commit p99 was 154 and 254 ms | 1.25, 1.43 |
| Only grants, 80 a second for 15 s, tight, on three validators | 1.04, against 1.78 before. 1.09 proofs a request, against 1.23 |
| A bank's 2,000 grants beside 200 requests/s, with at least 32 of them awaiting a verdict | 2.91, 2.74 |
| The same with at least 96 | 2.71, 2.83 |

A file's second round ends at 2.3 s at the latest, and the rest is the ledger taking 2,000 transactions.
Raising the floor gained nothing here, and 128 had cost everyone else before (9dee386), so it stays at 32.

## What is left

- The bold figures above.
- Tight limits shrink with the run. Over 5 s, 3.5% of draws and repayments take more than 1.15 s (4.5%
  before), and over 10 s, 1.0% (1.3%): the means of six seeds.
- A seal every 265 ms should let a round fit in four seals instead of five. Tried on three real validators
  and a busy machine, it gained nothing, though commits there were slow enough to hide a gain. It stays at 250 ms.
- Twenty draws at once from a limit that was granted as one note have a p99 of 3.5 s (4.6 before), and ten
  over 5 s one of 2.2 s. Splitting a note as it arrives would show who received it.
- The whole balance 5 s after a file of 2,000 rows takes five rounds, and three after a minute.
- From a cold start, 64 pieces cannot serve a party's first second at hundreds of unshared requests a second.
- Draws and repayments do not share a transaction, so a file that alternates them on an exhausted
  limit takes a round for each row.
