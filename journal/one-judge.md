# One judge for every request

## The problem

A wallet had two schedulers. One kept requests in order on each line, and the other on the balances. Each waited for the other, and a timer of 20 s broke their deadlocks.
Seven tables rebuilt their order after a restart. Every fix had left a remainder, such as [REC-56](bugs/REC-56-a-pair-refused-for-an-undecided-claim.md) and [REC-62](bugs/REC-62-a-single-payment-behind-its-draw-is-overtaken.md).

It also failed the main job. Near a limit, a refusal had to be true of a seal before its clerk's next request could go. One exporter with 150 requests a second, a quarter of them from one program, had a p99 of 26 to 32 s.

Figures are the p99 from entry to answer in seconds, from `planning_bench` on virtual time with the workloads of `bench/one-machine` and seed 201. "Busy" is that one exporter.

## The design

Requests are admitted one at a time, each against what those before it will leave. That is a serial order, so the only question left is when the ledger may take them in another.

A rule reads and moves *counters*, and leaves a transcript as a Kachina transaction does: the bounds within which its readings hold, and the most that it could take and give. `Stake::ahead_of` says for which values one transcript may pass others.
That one test is used for a request that passes a waiting one, for a row that passes one which awaits approval, and for a transaction that is sent before an earlier one has committed. A stop, a cut and a freeze are counters too, so no table of conflicts is left.
Every wait is for something that was admitted or entered earlier, so there is no cycle and no timer.

A request's turn is a field of its own record, which is synced before sending anyway. The judge has no table.

### Where it departs from the first sketch

The sketch admitted a request only if its verdict was the same at the lowest and highest that the open ones could leave. Near a limit that is almost never so, and each step would cost a turnaround.
So a request is judged against the expected value, and the low and high bounds decide only when its transaction may be *sent*. Proofs then overlap. The sketch's test is kept for passing a parked request, for the reason under [what went wrong](#what-went-wrong).

### What makes a refusal true

A refusal used to be true of some seal. It now travels with its neighbours, so it may be true only after requests of its own transaction, which takes effect at one moment.
The checks of the simulator, the rehearsal and the fault runs therefore count what a refusal's own transaction takes. Anything else that makes the lack must still be in a seal.

## The numbers

| Workload | Before | After |
| --- | --- | --- |
| Busy, seeds 1 and 2 | 32.4; 26.1 | 1.52; 1.88 |
| Busy, twelve fresh seeds | not run | 1.48 to 2.35, and 3.40 at most |
| `limit` | 2.26, with 6.44% refused | 1.50, with 6.63% |
| `limit` with commits of 200 ms | 23.9 | 2.01 |
| `beside-files`: the slowest file | 14.6 | 9.6 |
| `race`; `bursts`; `busiest`; `paybacks` | 1.19; 1.63; 1.15; 1.26 | 1.18; 1.59; 1.15; 1.26 |
| `paybacks`: repayments whose cash has just come | 2.36 | **2.56** |
| `bank-file`: the whole file | 69.0 | **71.6** |
| One wallet with 1,800 requests a second on 64 cores | 3.62, in 5.6 s of CPU | 2.23, in 5.1 s |

The old planner proved a bank's doubtful refusals in spare starts, up to half a minute early. The model flatters that, since such a proof would outlive its root, and the judge does not do it.
The last row is 94 µs a request with the rehearsal around it. A profile has the judge's look-ups of counters and the search for notes on top. Neither has been tuned.

On real processes with the `delay` prover, three fresh seeds of Busy had 1.50, 1.53 and 1.50, and 2.77 at most. Every answer was right.

### What each choice gains by itself

| Without | Effect |
| --- | --- |
| Taking the longest start that the notes cover as a whole, and not request by request | `limit` 1.73, and the slowest file 18.9 |
| Holding starts back while two proved transactions wait | With commits of 200 ms, `limit` 2.69 in place of 2.01. Busy went both ways: 2.12 and 2.60 in place of 2.91 and 2.56 |
| Looking past 128 rows that lack notes, and not 16 | The slowest file 11.8, and a bank's 73.0 |
| Leaving a refusal that needs a seal out of a transaction whose change is awaited | One of 50 races for a limit took 3.5 s |

