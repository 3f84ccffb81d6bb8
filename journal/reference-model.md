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
| Between banks, a pair was refused ahead of an acceptance that waited for a cut | 1 of 20,000 | Not seen again with later seeds, and not traced |
| A retried pair paid alone, though open requests spent its cash and then drew more | 1 of 100,000 | Fixed |

## 100,000 histories

Seeds 1 to 100,000 took 8 minutes on four cores at 9b25c877. They had 311,322 pairs, 649,643 rows, 84,398 cuts and stops, 66,052 restarts and 18,903 second copies. In 897 cases a request passed a bound in a way that the model allows.

Four disagreed. One was the last fault above, whose seed passes since 5110f729. The others still fail, and the model has not been widened to allow them.

| Seed | What happens |
| --- | --- |
| 22160 | One copy repays a returned pair while another has its retry on the way, so the retry pays from other cash |
| 72968 | A file's cut goes ahead of its payback, which changed nothing when it left. A payment arrives meanwhile and is returned, though it would have fitted in the file's order |
| 88451 | Once another copy has paid a pair's reference, its draw is passed by a later payment of its clerk, which gets `no_cash` |

## Its own mistakes

A first long run, which was cut short, reported 25 histories. All but the last two above were the model's.
It took a refused rejection for a rejection, missed a file's last row among those that wait, knew too few of the races above, and ran out of tries where dozens of refusals shared a transaction. The search now places refusals first.

## Planted faults

Each of the 17 in `tests/judge/planted` is caught, one of them by the wallet's own assertion. Two needed scenes of their own, since chance had not produced them in 4,000 histories.

One more was never caught in 16,000, and is not kept: forgetting the order of admission at a restart. Probably the new transaction always shares a request's key with the one that is on its way, so that only one commits.
Showing it would take a colleague beside a file of several transactions, which the search has not been tried on.

Seed 88451 has since been fixed. A pair has no stake in cash, but the draw that is left of it does, so the judge now drops the unsent transactions behind a request that enters ahead of them in its lane. One that has been sent cannot be recalled.
