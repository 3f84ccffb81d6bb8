# The whole-system simulator

## The problem

Random kills of real processes are too slow to reach rare orders of events: 1,084 of them found none
of libraft's faults. The aim was a million seeded runs of the real code within about 60 core-hours,
which is 0.2 s a seed.

## Cost

Measured with `perf` on a shared 32-core machine, at 3 to 6 validators.

| Version | CPU a seed | Where it went |
| --- | --- | --- |
| Real curves | 0.35 to 0.38 s | 52% libsodium (X25519 for envelopes, Ed25519 for batches), 12% libdecaf |
| Stand-ins for X25519 and Ed25519, at link time | 0.14 to 0.17 s | 26% libdecaf, 15% libc (mostly allocation), 13% SHA-256; the rest is flat |

With groups, auctions, lines and changes of the validators, a seed takes 0.09 to 0.2 s, depending on how busy its
host is. One at 7 to 9 validators, with coded history, takes 0.45 to 0.8 s, and one at 60 takes 6 to 10 s. The
profile is still flat, and another allocator (mimalloc) saved 3% in one trial, so nothing more was done for speed.

The stand-ins exist only in `pledger_sim`, so the product
has no switch for them. The group arithmetic for `outstanding` stays real, since it is in the
replicated state. Remembering its results might save 15% more; that was not built.

## What it found

| Fault | How often | Fix |
| --- | --- | --- |
| A wallet refused a request that was covered throughout. Receipts run ahead of the feed, so it counted its own draw and missed the grant ordered before it. By reading, it could also give a reason that had stopped being true | 8 of 100 seeds | The reason must also hold on sealed balances |
| A restart of all never ended. One validator's seals were damaged below the start of its log, so it waited for a copy before voting; its peers held those seals only as entries, which could not commit without its vote | 1 of 3,600 | After 5 s with no peer that has them, it votes without replaying. The first fix erased its log instead, which lost a commit in a staged test where the other copy was on a disk that had been rolled back |
| Another restart of all never ended. A blank validator waited for as many seals as the first peer to answer had, but that peer's copy of one was damaged and the rest held it only as entries | twice in the million-seed run at `eabf109` (seeds 1751854 and 1458702; the second was not traced, but passes since) | It waits for the fewest that any peer with the whole history has |
| A validator was still behind 20 s after its link had healed, since lost requests had raised its patience to 30 s | 1 of about 12,000 | Patience is capped at 8 s |
| A request waited for over 180 s on one prover. An exact fit had cut its change into pieces as small as a waiting request for one cent, so 4,096 of them, and a later large request needed hundreds of merges | 6 in the million-seed run at `2c2f75e` (first 20812329) | At most two pieces for each request that could take one (`ea045de`) |
| A validator crashed. A former leader lost its connection to the candidate that it favoured, and so ignored its last leader for 25 ms. It won within that time, ignored its own victory, and wrote a late ballot into the list of supporters that it had moved away | once in that run (seed 27718659) | A victory always ends the campaign (`d39e294`) |
| A bank spent the cash that it had reserved for a payment's return. A group's new leader judged an earlier request afresh, while a later one of its predecessor's was still in flight | Twice in about 390,000 seeds (101697 at 7 validators and `7b97912`; 527200151 at 6 and `eb3b980`) | Every certain refusal is saved, and [nothing overtakes a doubtful one](lenders-lines.md) where there is a reserve |
| A wallet group never served again. A member still asked for a copy of the store as far as the last leader had wanted. The new leader could give that only after a commit, which needed this member | Once in 647,000 seeds (779000042 at 5 validators and `f556bdd`) | It asks for what the present leader needs |
| A validator was not ready after 20 s, and the cluster had no leader meanwhile. On a rolled-back disk it gave up a snapshot, and then lacked the 63 seals before its checkpoint. It mended one for each restart of its storage, two a second | Once in 647,000 seeds (723700229 at 9 validators and `f556bdd`) | A start lists every damaged seal of the window, and mends them from the newest down before it starts again |

The 4,096 pieces looked like an endless loop at first, but every merge made progress. Limits of one,
two and five pieces a request were tried in the planner's model, on 1,600 rushes that fill a limit.
Two gave the shortest waits, or equal ones, in all 16 kinds of rush: for eight unshared draws and
one of a cent, the slowest took 2.84 s on average, against 2.93 with one, and 2.98 with five or no limit.
The other ways of cutting are bounded by the number or rate of requests, or by the provers, and in
6,000 seeds after the fix no note that a planner cut had over 185 pieces.

A validator once ended without a message in a fault test on real processes. This crash would look
the same, but nothing shows that it was the cause.

Three reports were the simulator's own mistakes: it read the ledger from a validator that was
restarting, and from one that was still paused, and it did not sync a wallet's storage on opening
as the real database does. Later it also asked a group's leader to close its books, and never
asked the successor that took over 70 ms afterwards.