| Tried and dropped | Result |
| --- | --- |
| Always leaving such refusals out | `limit` 2.00, and 7.0 at most |
| Letting a repayment pass its own lane's waiting draws | Nothing: 1.87 against 1.88. We had expected the busy clerk to need it. It also needed a second rule to stay right across a thaw |
| Trusting a receipt, and not a seal, for the draws that make a refusal true ([patch](one-judge-receipts.patch)) | The slowest file 10.9 in place of 11.8, and `limit` the same. But a grant can commit before those draws, and the refusal is then true at no place in the ledger. The rehearsal's check showed that in two of five rounds |

## What went wrong

The old property tests, with freezes, failures, approvals and restarts, found three faults in the first version. All were a request that had passed a parked one, and so kept an earlier turn.

- It had passed on the strength of a transaction in flight, which then failed. Passing a parked request now counts on nothing that is unsealed.
- It had passed as a refusal, and after a restart and a thaw it committed. Such an admission now saves its refusal, and is taken back if the outcome changes.
- Taking it back left later requests of its lane ahead of it. They now go back with it.

The reference model in `tests/judge` found four more: a pair that passed for another copy's after a restart, a retried row that waited for rows below it, and two ways in which a retried payment did not see an unsealed repayment take its cash.

Longer runs and a second reading found these. Each has a scene in `tests/judge/scenes_test.cpp` that failed before its fix.

| What a clerk saw | Cause | Fix |
| --- | --- | --- |
| A row was refused, or its payment returned, though the acceptance above it would have covered it (seed 16529 of an older generator) | It had passed that acceptance while it fitted either way. Only refusals saved that they had passed, so after a restart it kept its turn when another copy took the line | Every request that passes saves its result, with whether its line takes it, and goes back if that changes |
| A payment was returned that the payback above a cut would have made room for (72968) | The cut passed while no payment awaited. But a borrower can add one at any time, so no bound on the unused line is safe | A cut keeps its order with all that moves that line |
| A pair drew past its line (121914, 158228) | A grant overtook an over-line payment, which then fitted. The judge took that payment's receipt to confirm that it had taken nothing | What may yet have been taken stays in escrow until the seal |
| A retry paid from other cash, seconds after another copy had repaid the invoice | Nothing made a lagging copy catch up first | It is confirmed like a pair |
| A clerk's repayment overtook the retry that the clerk had entered before it | In its turn no returned cash was left, so it had no stake in that | It keeps its order while the seal has such cash |
| A pair drew twice, after its payment alone had been rejected | Only returned cash was followed, so that draw counted as used up | Its cash is followed in the same way |
| A draw and its payment never ended (234302) | The approved draw took a new rank. A file then repeated the held payment, which therefore kept its older one, and each waited for the other | The rank before each seat is kept free for its request |
| A payback waited for a held one (180934) | Both recovered a write-off, and each depended on how much was left to recover | Two that only drain a counter may pass each other |
| A cut was not released until an approval came (7507 with `--races`) | A row's release had lost its turn, but that was saved only with the next proof | It is saved at once |

A first guess for seed 16529 was that a parked acceptance held nothing in escrow. The test written for that passed, since it lacked the restart and the second copy. Playing the seed with its own generator showed the cause at once.

The fixes have costs. A cut waits for the paybacks, grants and returns that were admitted before it on its line, and a held cut holds up those below it in its file.
A request that goes back gives up its escrow, though a transaction from before the restart may still carry it. That needs a cut or another copy to have overtaken that transaction, so it is one of the races below. Keeping the escrow would have made colleagues wait for an approval.
A rejected payment's cash is followed only in its first round, since the wallet keeps no record of whether an earlier round took it. A later one draws afresh, and the spare cash can be repaid.

## The races that remain

The ledger takes two of the pool's transactions in either order unless they share a nullifier or a request key. A cut is the bank's transaction and a pair the borrower's, so they share neither, and a pair that has been sent commits.
Only a public field for each line could order them, and that would show who deals with whom. The payment is marked for return in both books, so nobody is told to wire.

A stop and another copy's acceptance could share a note, but the relation has no such note, and a line would then take one transaction at a time. [WIRE-16](bugs/WIRE-16-acceptance-after-the-stop.md) has the other options.
That payment was within its line, and exactly one clerk is told to wire it.

A retry and another copy's repayment of that reference can be on their way together (seed 22160). Both commit, with the answers and the books that one wallet gives when it admits the retry first, and one payment awaits the bank.
Only the two rows may stand the other way round. A cure would have to make the two conflict:

