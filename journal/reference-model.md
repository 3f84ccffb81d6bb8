# A reference model of the order of requests

Each fix of the old schedulers left a remainder, and each remainder was found by chance. Their replacement needed a check that was written apart from it.

## What the model is

| Option | Verdict |
| --- | --- |
| A second escrow judge, compared verdict by verdict | Not built. It would share the design's mistakes, and timing decides many verdicts |
| Run the ledger's order one by one | Not built. A refusal is true before it is sent, and may be false where the ledger has it |
| One serial order that keeps every file's order | Impossible. A row may pass a held one, and a colleague may then take what the held one needed |
| Search for any order in which each request stands between its entry and its end, and passes its own clerk's or file's only where that changes nothing | Chosen |

Bounds are also checked in the ledger's own order. A request may pass one only if it would have fitted without what others did after the wallet last read the ledger.
No wallet can cure that race, since a transaction cannot be called back. For the same reason two copies can each refuse a request because of another in the same transaction.

The driver uses only the API, so it ran on both the old wallet and the new. A history takes about 25 ms.

## What it found

Release 0.4 broke a promise in 308 of 2,000 histories, with the halves of a pair decided together: 152 paybacks, 93 false refusals, 31 payments from other cash, 20 overtakings, 9 overshoots, 2 needless waits and one acceptance after a cut.
Of those, 96 were calls refused as `over_line` for payments that had no outcome yet.

| In the new judge | Histories | State |
| --- | --- | --- |
| After a power cut, a wallet took its own pair for a forgotten one, and ended every credential | 58 of 4,000 | Fixed |
| A retried row waited for a held row below it | 5 of 20,000 | Fixed |
| A retried pair paid alone, behind a repayment that was entered before the return was read | 1 of 10,000 | Fixed |
| Between banks, a pair was refused ahead of an acceptance that waited for a cut | 1 of 20,000 | Fixed |
| A retried pair paid alone, though open requests spent its cash and then drew more | 1 of 100,000 | Fixed |

## 100,000 histories

Seeds 1 to 100,000 took 8 minutes on four cores at 9b25c877. They had 311,322 pairs, 649,643 rows, 84,398 cuts and stops, 66,052 restarts and 18,903 second copies. In 897 cases a request passed a bound in a way that the model allows.

