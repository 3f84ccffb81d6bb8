# A second reading of the fault tests that changed in release 0.6

**What was read,** by a reader who wrote none of it: every removed or changed line from 6dd86d6d to 3f52e294 in `tests/faults`, `tests/promises`, `tests/sim` and `tests/judge`, and the tests that the fixes of clocks and recoveries changed.
Many other tests have their second reading in their bug's file. No file of those four folders was deleted, and none of their limits, timings or seeds was changed.

## Weaker, and now mended

| Test | What was weaker | Now |
| --- | --- | --- |
| `clock_error_test.cpp`, deleted in 0aaa114d | It had a feed that was ten minutes late, seals that were nine seconds late while the clock was set, and a restart that read an hour-old seal. Its successors had 700 ms of latency and no more | `BanksClock.*` has all three again. A `LedgerClock` that believes an old seal passed the successors, and fails `IsNotSuspectedBecauseTheFeedIsTenMinutesLate`. The bound is 500 ms where it was 50, since the whole wallet now runs, with a seal every 250 ms |
| `lose_history_so_far`, in b7f596b7 | It leaves 101 seals where it left 51, so that its tests pass. The fix of [EPOCH-17](bugs/EPOCH-17-going-back-kept-lost-acts.md) had doubled what a wallet may need, and the manual and the README say so. But no test was left with 51, and the new seed gives most stories one phase of waypoints | `ShortHistory.*` leaves 51 under twelve seeds. It requires that nothing is lost under any of them. Under six the wallet waits for the history, which is marked as EPOCH-5 |
| The planted fault `tell-colleagues-to-wire` | Its rewritten line no longer told a colleague to wire, since `awaits_fresh_books` checks the name again, and 4,000 histories passed | It gives the order itself, and seed 51 catches it |
| `pass-a-dropped-transaction`, `pass-a-repayment-of-returned-cash` | Their patches had not changed, but [lanes in turn](lanes-in-turn.md) now hide both. Over 5,000 histories of each passed | Each also takes the turns out. Seed 597 catches the first. Seeds 1823 and 3672 catch the second, and 3,672 was the slowest hunt before. With only the turns taken out, seeds 1 to 1,600 of both workloads pass |

The two guards that those last patches remove now matter only in a busy lane, where the model found no history that needs them. The first was also tried under tiny limits, and 2,000 histories passed.

## Narrower, by a recorded cost

These follow a change of the product, so the old check would fail on right behaviour.

| Check | What it now lets pass |
| --- | --- |
| The judge's `check_wait` | A row that waits for a held one which it would feed, beside another copy, and a wait that only an invoice's returned cash explains. [The model's table](reference-model.md#what-it-checks-and-excuses-in-release-06) has the first, and the manual has both rules |
| The judge's `check_payment_behind_draw` | A switch that a later one has withdrawn. The two checks of the order of switches are stricter for it |
| `ReturnedPair.EndsAsInOneWallet…` | It no longer requires that the payment commits behind the repayment, which was ANSWER-8 itself. It still compares all the books |
| `tests/sim/loan_check.cpp` | It asks the product's `payable_on` what a payback passes over, so it cannot find a mistake there. `tests/loans` works that out with no shared code. Paybacks that pass nothing are checked as before |
| `tests/promises` and `tests/sim/books.cpp` | A cancellation that no clerk entered. The simulator allows one only for an acceptance that was late. The promise check allows one for any payment that was undecided at a stop, or at a cut that left too little, even if that payment still fitted |

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| `take-any-date`, `date-seals-by-the-leaders-clock` | Only a line number and a constant's name changed. `allows` is still the one place that refuses a date. The first was caught by 2 of 400 seeds, and the second by seed 3 and others of the first 100 |
| The other planted patches | Each plants the same fault in today's lines. Two of the judge's now name `--invoices`, which is the workload that meets them. Of the judge's 22, the three above were mended, `refuse-ahead-of-a-gain` was not hunted, and the other 18 were caught. Nor were the simulator's others |
| `bug_HOST_10_*`, in 3f52e294 | Its checks and waits are the same, and the wallet still sleeps and wakes in the outage. The new draw only keeps an idle merge out. No test has a hosted wallet that merges in an outage |
| The source changes of b7f596b7 | Each read-back allocates its own buffer, and reads as before. A call's mark is noted and looked up under one name. A mark that 0.5 saved no longer matches, but a group's members restart together at the upgrade, so none of them sends such a call again |
| `wait_until_ready` of the test wallets | It also waits out the first doubt about the date. `NoWireIsTakenAfterAJump…` tests a call during a doubt |
| `ASlowClock.*`, `bug_ANSWER_20_*`, `bug_ANSWER_21_*`, `bug_BOOK_17_*`, `bug_BOOK_18_*` | They lost their marks, and the first gained cases |
| `tests/loans/audit.cpp` | A payback that names an unaccepted payment must now fail, and an extension must commit just if its loan is there |
| `tests/sim/change_faults.cpp` | Two founders always go back, where it was one or two. The other three lose power |
| `tests/sim/lying` | A recovery may no longer lose a seal that was served after its draft. The liar has three more tricks, so seeds tell other stories |
| `tests/sim/final_lines.cpp`, `lenders.cpp` | The oracle books a line again without a cancelled acceptance. Clerks enter whole wires, as real ones do |
| The judge's `once`, `own_cash` and `no_false_refusal` | They go by each invoice's own cash. A retry's `no_cash` was always excused, and now is only if it exceeds its draw |
| The judge's driver | It expects a plain payment to wait for its draw in fewer cases, as the changelog says. `had_left_before` gives a draw to the retry that sent it, which is still held to every check |

## Dead code

The two programs were linked without optimisation and with `--gc-sections`, and the sources were searched for names that are only declared or only written. That found three functions and one field, which are deleted.
Every setting is read. What else neither program reaches is the tests' fakes and a few accessors that tests use. The search does not find a branch that is never taken.

The greeting, and `pledger status` for validators of 0.4, serve parts that have yet to be upgraded. Each is a recorded bug's fix, so they stay.
