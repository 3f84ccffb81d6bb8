# A second reading of the fault tests that changed after release 0.4

A fault test may be replaced only by one as strict, and someone who did not write the change must check that. These are the verdicts, as of 19ee7d15.
No replacement was hiding a fault of the product. Five had become weaker, and were tightened.

## Weaker, and now tightened

| Test | What it let through | Now |
| --- | --- | --- |
| The reference model's `is_simultaneous` | It passed over any repayment in a retry's own transaction, and left their order to the search. But the search's books know no references, so it let a retry pass its own clerk's earlier repayment. That is paying with another invoice's cash | A repayment that the retry follows is never simultaneous. In a new scene, the planted bug `pay-with-cash-that-is-being-repaid` passed the old model and breaks `own_cash` in the new. The true wallet passed 3,000 histories and 2,000 races |
| The liar's `replace_disks_of_misled` | It wiped halted validators every second, however often. One that halted again for no reason would have been wiped until it stopped doing so | Each may need a new disk once. Seeds 300001 to 303000 pass |
| The promise check's `payments_wait_for_their_draws` | A pair whose halves were in two transactions fell back to the rule of 0.4 | They must share a transaction and an outcome |
| `leaked_seed_test` | It compared the new wallet's history with the thief's, in place of the owner's. Both are restored from a seed, so a fault of restoring would have been in both | The thief's must also be the owner's own, with the theft added |
| `Hints.MoreTransactionsForOneMember…`, from `EQ` to `GE` in e319bd84 | Any number of proofs. The reason was sound, since an idle merge may run beside the eight grants | It also counts exactly one proof for each grant |

## Planted bugs

| Patch | Was | Now |
| --- | --- | --- |
| `lead-from-before-a-change` | Deleted in 3c559071, though one of its two guards remains. The unit test that was named for it went too | It takes out that guard. Seed 21 finds two histories |
| `skip-the-nullifier-check`, `forget-a-move-at-a-restart`, `drop-a-whole-copy-early` | They no longer applied, and each stopped `scripts/planted-bugs` | They apply, and seeds 19, 4 and 96 catch them |

This [had happened before](bugs/TEST-3-second-reading.md), so `testing_documents` now fails if a patch does not apply.

## As strict

| Change | Why |
| --- | --- |
| `takes_returned_cash` | It only adds a constraint to the search. With the change above, it covers what `is_simultaneous` excuses: a colleague's or another copy's repayment, for which the manual promises only some order |
| The model's other excuses | A refusal must be true without the unread events, and a retry may draw afresh only if its cash fell short or was repaid |
| The liar's drafts and rivals | A draft that drops a certified seal is refused as the command refuses it. Rivals excuse a loss only where an odd set or a lost disk allows them |
| The liar's served seals | Those that a sound validator served must survive, up to the draft of a recovery whose installation asked for `--accept-loss` |
| `lying_process_test` resends, af8aa22f | It still needs 100 answers from each validator, and they now hear more lies |
| The simulator's books, dcd983ac | Only commits that come earlier in the same transaction, on the same line, count. An earlier cut now counts against a later one. `accept-on-an-unconfirmed-view` is still caught, at seed 558 |
| The same books' refusals | A neighbour in the transaction counts once. `refuse-a-release-early` is still caught, at seed 22 |
| A repeated hint as a reason to abort, 6885c5e4 | It needs an earlier commit with that part, side, contract and anchor, and a repeat that commits is a new violation. A straggler's copy gets a random hint, so only its keys can stop it. `drop-keys-one-seal-early` is still caught, at seed 142 |
| The hint's anchor bits, 6885c5e4 | Six bits of the box take their place, so each sample is still 64 bits. A repeated hint alone would now pass here 63 times in 64, but the simulator checks exactly that |
| `lone_faults`, 6885c5e4 | Only the format of its transactions changed |
| One size for each kind of reply, 964afafe | A relay can tell a Fetch from other calls anyway. Transactions, acts and Confirms must still share one size |
| `follower_privacy_test` | It now allows no detail file where it allowed one |
| `outage_test` | It is new since 0.4. It went from showing old balances to refusing them, and one case of an old image became three. A removed clerk's draw must still never commit |
| Comparing loans at the last seal that two wallets have both read | Each still catches up with a confirmed position first |
| The simulator's lock waits for format 2, and `steady_load` compares the rise in `drawn` | No lock could be written earlier, and the count must still be exact |
| The liar's operators replace a validator that is left behind | As strict for safety, and still only once for each. It is weaker for going on unaided, as the runbook is |
| The simulator's `fitted_with_those_in_flight` | A cut counted on its bank's grant in an earlier transaction, and an unread release came before both. The manual allows that race. Only that bank's commits on that line count |

