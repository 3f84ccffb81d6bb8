# Keeping a party's clerks from waiting on each other

## The problem

Once the ledger commits in tens of milliseconds, a clerk waits for one proof, or for several in a
row. A piece that a transaction spends comes back as change after a *round*: 1 s of proving, a
commit, and up to a seal's wait. So a wait is about 1.0, 2.3, 3.5 or 4.8 s, and the work is to save
rounds.

All figures here are from `planning_bench`: the wallet's own planner on virtual time, with unlimited
provers, a 20 ms commit, a seal every 255 ms and 20 ms of feed. That model just misses the fourth
seal after each proof, so a round costs 1.275 s. Its refusals do not wait for competing requests.
Figures on real processes are in `docs/performance.md`.

## Plain, counted and shared notes

3,040 parties, 2,000 requests a second for 60 s, log-normal amounts (sigma 1.5), with files, races
and whole balances among them. Each cell is the p99 in seconds with roomy (10 times the need) and
tight (1.2 times) limits, the worst of seeds 911 to 913, which nothing was tuned on. The variants are
the same planner with `--pieces 1` and `--no-sharing`; it was tuned only with both on.

| | Plain | Counted | Shared | **Both** |
| --- | --- | --- | --- | --- |
| Steady draws and repayments | 1.02; 1.02 | 1.02; 1.02 | 1.04; 1.04 | **1.04; 1.04** |
| Steady grants | 1.02; 1.41 | 1.02; 1.22 | 1.02; 1.30 | **1.02; 1.18** |
| 2,000 rows at once | 13.8; 13.8 | 3.58; 3.58 | 9.94; 9.96 | **2.31; 2.31** |
| A bank's 2,000 grants | 15.0; 13.8 | 2.29; 2.29 | 15.0; 13.8 | **2.29; 2.29** |
| 50 clerks race for a limit | 12.2 | 4.81 | 3.56 | **3.54** |
| 50 clerks fill it to the cent | 11.2 | 4.83 | 3.55 | **3.54** |
| 500 small requests in 5 s | 6.69; 83.1 | 1.98; 2.95 | 1.30; 19.0 | **1.18; 1.96** |
| Then the whole balance | 4.87; 4.87 | 4.87; 4.87 | 4.87; 18.6 | **4.87; 4.87** |
| Proofs a request | 1.02; 1.03 | 1.01; 1.02 | 0.83; 0.84 | **0.83; 0.84** |

Counted notes carry bursts, and nothing else helps a bank, whose grants cannot share. Sharing pays for
the housekeeping, and is all that helps when provers are few: eight of them take 26 s over 1,000
draws, against 126 s with a proof for each. Planning is cheap: one party's 150,000 requests, at 2,500
a second and unshared, take 2 s of CPU, with reading the file and the model.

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
- That merging promptly after hundreds of grants would save the whole-balance draw a round. It does
  after a few quiet seconds, but not 2.5 s after the last grant, when the merges are still in flight.

## What is left

- Races take three rounds, which is 3.3 to 3.6 s in this model. On three real validators and a busy
  machine, filling had a p99 of 3.46 to 3.50 s and racing 3.71 to 3.82 s: a refusal also waits for the
  seal of the last draw. With arrivals spread over 1 to 3 s, the p99 of some mixes is 4.6 s in the
  model, and single waits reach 7 s.
- A seal every 265 ms should let a round fit in four seals instead of five. Tried on that machine, it
  gained nothing (3.54 and 3.55 s for filling, 3.85 and 3.97 s for racing), though commits there were
  slow enough to hide a gain. It stays at 250 ms.
- With sigma 2 and tight limits, a bank's file took three rounds and one whole balance five.
- A wallet whose notes are all small and equal needs several rounds for any large request until it has
  merged them, and 16,000 take hours at the background pace. A faster pace in 3,040 such wallets would
  be more than the peak.
- Draws and repayments do not share a transaction, so a file that alternates them on an exhausted
  limit takes a round for each row.