| Seeds | Wallet | Disagreed |
| --- | --- | --- |
| 1 to 100,000 | 9b25c877 | 4: 17637, 22160, 72968 and 88451 |
| 100,001 to 200,000 | With the first and last of those fixed | 5: two overshoots, one needless wait, one like 22160, and a search that ran out of tries |
| 200,001 to 300,000 | With all of those dealt with | 1: a draw and its payment waited for each other |
| 1 to 52,000 with `--races` | The same, but for a cut's release | 8: two such releases, five from a new check that was too strict, and one race with another copy |
| 300,001 to 400,000 | With every fix until then | None |
| 9,000,000 to 9,099,999 | 7146d504, against the stricter rule below | None |
| 40,000 from 9,500,000 with `--passes` | The same | None |
| 20,000 from 9,400,000 with `--races` | The same | 1: 9410398, [since fixed](one-judge.md#a-request-that-cannot-count-as-having-come-first) |
| 60,000, and 10,000 each with `--passes` and `--retries` | 9088a8e6 | 1: 34003665 with `--passes`, since fixed |
| 100,000 from 60,000,000 | The judge of b70a8e10 | 2: 60072397 hung, and is fixed. 60048012 is [the wallet's bug](one-judge.md#a-row-that-left-before-a-restart) |
| 20,000 from 61,000,000 with `--races` | The same | 1: 61004212, a mistake of the driver |
| 10,000 each with `--passes` and `--retries` | The same | None |
| 5,000 from 70,000,000, and 1,000 with `--races` | db585f6c | 1: 70004279, the wallet's bug, as told below |
| 62,000 from 81, 82 and 83 million | 33446491 | None |
| 10,000 plain, 10,000 with `--passes`, 3,000 with `--races` and 1,000 with `--retries` | With the repairs of 60048012 and 70004279 | None |

[The judge's entry](one-judge.md#what-went-wrong) has the causes. Most of these turn up once in 100,000, so a clean run bounds how common a fault is, and no more. Three others were found only by reading the rules and writing a scene.
Seeds change with the generator, which is how one went untraced. So a finding now becomes a named scene, and new kinds of history got a generator of their own, `--races`.

In 88451, a pair had no stake in cash, but the draw that another copy left of it did. The judge now drops the unsent transactions behind a request that enters ahead of them in its lane.

## Its own mistakes

A first long run, which was cut short, reported 25 histories. All but the last two above were the model's.
It took a refused rejection for a rejection, missed a file's last row among those that wait, knew too few of the races above, and ran out of tries where dozens of refusals shared a transaction. The search now places refusals first.

In 61004212 the driver tied a retry to the refusal at another copy that it followed, and so found that nobody had asked for its commit. It now ties it to the next round.

We took 70004279 for another, but the model was right. An approver rejected a pair by naming its payment, just as another copy's payment took that reference.
The wallet rejected the draw, but looked only at the named half, and answered `not_awaiting_approval`. An error says that a call changed nothing. No money was wrong.
The call now waits for both halves, and lists the named one under `not_rejected`.

## A second reading

Every change to the model since its first version was read again for checks that had been loosened. Two could hide a wrong answer.

| It allowed | Now |
| --- | --- |
| Any refusal, for any reason, that travelled with a commit while another copy acted | The reason must be true without what that copy did |
| A retry that drew afresh or got `no_cash`, once the party had paid or repaid anything | The cash must have fallen below all that came back, or a repayment must have its reference |

The others follow from the manual: a transaction nets its requests, a release for a cut may use another cut's room, and a request that a row waits for keeps its place.

One check was replaced. It failed any retry that stood behind a repayment of its reference *in the ledger*, though the manual promises only the outcomes of some order.
It now passes over a repayment in the retry's own transaction, and one by another copy that committed after the retry was entered and was unread when that left.
In return the search must place every such retry ahead of that repayment, which it did not have to before. A repayment that had ended before the retry began fails both checks.

The search also tries the order of entry now, under the same rules. Seed 174313, with 130 requests of one clerk, had run out of tries.

A request that was passed may now commit only on what it would have had without those that passed it. The first form of that rule reported too much.
It leaves out a request that was waiting for an approval or lost a race, and one where others had spent what the later request gave. Every older check still applies to those.

## What it checks and excuses in release 0.6

| Promise | Check |
| --- | --- |
| `committed` never changes | `check_draws_stand`, and `check_sightings` for every receipt |
| No reference draws while its cash is there | `check_cash_of_retried_pair` |
| Outcomes do not depend on whether a clerk waits | `compare_with_a_clerk_who_waits` |
| A line ends as its last switch says | `check_order_of_switches` and `check_switches_across_copies` |
| A file's counts equal its result | `compare_result` |
| Everything ends | `check_waits` and `check_nobody_starves` |

With these fixes, all but one of 54,000 fresh histories from 94, 95 and 96 million agreed. They were plain ones, `--retries` and `--races`.
Seed 94016113 is called a second draw, with or without these fixes. Its ledger is right: the invoice was returned, repaid and tried again, and so drew afresh. A file repeats the pair 7 ms after that commits, and the driver took the draw for that row's, since it first showed during the upload.
The driver now gives no call a transaction that had left before it. The draw is still held to every check, as the retry's.
`judge_sim_tiny` links the same wallet with tiny limits on floods and slices. In 7 of its first 1,500 histories it found [a bug](bugs/ANSWER-31-an-approved-row-lost-its-place.md) that the real limits had hidden.

| It excuses | Because |
| --- | --- |
| A commit beyond a bound, if it fitted without what came after the wallet last read | A sent transaction cannot be called back |
| A refusal that rests on a request of its own transaction, while another copy or a cut acted | The same: each copy may have refused for the sake of its own requests. That is [ANSWER-30](bugs/ANSWER-30-two-copies-refuse-crosswise.md) |
| A retry behind another copy's simultaneous repayment | [That race](bugs/ANSWER-8-races-of-a-draw-and-pay.md) has no cure. The search must still place the retry first |
| A request that passes its own lane's, where that changed nothing at the time | [Busy lanes](lanes-in-turn.md) still pass between counterparties, and rows pass held ones |
| A passed request that lives off a later one, if it awaited approval or lost a race | It held no money, and a refusal after the approval would be false |
| A switch that is withdrawn, if the opposite one was entered later and went first | The last one entered decides. Entries within a millisecond count as simultaneous |
| A row that waits for a held one which it would feed, beside another copy | That copy may be spending the whole balance |

The last two are new. The fixes of ANSWER-7 end none, since busy lanes are exempt.

## Planted faults

Each of the 17 in `tests/judge/planted` is caught, one of them by the wallet's own assertion. Two needed scenes of their own, since chance had not produced them in 4,000 histories.

All 17 were caught again after the second reading, each within 1,600 histories. There are 22 now, and all were caught shortly before db585f6c, the slowest after 3,672 histories.

One more was never caught in 16,000, and is not kept: forgetting the order of admission at a restart. Probably the new transaction always shares a request's key with the one that is on its way, so that only one commits.
Showing it would take a colleague beside a file of several transactions, which the search has not been tried on.