Another asked too much: a follower behind a link with a 2 s queue took 2.9 s to learn that it was
in a minority, and answered `unknown` meanwhile. Echoing the follower's clock would close that, at
the price of more `unavailable` across distant sites and under load. It was not built; the check
was changed to count from the last message that came late.

An independent review found that this narrowed the promise (the old check could be met, at that
price), that it lost nothing where no message is late, and that it excused too much, since any late
message restarted the 2 s: now only a leader's message or one from the other side counts, and for
no longer than its delay. A planted 3 s `quorum_timeout` fails the old, changed and tightened checks
in the same 4 of 1,000 seeds (first 325), and with 5 s splits among pauses and slow links in 60, 67
and 69 of 400. Polling `in_quorum` under those faults, with no bug planted, found one gap,
in 1 of 1,500 seeds: a leader woke from a pause, took waiting acknowledgements as fresh,
and kept a follower in its minority from knowing for 2.3 s, which all three checks would report if
a call came just then. A leader now resigns before it counts contact again if the last count is
`step_down_timeout` old, so waiting acknowledgements can add 0.6 s at most.

The first workload almost never reached a stale root (2 in 400 seeds), since that takes 64 seals.
Long seeds now hold three proofs until their roots are at the window's edge.

Before release 0.6, seeds 32000168 (5 validators) and 32000116 (7) broke `exactly_once`, `books_balance`
and `lines_agree`, and the oracle was wrong. In both, one copy of a bank's wallet stopped a line while the
other's acceptance was on its way, and the wallet cancelled that acceptance unasked, as it should. The oracle
knew no `cancel`, and took it for a `resume` that moved no cash. It now books a cancellation, allows one only
for an acceptance that came too late, and stops at an operation that it does not know. With that change alone
both seeds passed, each with one cancellation. They replay at no commit that was kept, and few seeds reach
the case, so the tests of `TheOracle` hold it.

## Can the checks fail?

`scripts/planted-bugs`, with the first seed that it reported for each bug:

| Bug | Caught by | Seed |
| --- | --- | --- |
| Acknowledge before syncing | `commit_survives` | 966 |
| Skip the nullifier check | `nullifier_once` | 7 |
| Trust a restarted disk | `one_history` | 120 |
| Answer from a stale replica | `reads_are_fresh` | 8 |
| Log an amount | `nothing_leaks` | 7 |
| Keep 63 roots | `root_window` | 29 |

The first takes about a thousand seeds, because a restarted node is not trusted, which hides most
lost acknowledgements. A subtler bug in ordering may well pass a million: the core's staged tests
are the guard there.

A second run, at `e2911ed` and with more faults a seed, caught them at seeds 148, 1, 648, 6, 5
and 29.