| Option | Why not |
| --- | --- |
| Both spend the returned note | The repayment may have left before the return existed |
| The retry also spends every note with debt | A busy wallet would stop repaying for each retry |
| The retry uses up the repayment's request key | The invoice's real repayment, weeks later, would find its reference withdrawn |

None would rule out that ending, since the retry wins half of such conflicts and the repayment then follows it.

### A request that was passed

A request may pass an earlier one of its clerk while neither needs the other. If another copy had spent the cash, the earlier one came to live off the later draw (26402 with `--races`, once in 52,000).
Each answer was true where the ledger had it, but the clerk's order was broken. That seed later passed by a change of timing alone, while four acts in a scene still showed the fault.

| Cure | Why not, or why |
| --- | --- |
| No draw leaves before the payments ahead of it have committed | A program with 28 transactions a second would send about half of them in turn, a commit apart |
| Refuse the payment as soon as the other copy's row is read | A wallet that is behind may not have read the cash that came next, so the refusal could be false |
| **Refuse it if it lacks the cash just before the draw's row** | That place is after its entry, so the refusal is true. It is saved as a ruling, since the books soon stop showing it. Alone (57b7b2c4), it could not reach a held row, nor the mirror image, where the later request takes what was left for the earlier one |
| **Pass only on confirmed books** | It removes the usual cause, which is that the wallet decided on books that were seconds old. Every proof asks the question anyway |

We took the second for the whole cure, and deleted the ruling: what commits after both requests were entered can be thought of as coming after them. That was wrong. The other copy may also have been refused something in between, and then no order explains all the answers.
A generator for just these races, `judge_sim --passes`, showed that and three more ways. Each has a scene that failed before its fix.

| How it still happened | How often | Fix |
| --- | --- | --- |
| The earlier request's transaction was dropped, and the later one's review forgot it | With old books, 7 of 3,000 | A job inherits the bounds of any that is dropped before it |
| A row passed a held one on old books, and kept its turn through a restart (7605392) | 2 of 30,000 | Its passing is tested again. A colleague who could spoil that waits for its commit |
| The other copy drew all, and was refused more, while both were under way (7608315) | 1 of 30,000 | The ruling is back. It now goes by each operation's own rule, and covers proved requests and transactions from before a restart |
| One transaction netted a repayment against the draw below it, so it spent no note that the other copy had spent (8600724) | 1 of 30,000 | Such a transaction is confirmed too |

| p99 in `planning_bench` | Before | After |
| --- | --- | --- |
| `limit`; one wallet for 20 s | 1.481; 1.575 | 1.481; 1.575 |
| `busiest`; one wallet, with commits of 80 ms and a feed of 300 ms | 1.204; 1.915 | 1.204; 1.935 |

A wallet whose feed stalls now sends one clerk's transactions in turn, where it sent them together.

Three cases are left. In each, every answer is true where the ledger has it, and no acceptance is involved that its line had turned away, so nobody is told to wire wrongly.

