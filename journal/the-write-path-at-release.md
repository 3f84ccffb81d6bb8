# The write path at the release of 0.7

This entry says how the judge was checked, what its table of targets came to, and what was not built.

## Sweeps of the judge's model

A full sweep has 100,000 histories of 13 kinds:

| Histories | Kind |
| --- | --- |
| 30,000 | The usual |
| 14,000, 12,000, 8,000 and 6,000 | `--overtakes`, `--passes`, `--races` and `--refusals` |
| 6,000, 2,000 and 2,000 | The usual, `--passes` and `--overtakes`, in format 3 |
| 3,000 each | `--retries`, `--repayments`, `--switches` and `--invoices` |
| 8,000 | The usual, with tiny limits |

Each sweep ran on the code that had the fixes of the one before. Those that were cut short were stopped for that code.

| First seed | Histories | Failures |
| --- | --- | --- |
| 200000001 | 44,000 | Three of [ANSWER-81](bugs/ANSWER-81-passed-requests-that-were-refused.md) and one of [ANSWER-59](bugs/ANSWER-59-needless-withdrawals.md). In format 3, the model also wanted a reason from images that had forgotten it |
| The same | 100,000 | One of ANSWER-59, and [ANSWER-84](bugs/ANSWER-84-a-proof-dropped-for-ever-after-a-thaw.md) |
| 300000001 | 18,000 | None |
| 400000001 | 100,000 | [ANSWER-85](bugs/ANSWER-85-a-release-counted-as-a-later-gain.md), two from our first fix of [ANSWER-60](bugs/ANSWER-60-a-passed-draw-lives-off-a-netted-repayment.md), and two of the model |
| 500000001 | 30,000 | Three more of ANSWER-81 |
| 600000001 | 36,000 | One of the model |
| 700000001 | 100,000 | One of the model, which we had just made too strict |
| 800000001 | 100,000 | Two of [ANSWER-86](bugs/ANSWER-86-a-lifted-refusal-overtakes-a-row.md) and one of [ANSWER-87](bugs/ANSWER-87-a-failed-payback-is-split-again.md), which are open |

The last two had the same judge. One showed no fault of the wallet and the other three, so **we do not claim that 100,000 fresh histories pass.** A million would probably find further kinds.

The judge of 0.6 [fails 31 of 200 histories](log-of-outcomes.md#the-problem) of `--overtakes`. That was run when the model first demanded each lane's order, and not again.

### What changed in the model

A second reader accepted each change.

| Stricter | Looser |
| --- | --- |
| A thaw excuses a withdrawal only if [a later request was answered first](bugs/ANSWER-82-a-thaw-overtook-too-much.md) | An image that reads a later request's commit may say `overtaken` in place of a refusal. It cannot know which the request was to get, and the manual now says so |
| Every answer about an overtaken request must give the reason that the ledger has | The model need not have seen such an answer. In format 3 an image may have forgotten the reason |
| A colleague is a cause only if her request commits | A request behind a repeated row waits for the approvals above that row in its own file, and is not bound meanwhile |
| A loan may count as settled only if enough was paid or written off | A payment that is left out of a history takes its return with it |
| No booking passes one that awaits approval | |

### The planner's properties

Rounds 105 and 110 of `ClerksOrder.FreezesFailures…` passed before our changes too. What failed in round 110 was `FullLimit.NoRequestWaitsLong…`, which [now passes](giving-up-lost-proofs.md).
We played rounds 200 to 239 of both, and of `Runs.*`. Five rounds missed only the floor of 500 rows that meet a freeze, which [any change of timing moves](log-of-outcomes.md#how-it-was-checked).
One history of 24,000 failed, which is seed 2071876 in round 207. A draw was bound while the proofs of a freeze's refusals before it were still under way, though the thaw had come. One of those then took its room, and after a restart it ended as `overtaken`. The manual names that cause. The test allows it only for a request that was entered within 300 ms of the thaw, and we left the test as it is.

## The targets

The final judge was not timed on a quiet machine. [The last such runs](what-a-busy-wallet-waits-for.md#the-rest-of-the-targets) stand, and [the model](giving-up-lost-proofs.md) has what has changed since.

These ran on the final judge with the `delay` prover, on 32 cores that had a load of 55 to 140 from other work. Release 0.6 and 0.7 alternated on the same workloads, only twice. Every answer was right.

| p99 in seconds, for seeds 7301 and 7302 | 0.6 | 0.7 | Target |
| --- | --- | --- | --- |
| `far-programs`, 20 s | 14.4, 19.4 | 1.343, 1.356 | 1.5 |
| `far-file`, until its last row, once | Not run | 6.9 | 9 |
| `one-wallet`, 30 s | 37, 65 | 50, 49 | 1.2 |

`one-wallet` needs whole cores, and did not get them, so that row shows only the machine. In the model two of eight seeds of `far-programs` still miss, with 1.52 and 1.63 s, so two runs do not settle it.
`near-limit`, `light`, `far-program` and the dependent streams were not run on real processes again, and nothing was changed for `one-wallet` or `light`. No stream ran for five minutes but in the model.

## What was not built

**One state machine.** The outbox and the judge still have a table of transactions each, which callbacks keep in step, and the planner has a third for their notes. The judge's model does drive the real wallet.

**Fewer lines.** These count `judge/`, `plan/` and `outbox/`, without their tests:

| Release 0.6 | Before the last repairs | Now |
| --- | --- | --- |
| 5,765 | 6,754 | 6,975 |

We looked for functions in those folders that nothing calls, and found none. Two things were doubled, and are gone: a second way to give passed requests their turns, and a second look-up of a transaction's requests, which was [ANSWER-80](bugs/ANSWER-80-a-retry-before-a-restart.md).

The growth is the log of outcomes, with the rules that the model has since shown it to need. Most of those come from one fact: a request can be passed before it has an outcome or a turn, because it waits for a person, a repeat or a seal. A rewrite should begin by forbidding that, and measure what files with approvals then lose. Merging the three tables would save lines, but none of these bugs lay between them.
We did not start it, since right answers came first, and a rewritten judge could not have been swept and timed before the release.

## Bugs that stay open

| Bug | Why |
| --- | --- |
| [ANSWER-8](bugs/ANSWER-8-races-of-a-draw-and-pay.md), [12](bugs/ANSWER-12-clerks-starved-at-a-full-limit.md), [48](bugs/ANSWER-48-a-stop-waits-behind-a-parked-acceptance.md), [70](bugs/ANSWER-70-a-stream-of-large-requests-falls-behind.md) and [83](bugs/ANSWER-83-slow-refusals-in-a-freeze.md) | Every fix that we know gives a wrong answer or weakens a promise |
| [ANSWER-30](bugs/ANSWER-30-two-copies-refuse-crosswise.md) and [58](bugs/ANSWER-58-a-refusal-rests-on-a-pair-that-lost-its-line.md) | What is left needs a copy that the wallet has never seen, or one of 0.6. Ending it would slow every lone wallet |
| [ANSWER-86](bugs/ANSWER-86-a-lifted-refusal-overtakes-a-row.md) and [87](bugs/ANSWER-87-a-failed-payback-is-split-again.md) | The last sweep found them, when a change of the judge could no longer be swept again |
| [ANSWER-21](bugs/ANSWER-21-checks-ignore-an-earlier-acceptance-or-cancellation.md) and [53](bugs/ANSWER-53-a-long-file-of-uuids.md) | Each needs a new mechanism, and none was tried |