At `f556bdd` all 19 patches were caught, the slowest at seeds 543 (a lookup that misses an old nullifier) and 542
(a group's leader that serves before it has applied its log). Acknowledging before syncing was caught at seed 197
there, and at 3,179 at `00cf083`.

## Lines, locks, new keys and a deadline

Faults in lines had reached a release because no simulated clerk decided a payment. And each wait in the calm had
180 s of its own, so a stall of a minute passed. The final ledger now has its own arithmetic of lines, and every
outcome is held to the moments between the request's entry and its commit.

A limit of 60 s failed sound seeds, in which one prover of up to 1.5 s worked through 70 transactions. A limit long enough
for that would hide stalls, so slow provers now end with the other faults. Then 2,000 seeds had every answer
within 11 s, and the limit is 30 s.

| Found | How often | Cause |
| --- | --- | --- |
| An acceptance on a line that was stopped or cut before it was entered | 1 of 400 seeds | The fault of 0.2, before its fix |
| A wallet deaf for up to a minute after an outage | 36 of 600 | A fetch's timeout grew with every failure, quick ones too. The new feed does not do that |
| A release refused though it was covered throughout | 3 of 1,000 | Another release had been judged to take its share of a cut, and had not committed |
| A line left open after a stop | 1 of 5,000 | Just after a restart, a file's stop took its turn before a saved resumption |
| A wallet that proved nothing more | 1 of 5,000 | A release that needed an earlier repayment's room headed a batch with no place for that repayment |

Six more planted bugs were each caught by seed 215. Afterwards 4,000 new seeds of 3 to 6 validators and 400 of
7 to 9 broke nothing.

A group never gets a new key, and no draw is paired with its payment as `draw-and-pay` does. A new key with no
consent needs seven days, and is not run either.

## Runs during development

| Commit | Validators | Seeds | Violations | CPU a seed |
| --- | --- | --- | --- | --- |
| `7ebda68` | 3 to 6 | 20,000 | 1: the minority behind a 2 s queue, above | 0.15 to 0.16 s |
| `b981d31` | 3 to 6 | 30,000 | 0 | 0.12 to 0.14 s |
| `b981d31` | 60 | 1,000 | 0 | 1.3 s |
| `e2911ed` | 3 to 6 | 40,000 | 0 | 0.08 to 0.12 s |
| `eabf109` | 3 to 6 | 1,000,008 | 2: the restart that never ended, above | 0.08 to 0.12 s |
| `eabf109` | 60 | 1,007 | 0 | 0.7 to 1.2 s |
| `77cd7c0`, with the two fixes that led to `7b60f01` | 3 to 6 | 1,000,000 new ones | 0 | 0.08 to 0.11 s |
| The same | 60 | 1,000 | 0 | 0.7 to 1.2 s |
| `2c2f75e` | 3 to 6 | 1,008,680 | 7: the 4,096 pieces and the crash, above | not recorded |
| `35e9d46` | 3 to 6 | 1,062,480 new ones | 0 | 0.08 to 0.12 s |
| `35e9d46` | 60 | 1,328 | 0 | not recorded |
| `00cf083` | 3 to 6; 7 to 9; 60 | 197,040; 13,140; 214 | 1: the books that a new leader was not asked to close | 0.11; 0.47; 5.7 s |
| `eb3b980` | 3 to 6; 7 to 9; 60 | 102,960; 6,930; 108 | 1: the reserve | 0.18; 0.78; 10 s |
| `f556bdd` | 3 to 6; 7 to 9; 60 | 632,340; 14,205; 535 | 2: the group that never served again, and the seals that were mended one for each start | 0.18; 0.78; 9.8 s |
| `2ca5830` | 3 to 6; 7 to 9 | 5,000; 400 | 0 | 0.16; 0.94 s |

## What a seed holds in release 0.3

Two banks and two exporters, one of them sometimes with a second copy of its wallet, enter at least
100 orders over 2 to 30 s: every operation, singly and as files, with repeated and conflicting
references, second tries, and amounts that fill a limit or pass it by a cent. In most seeds
the governors freeze, suspend and admit meanwhile. Five to forty faults strike, some at the moment
after a receipt. Then all faults end, and no order may be open 30 s later, or 180 s in the quarter of seeds whose provers stay slow.

Borrowers draw and pay on their [lines](../docs/clerks/lines.md). Each copy of a bank's wallet accepts and returns payments from its own
list, and stops, resumes, cuts and writes off lines. Some orders of each kind await approval.

In two seeds of five, an exporter locks itself or the banks lock a bank. It gets [a new key](../docs/members/governance.md#a-new-key),
and often a second with no lock. Its clerks turn to new wallets before or after the act, and the old ones run on.
That party is never a group.

In a third of the seeds the parties also list, bid for and close three auctions, with approvals and
rejections. Half of those moves are followed by a crash of their wallet, about when the transaction
awaits its verdict. Each move must be decided once, as entered, and as its lot's earlier moves call for.

In a third, one party's wallet is a [group](../docs/integrators/wallet-group.md). Its members meet faults of their own, and a
deposed leader's wallet runs on until it finds out. Some of its requests need approval. The leader is
mostly cut off just as it approves one, and a request that its successor still holds is withdrawn.

A third of the seeds are founded in format 1, with notes of several pieces. Draws that the old
wallets had proved race the [switch](../docs/developers/formats.md#the-ledgers-format), and clerks enter them again. In
every seed, some committed transactions come a second time with the same request keys and other notes,
as from a copy of the wallet that slept: at any moment, or just as their root leaves the window. Long
seeds repeat requests whose keys have expired, and in some of them the ledger is idle for 22 s.

In three seeds of eight, acts also [add, remove and replace validators](../docs/developers/consensus.md#changing-the-validators), the leader among
them, and leavers keep running. Spoiled disks are then a minority of the smallest set. Half of the changes
meet a fault of their own: the leader is cut off with a bare majority of the new voters, and then comes back
among the rest, on its disk from before the change.

| Where | Faults |
| --- | --- |
| Network | loss, repeats, reordering, delays of up to 8 s, splits (even ones too), one-way cuts, slow links, replayed envelopes |
| Relays | refuse, fall silent, hang, lie, or slow one wallet by degrees; all but one lost for good; one validator that signs false seals for them |
| Validators | kills, pauses, power cuts of some or all, slow workers |
| Their disks | unsynced writes lost or torn; failing, slow and full disks; a minority wiped, rolled back or with flipped bits |
| Clocks | each runs up to 5% fast or slow; calendars are off by up to ten years: a minority fast, and any number slow |
| Wallets | kills, power cuts, pauses, slow and full disks, restores from a backup or the seed, proofs that end as their root leaves the window |
| A group's members | kills, power cuts of one or all, pauses, cuts, lossy links, slow and full disks; one disk rolled back, wiped, or without its store |

Most seeds shrink the log, segments and checkpoints, so that a few dozen seals reach them all.
Clusters of seven or more [code](../docs/operators/history.md) a tiny history. Their seeds last 40 s, with a seal closing
whenever one may, so that whole seals go and spoiled disks need snapshots and new shards.

`minority_refuses` allows a minority 2 s after a two-way split to start answering `unavailable`. It no longer excuses
late messages, so a rare seed may meet [READ-1](bugs/READ-1-a-minority-that-hears-late.md).