- Another's act commits while both requests are under way, and leaves enough for only one. If the later one has been sent, it stands and the earlier one is refused. Nobody can call a transaction back, so only the table's first cure would help.
  The model allows that. It reported 60048012, which we first took for this race, but [that is a bug](#a-row-that-left-before-a-restart).
- Both have been sent, and both commit. The answers and the books are those of running the two in order, ahead of that act.
- A row that awaits approval, or depends on one that does, holds no money. If a colleague spends it after a row below has passed, the row takes the books as it finds them once it may go. Refusing it sooner would decide what no approver has seen.

The same sweeps found that an acceptance between banks frees a line that may be cut, so that room is kept for the cut from then on. The judge had let a draw below it take that room (8402546 with `--races`).

### A request that cannot count as having come first

Passing is safe because the earlier request can be thought of as having come before whatever another copy does later. Two kinds of act spoil that, however late they are entered.

| Seed | What happened |
| --- | --- |
| 9410398 with `--races` | A draw passed a repayment of returned cash. Another copy then paid that invoice again, which must count as first, and the repayment committed on the draw's cash |
| 34003665 with `--passes` | A repayment passed a release. Another copy then took room and part of the line, so the release stood after that, and committed on the repayment's room |

We first listed 9410398 as a race that nothing could cure, since a refusal would have been false. That was wrong: the cure is not to pass.

| Option | Result |
| --- | --- |
| Refuse the earlier request afterwards | If the other act was entered after the later request ended, no order explains that either |
| Let nothing pass in a wallet that knows of another copy | Not kept, and never timed. Neither copy in these histories knew of the other |
| Mark the repayment's stake when it is judged | It did not fix the seed. The repayment had been judged just before the return was read |
| That, and mark it again when the return is read (ae91257f) | It fixed the first seed alone, and made colleagues wait too |
| **Ask before sending** | A request that adds to a balance waits for its own clerk's or file's earlier release, plain payment or repayment of returned cash. Proofs still overlap, and `paybacks` in `planning_bench` did not change |

Netting did the same within one transaction. A repayment or a retry (9501160 with `--races`) was covered by a draw beside it, so it shared no note with the other copy's. Returned cash is now spent only in a transaction that yields no cash.
A generator for these, `judge_sim --retries`, failed in 8 of 3,000 histories before. With the fourth option it failed in 10 without the rule on netting, and in 1 without the second marking.
The stake that a repayment gets when its cash comes back also replaced a wait that retries had of their own.

### A row that left before a restart

In 60048012 the wallet could have known better. It had sent 110 on a line of 200, of which 60 were rows that had passed a held one. It restarted, and read a cut to 130.
The rows still fitted, but could no longer have passed, so they went back and gave up their escrow. A later pair of 40 was sent on the strength of that.
The rows' old transaction then committed, and the clerk's first pair was refused. Each answer was true where the ledger had it, and the line was not passed.

| Option | Result |
| --- | --- |
| Keep the escrow of every row that goes back | Not built. Colleagues would wait for an approval, though the row may never have left |
| Never test a passing again after a restart | That was the cause of 7605392, whose row had passed on old books |
| Sync a mark before a row that has passed is sent | Not built. It puts a sync between the last review and the sending |
| **Save that mark as it is sent** | A marked row had passed on confirmed books, so it keeps its turn while its result is the same. The first pair commits, and the later one is refused |

We took the last option. It has a scene that failed without it.

It leaves two gaps, which we found by reading. The power may fail between the sending and the mark's sync. And a row whose own result changes still goes back, with those below it.

## Orders that no outcome shows

The simulator and a check of the loans found two more. The model has no loans, and its histories had not met the first.

| What a clerk saw | Cause | Fix |
| --- | --- | --- |
| A line ended stopped, though a colleague's resumption came later (9600665 of the simulator, with four validators) | The stop lost its turn with its clerk's other requests, and the resumption kept its own | The later switches of that line go back too |
| Paybacks were booked to a loan that the same clerk accepted after them, or passed over one that it extended after them | Loans are booked in the ledger's order, and these requests change no outcome of one another | Within a clerk or a file, whatever books one borrower's loans is sent in turn. A row that awaits approval still holds up none of them |

The first form of the two waits within a lane could hang (60072397, 1 of 100,000). A young proof was replaced, which left two transactions each with a draw behind the other's payment, and they dropped each other for ever.
A job that waits in its lane now counts as a follower, so the one that it waits for cannot be replaced.

The order of bookings first held between two acceptances as well. An acceptance counts only once its seal is certified, so a bank's program sent one transaction to a seal on each line, and fell behind a busy borrower.
`paybacks` on the seed 4542 then did not end in 240 s, while without the order it ended in 104 s.
A loan's turn comes from its payment, so two acceptances of an exporter's payments leave the same loans in either order. They no longer wait for each other, and the case ends with every answer right and a p99 of 1.71 s.
Acceptances between banks still go in turn, since they may be set off. So does a clerk's payback behind its own acceptance on that line. We have not measured either under load.

## Size

The count is of lines in `.h` and `.cpp` files, without tests and their helpers. It takes `pool/wallet` and the import code of `pool/api`, with their readers of old data.
It leaves out `loans/` and its upgrade, which release 0.4 lacked, and the reader of spreadsheets, which it had elsewhere.

| Code | Lines |
| --- | --- |
| Release 0.4 | 8,842 |
| Before the fixes of the last two sections | 8,881 |
| With them, and with duplicate walks, merges and waits removed (4b0b2603) | 8,833 |
| With the log of lines, which has 113, and the fix of the hang (fd8d55f7) | **8,960** |

So it misses the aim of being smaller by 118 lines, where we had hoped to lose thousands. The count does include about 550 lines for postings, that log, corrections and profiles of files, which are new features.