## Later changes

Another reader, who wrote none of them, checked these.

| Change | Verdict |
| --- | --- |
| Two founders go back only if both joiners hold every commit, e0524592 | As strict within the bound. Seed 350200 had two old disks where three founders had grown to five, and [the manual](../docs/developers/consensus.md#disks-from-before-a-change) allows one. Such a run now rolls one back, and must lose nothing. `lead-from-before-a-change` is still caught, at seed 21. But two of five are a minority, and the README promised "any minority". It now names the bound |
| The last fault awaits a switch of formats, 50a4b8e6 | As strict. It uses the same five waits, and every check then reads a longer ledger. The last fault's own transaction was rightly refused under a root from before the switch |
| `come_back` enters all leftovers first, d05eac18 | Weaker in time, and now tightened. A request's 30 s began only when its turn came to be awaited. They now begin before the first is entered. A mixed storm passed with 300 more leftovers at each exporter that has any. Each is still asked after before it is entered again |
| The lender waits for a payment's id, d05eac18 | As strict. The API's description says that the id is null until the seal is read. Each reply is still recorded, and an id that never comes fails the run |
| `may_have_spent` passes over a payment with its own draw, dec2c315 | Stricter. It only takes away an excuse for a second draw or a refusal |
| `FeedSurge` allows 7 s after a stall | It replaced no test, and the manual promises no figure. The bound was set after a hope of 4 s was missed, as [its entry](a-step-in-load.md) says. It lies between the 5.0 s recorded there with the fix and the 13 s without, on virtual time and fixed seeds. Handshakes have a bound of their own |
| The simulator's write-off counts on [an acceptance in its own transaction](light-wallets.md#in-the-simulator) | As strict. It applies a transaction's requests in their order, as it did for cuts, and counts earlier write-offs and paybacks too |
| A seal between the two copies' starts in `LineOrder`'s test of a stop | As strict. Its assertions are the same, and without the seal a shared hint sometimes ended the race that it is about |

## A third reading

A reader who wrote neither the code nor the earlier readings checked what those had left, as of 70a8de36. Again no change was hiding a fault of the product.

### Tightened

| Test | What it let through | Now |
| --- | --- | --- |
| The planted bug `miss-an-old-nullifier` | Its line comes twice in `run_tree.cpp`. As the code moved, the patch came to change the loop over filtered runs. So it planted a gross bug in place of its rare one, and nothing showed that the simulator reaches runs with no filter | It names the line above, and seed 543 catches it. `testing_documents` fails if a patch fits two places |
| The planted bug `erase-at-a-fork` | It only added lines, so it applied at any place. It was still at the right one | It names the line above |
| `BesideAnotherHistory.TheOneThatHasItKeepsItThoughItsRunsAreBad` | Its forerunner also required the old verdicts and new commits | It requires them after the operators' steps |
| `loans_follow_the_manual` | A wallet that listed no line, or a line with no `paid_out`, met no comparison | Each side must list exactly that line. A doctored record shows that it can fail |
| The lists of promises and known faults | Whole suites and paths were not checked, and one suite was gone | They are checked |

### The tests of validators that were removed

Each was compared with its successor.

| Tests of 0.4 | Successors | Verdict |
| --- | --- | --- |
| Fourteen on two old disks from before a change, the listening and the late joiners | `OldDisksAcrossAChange.*` | **Weaker, because [the promise is](bound-on-old-disks-in-the-core.md#the-decision).** With the joiners up, 0.4 bore two old disks where three had grown to five. Now a joiner must connect first, which it did in six of six runs of `image_before_a_change_of_validators`. For one old disk the new tests are stricter, since the joiners may stay away |
| Four on the operator's override | `Recovery.AColdStartNeedsHalfTheVotersAndTheBound`, and three that were renamed | As strict, with the ledger's bound in its place |
| Ten on logs that lack the starts, and on leaders of 0.3 | `Recovery.ALogThatSkipsKnowsTheStartsAtOnceAndAfterARestart`, two on one that has just fetched seals, and `ASurvivorThatSkippedTheRejoins.*` | As strict. A log that skips now gets the starts in the same step |
| Two on calling a change off beside 0.3 | `ChangingValidators.ATriplingIsCalledOffThoughAMemberIsDown` | As strict. No call-off waits for an upgrade any more |
| Six in which one that differs erases its ledger, or is copied | `Divergence.*`, `DamagedTail.*` and the one above | As strict, with a halt in place of the erasure. A seal with no certificate must now not even be fetched |
| Three on damaged inodes, and seven on renewing a folder | The three, and three tests of `FileSystem` | As strict for the data. **Weaker for going on unaided:** the operator must run `fsck`, as the runbook says |
| A laggard gives up its standing | It must keep it | The same scene. One peer's word may no longer take a standing |
| A lookup beyond the filters' budget takes 1.06 reads | Up to 1.3, with a quarter of that budget | A figure of speed. Every answer is still checked |
| Three on seals that one validator signs or two contradict | `CertifiedFeed.*` and two tests of the relay | As strict, with certificates in place of their word |

### As strict

| Change | Why |
| --- | --- |
| The simulator's check of shards, 0d8160eb | Only the content has agreed hashes now. The check rebuilds that from shards on the disks, requires those hashes, and compares the whole shard. One bad shard among them fails it. It is stricter for a joiner's shard, which it used to pass unread |
| The planted bugs `change-voters-in-one-entry` and `record-a-segment-with-few-holders` | Each also takes out the followers' new check, without which its bug cannot happen |
| `refuse-a-release-early` | It is now another false refusal of a release. The early one is the judge's `refuse-ahead-of-a-gain` |
| The other mended patches | Each takes out the same guard, and must break the same promises |
| The promise check's mixed runs | They only add members, faults and checks. They cannot open the pool's total, so a run without `--mixed` is still needed |
| The harness's resets of a restored wallet's token | It has lost one excuse, and gained one that needs both the command's warning and a 401 |
| The model's `lives_off_later_ones` | It only adds a constraint. 9,000 histories on new seeds, from 8810001 and 8820001, passed at 7146d504 |
| The followers' fixtures fix the [phase of waypoints](waypoints-phase.md) at zero | That is the schedule which they had, and no assertion changed. New tests have other phases |
| The promise check calls a host's operator routes under `/v1/host` | Only the path changed |

Two tests were still marked as expected to fail, for [OPS-42](bugs/OPS-42-bad-backups-that-passed.md) and [READ-1](bugs/READ-1-a-minority-that-hears-late.md). Both are stated limits. The marks are gone, and what does hold is still tested.

## A fourth reading, file by file

A reader who wrote none of the code, tests or earlier readings compared these with 3e96f673, as of 314838cb.

### Weaker, and now tightened

| File | What it let through | Now |
| --- | --- | --- |
| `tests/hosting/host_faults_test.py`, e455f02e and 41fa0713 | The first turned off UBSan's check of types for the whole file. The second skipped the test of a lack of descriptors under UBSan, so CI never ran it | It runs since ac761723 |
| `tests/promises/wallet_checks.py` and `tests/sim/books.cpp` | A refusal may rest on what its own transaction takes. That counted the payment of a `draw-and-pay` and not its draw, so any pair beside a false `no_cash` excused it | A payment beside its own draw excuses nothing. The doctored record `blame_a_pair_for_no_cash` passed the old check |
| `tests/fuzz/relay_fuzzer.cpp`, 95de84c0 | A relay may rightly give another certificate than a validator would. But one that never gave any passed too | It must give one unless a validator lies |

### As strict

| File | Why |
| --- | --- |
| `src/member/service/api/health_test.cpp`, e455f02e | The flood grew from 90 rows to 120, and both looks kept their times and assertions. Slots fetch 90 in about 49 s, so the first look, at 45 s, sometimes found the flood rightly over. The second look is now harder to pass |
| `tests/sim/lenders.cpp`, d9c21636 | While a line is under correction, its clerk enters a payback without asking for the split, which the wallet refuses then. The payback is still entered, and no check changed |
| `tests/judge/one_by_one.cpp`, 5f5e5d98 | `lives_off_later_ones` is one more condition on an order, so its three exemptions can only fall back to the older model. They are a race that `explains` must excuse by itself, a wait for approval, and books that others had already overdrawn |
| `tests/judge/books.cpp` | It is new, and replaced no test |
| `tests/fuzz/recovery_sheet_fuzzer.cpp`, 95de84c0 | It folds the case of the input only. A key that is found must still be on the sheet, letter for letter |
| `store_file_test.cpp` and `election_test.cpp`, d1aeeef1 | Each lost only an assertion that had to fail. A mix of two backups from before 0.4 is still taken, which the changelog's steps say, and the follower must still know by 3.1 s. Nothing that passed is untested, but no test now shows those two limits |
| `remaking_test.cpp`, `documents_test.py` and `loan_checks.py`, d1aeeef1 | They gained assertions. The last reads `written_off` only at the bank, and a borrower's line has no such field |
| `tests/sim/simulation.cpp` | It adds runs with light wallets and loans. Ledgers start in three formats in place of two, and the waits are the same |
| `tests/sim/books.cpp`, apart from the above | Each new excuse names commits of the same party on the same line, in the same transaction or in flight |
| `tests/sim/change_faults.cpp` | As strict within the bound on old disks. It is weaker beyond it, as the promise is |
| `tests/sim/history_check.cpp` | It compares every byte of every shard with one that it rebuilds from content with the agreed hashes |
| `tests/sim/report.h` | It only gains promises and counts |
| `tests/sim/planted/dial-two-dead-relays.patch` | Only paths, line numbers and `.` for `->` changed |
| `tests/promises/wallets.py` and `tests/faults/rig.py` | A wallet that takes its copy for a restore is no longer excused. A lost token is, only after the command's warning and a 401. Hosts' disks are searched too |
| `tests/promises/recorder.py` | It only adds members. The wallet by which the others are judged is never light or hosted |
| `tests/faults/doctored_test.py` | Each doctor runs in exactly one of its two runs, and CI has both |
| `tests/promises/README.md` | No promise is gone. Three are narrower, as the product's are: old disks count within the ledger's bound, a refusal may rest on its own transaction, and a cold start needs the bound or an act |

### Changed after that

| File | Change | Verdict |
| --- | --- | --- |
| `tests/sim/lying/aftermath.cpp` and `stage.cpp` | The operators install a recovery act again where a validator's status asks for it | As strict for safety: served seals must survive as before, each validator gets one more installation, and the 60 s stand. It is weaker for going on unaided, as the runbook is |
| The planted bug `date-seals-by-the-leaders-clock` | It also takes out the followers' guard, and `take-any-date` takes out that alone | As strict. The leader's rule alone is held by the `SealTime` tests |
| `may_follow` in `tests/sim/books.cpp` | Seed 9600499, on six validators, tried a resumption again after a stop that its own transaction resumed. The check looked only between transactions, and missed that stop. It now requires the opposite request itself, committed between the two rounds | Stricter, as [the fifth reading](#a-fifth-reading) found |
| `tests/sim/loan_check.cpp` and `simulation.cpp`, e34587d2 | A line under correction is checked as a copy of its tables finishes it | As strict. The sums are the same, other lines are read as they stand, and the real wallet must finish within the old limit |
| `tests/sim/lenders.cpp`, 9f0af4ba | Any refusal of a split books the wire as principal | As strict in its checks. It was a crash for a reason other than a correction, which `tests/api/loans_test.py` is left to find |

## A fifth reading

A reader who wrote none of the code, tests or earlier readings checked these.

| Change | Verdict |
| --- | --- |
| `may_follow` in `tests/sim/books.cpp`, 45c90d60 | Stricter. It needs the opposite request, committed by that bank on that line between the two rounds. The one seed of 2,000 that still failed was [a fault of the wallet](#the-seed-that-still-failed) |
| `is_short` there, and `refusals_are_deserved`, 45c90d60 | Stricter. Each only loses an excuse |
| The relay's fuzzer, 45c90d60 | Stricter. With no liar, a missing certificate now fails it |
| The liar's oracle remembers committed entries, a4ab5e89 | As strict. A split excuses a stall, so a false one would matter. This one needs two sound validators that each committed another entry at one index and term, after the liar has led. It is not consulted after a recovery, and it brings on the checks of rivals and evidence |
| Lines under correction, e34587d2 | As strict, as above |
| `Office::has_returned_all` and `lenders.cpp`, 79f10cde | Stricter. Unasked refunds and repayments must now end within the old wait, and a split may fail only with `catching_up` |
| `ReturnedInvoice.IsNotRepaidWithALaterDraw`, 651d7e42 | It replaces a scene with the same timing and the same refusal. It no longer asserts that the later draw commits, but the model must still explain that outcome |
| The light wallets' tests, 197bc3f8 | As strict. Two loops moved to the fixture |
| The host's lack of descriptors, ac761723 | Stricter, since it is no longer skipped. Only UBSan gets the spare pipes, and the limit and assertions are the same |
| The judge's driver, 4b0b2603 | As strict. It ties a `try_again` to the next round only after another copy's refusal that this wallet had read. A retry after a commit gets no such excuse |
| The alerts' story of full disks also expects `ValidatorNotReady` | As strict. It still needs the exact set, and the manual has said since 0.4 that readiness needs room |
| The renewed planted bugs, 89e975b1 and 6690341f | Each was run, and is caught |
| `ReplyPacerTest`, ef0ae13b | It is new. Its upper bound rose from 44 to 47 before it landed, and its lower bound is what shows the fix |
| The benchmark's delay provers run at normal priority, 065d3f54 | No proof is cheaper or ends before its second. But a comparison across that commit also measures this change of the benchmark |

### The seed that still failed

In `--validators 4 --seeds 9600665`, a clerk stopped a line, and a file then resumed it. Both transactions were dropped before they were sent, and only the stop lost its turn.
So the resumption committed first, and the line ended stopped. That is fixed in 9088a8e6, and the check was left as it is.
