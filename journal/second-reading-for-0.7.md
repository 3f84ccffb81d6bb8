# A second reading of the fault tests that changed in release 0.7

**What was read,** by a reader who wrote none of it: every removed or changed line from 43f3483d to c59ae49c in `tests/faults`, `promises`, `sim`, `judge`, `loans`, `recoveries`, `hosting`, `bugs` and `lying`.
So were the changed lines of the upgrade's rehearsal, the runbook's tests, and the stories of faults beside the validator, consensus, the store, the host and the planner. The tests of files, the page and the API were not read, but for those named here.
A verdict is by reading, unless it names a run.

## Looser, and now mended

| Test | What was looser | Now |
| --- | --- | --- |
| `judge/promises.cpp`: `was_overtaken` | Any thaw excused the withdrawal of a grant or a draw-and-pay. After a restart, so did a colleague's mere entry | A later request must have committed, or been refused for the freeze that then ended. The colleague's must have committed. Every answer must give the ledger's reason (e139ee7f, 505314b8) |
| The same: `may_be_settled` | A later payback of one cent excused telling nobody to wire a loan | The later paybacks and write-offs must add up to the loan (e139ee7f) |
| The same: `check_order_of_bookings` | Bookings whose shares commute could pass each other, even if the first awaited approval. This reading missed that. A planted bug that was no longer caught showed it | Only those that are on their way together may (22d2df3b) |
| `promises/service_checks.py` | Any request could end as `overtaken`, and in format 3 as withdrawn, unasked | It needs a later request of its clerk or file, and a cause that the manual names. Two doctored records show that this can fail (9e4d357d) |
| `browser/catching_up_page_test.py` | Its mark for LAG-29 let a restore's count stand still | The bug is fixed, and the test is as it was at 43f3483d (014231e9) |
| `promises/lending.py`, `loan_checks.py` | `old_format` was retried for any request, on any ledger | Only for servicing, on a ledger that was founded in format 3. A doctored record shows that this can fail (59182a2a) |
| `faults/__main__.py`, `promises/report.py` | `--known-bug` could excuse a whole check, though nothing used it any more | It is deleted (59182a2a) |
| `faults/CMakeLists.txt` | Every tour of 0.6 played format 3, and now none did, though an upgraded ledger has it. `--hub` had been taken out of the tour of groups after a failure | One tour starts in format 3, and the hubs are back (59182a2a) |
| `faults/hub_faults.py` | The fault skipped itself if no order went in 15 s | Alone, it fails the run. In a storm another fault may still stop it, and the record then says so (59182a2a) |
| `loans/audit.cpp`, `history.cpp`, `between_banks.cpp` | A wire's charges were read from the ledger, so what the history showed went unchecked. The model asked the product which format books by value dates. For BOOK-48 a whole run of bookings could then take any order | The history is compared again, the model knows the format by itself, and only a booking that was planned again may leave its turn (9d77da03, dfe73bac) |
| `upgrade/rehearse.py` | It had 10 clerks where 0.6 had 16 | It has 20 (ee30bdb5) |

## Still looser

| Test | What it lets pass |
| --- | --- |
| The judge's random histories, and the planted `pass-a-dropped-transaction` and `pass-on-an-unconfirmed-view` | A request that was overtaken for a true cause, though the wallet could have avoided passing it. In 0.6 the histories caught both faults as a broken order. Now only the scenes `RoomThatIsGone` do, [as was run](release-checks-for-0.7.md#planted-bugs-that-had-gone-blind) |
| The planted `lead-from-before-a-change` | The simulator's seeds no longer catch it, and only stories of old disks do |
| The marks of ANSWER-86 and ANSWER-87 in `judge/CMakeLists.txt` | They are new tests of open bugs, and weaken no old one. But any failure of their seeds passes for the bug |
| `scripts/race-check` | A race inside ICU's second library, which is not instrumented. Its first was left out already |
| `hosting/host_group_test.py` | The case of a damaged store has three tries, of which one must see no election. The test is new in this release. Each try still demands the right books and no resignation, so only a fault that changes the leader in another way, and not every time, would pass |

## Narrower, by a recorded change of the product

The old check would fail on behaviour that the manual now describes.

| Check | What it now lets pass |
| --- | --- |
| `judge/promises.cpp`: `was_overtaken`, and `scenes_test.cpp` | A request that is withdrawn as `overtaken`, where 0.6 let it be refused out of order ([ANSWER-7](log-of-outcomes.md)). A later request must have gone ahead, or the wallet restarted, and somebody else must have acted. An image that was put back after that later one had left is a cause too (c41a1535), and 0.6's model had no images. Four scenes expect that withdrawal, and `can_swap` counts only a refusal |
| The same: `check_wait` | A row that waits for a held one which it would feed, also with no second copy (ANSWER-51) |
| The same: `is_overruled` and `check_switches_across_copies`, two scenes and `paused_copy_test.cpp` | A stop that outlasts another copy's later resumption, since [no clock decides](copies-without-clocks.md) any more. No stop may now be withdrawn, which is stricter |
| The same: `check_order_of_bookings` | One clerk's bookings that commit out of order, if they were on their way together and their stated shares make them commute |
| `judge/one_by_one.cpp`, in 119b57b8 | A request behind a row that it repeats from another file counts as waiting for the approvals above that row. It then holds no money, as one behind a held row of its own file does |
| `sim/approvals.cpp` | An approved request that ends as `overtaken`. The simulator does not ask for the cause, which only the judge's model and the promise check do |
| `sim/books.cpp` | A payment that is tried again after its acceptance was cancelled |
| `sim/loan_check.cpp` | A payback that keeps its shares, if the ledger's keys show that it was out of turn, and a waiver that keeps its loan. It now also checks credits and named write-offs |
| `sim/lying/trial.cpp` | A term that its sound leader ends by handing over to a place that is truly better. Without regions there is none, and the check is as before |
| `loans/audit.cpp` | On format 3, the refusal of a wire that no name can steer (BOOK-35). On format 4, any split in a run of bookings beside one that failed for good, though each share must still be owed. That is [the window's cost](a-window-of-keys.md#what-it-costs), and the manual has it. The model also reads a payback's form from the ledger, where it used to guess it |
| `bugs/copy_bugs_test.py`, `election_test.cpp` | The marked checks of COPY-1, COPY-3 and READ-1 are gone, since those are [proved to be limits](what-one-disk-cannot-know.md). They were expected to fail, so nothing that passed is lost |
| `bugs/lag_bugs_test.py`, `membership/no_shows_test.py`, `membership_test.cpp` | Three founders may now grow only to six. So LAG-10's forty validators come three at a time, with the same forty gone in the end and the same limit, and five founders call off four joiners |
| `ShortHistory`, `NothingIsErasedWhileTheHistoryCannotBeRead`, `bugs/survivors_bugs_test.py` | Validators keep the newest 128 seals whole, so the first leaves 128 where it left 51, and both lost their mark for EPOCH-5. The wallet is no better than it was: it still waits if the only holder has lost one of those |
| `host_test.cpp`, `follower_test.cpp` | Their bounds on a store's growth leave out the day's undo log and the index of seals |

## As strict, or stricter

| Files | Verdict |
| --- | --- |
| `faults/`: `catalogue.py`, `delay_line.py`, `network.py`, `rig.py`, `schedules.py`, `staged_test.py`, `group_faults.py`, `host_faults.py` | They gain regions, an archive and a host's group. Without those, each fault and wait is as before |
| `faults/`: `doctored_test.py`, `documents_test.py` | More cases |
| `promises/`: `chain.py`, `wire.py`, `forge.py`, `raw_client.py`, `ledger_checks.py`, `council.py` | They read two formats. A row must be in its seal's, and a root from before the switch must be stale, which is stricter |
| `promises/`: `loans.py`, `parties.py`, `orders.py`, `payments.py`, `record.py`, `plan.py`, `standing.py`, `wiring.py`, `README.md` | They add servicing, wire orders and a file's count of rejected rows |
| `promises/`: `groups.py`, `host.py`, `https.py`, `recorder.py` | They add a host's group, sessions and sign-on. A call is still sent at most once |
| `promises/processes.py` | A wrong calendar no longer shifts the monotonic timers, which was a fault of libfaketime. The offsets are the same |
| `sim/`: `faults.cpp`, `relay.*`, `relay_links.*`, `world.*`, `sweep.*`, `sim_main.cpp`, `report.h`, `CMakeLists.txt`, `lying/order_tricks.cpp`, `lying/stage.*` | They add distances, which are zero without `--regions`, and two promises |
| `sim/`: `simulation.*`, `founding.*`, `office.*`, `lenders.*` | They add an archive, carried stores and servicing. The seeds are the same and tell other stories, since there is a fourth format. Two in nine now found a ledger in the newest, and half of the loans' seeds play format 3 |
| `sim/validators.cpp`, `validator/testing/story.cpp` | They turn the new doubt about a jumping clock off, so that those faults bite as before. `JumpingClocks` tests the doubt |
| `sim/read_ledger.*` | A second reading goes on where the first ended. Each seal is still read from every validator |
| `sim/lying/oracle.cpp` | It allows the index of seals to change, and only at a block's first seal |
| `judge/`: `one_by_one.*`, `random_script.cpp`, `script.*`, `site.*`, `world.*`, `play.cpp`, `record.h`, `judge_main.cpp`, `CMakeLists.txt` | Stricter. A passed request must commit, crossed refusals are excused only in format 3, and there are images and two new kinds of history |
| `judge/promises.cpp`: `without`, in c41a1535 | A payment that is left out takes its return with it. The model's cash had gone negative |
| `judge/office.cpp` | The driver no longer gives a repeated call the draw of an open try. That draw is still checked, as the try's |
| `loans/`: `line_model.*`, `history.*`, `between_banks.cpp`, `audit.h`, `loan_main.cpp`, `CMakeLists.txt` | Stricter. Every loan is compared after each wire, and the journal must balance. Odd seeds play format 3 |
| `loans/audit.cpp`, `history.*`, in c59ae49c | Seed 9417084 failed, since the model had sorted two copies' runs of bookings as one. A whole window now ends a run, and shorter runs allow fewer orders |
| `faults/network.py`, in e97f3f37 | Two faults may cut one link, which heals when the last of them ends |
| `recoveries/` | It was `recovery_replay_test.cpp`. Every story and seed is kept, and releases are now compared too. Two stories were renamed, and now expect a new draw to wait for a lost release's room |
| `bugs/`: `book_`, `correction_`, `image_`, `ledger_`, `lost_credit_` and `nearest_and_witness_bugs_test.py` | They lost marks and gained cases. BOOK-5 names format 3, which is the only one that has 0.5's proofs |
| `hosting/`: `host_case.py`, `host_joining_test.py`, `host_routes_test.py`, `CMakeLists.txt` | They add checks. A host that cannot read its backups must now refuse until its operator trusts the disk |
| `consortium/leaked_seed_test.py` | It waits until the new wallet is ready before it asks. The checks are the same, and no promise says that a wallet answers sooner |
| `NoDamagedPageGivesAWrongValue…` | Its floor of failed reads fell from 10 to 5, since the five zeroed pages must now be noticed at the opening |
| `Runs.FreezesFailuresApprovalsAndRestarts…` | It plays 500 seeds where it played 400, to meet a floor on what it has tried. The first 400 are the same and as strictly checked, and [the count was traced](log-of-outcomes.md) to chance |
| `certified_feed_test.cpp`, `slow_names_test.cpp`, `short_of_shards_test.cpp`, `light_flood_test.cpp`, `recovery_test.cpp` | They lost marks, or demand more. The floods without watermarks now name format 3 |
| `tests/lying` | No line was changed or removed |
| The planted `give-a-shared-row-no-place`, `judge-on-an-unconfirmed-view`, `pass-a-repayment-of-returned-cash`, `acknowledge-before-syncing`, `dial-two-dead-relays`, `forget-a-move-at-a-restart`, `take-a-cosigners-word-from-the-origin` and `count-a-hung-follower` | Each plants the same fault in today's lines, and the last takes out a second guard too. [The release checks](release-checks-for-0.7.md) hunted them |
| `sim/lone_faults.*`, in d79a75a2 | The old check took a true status for a false one during a planned move of the lead. For at most a second after such a move the margin may now be understated, and never overstated. The exact check follows |
| `ReturnedInvoice.IsNotRepaidWithALaterDraw`, in 4dec39a5 | The wallet became quicker, so the scene no longer staged its race. Its jam moved to the other copy. It expects the same refusal, and also that the draw commits. The old timing is kept as a scene of its own |
| BOOK-41's test, in 9d77da03 | It was staged anew, since it had passed without its fix |
| `fuzz/pool_requests_fuzzer.cpp`, `messages_fuzzer.cpp` | The API need not show the marks that a wallet sets by itself, but a disclosure must now carry them all |
| `signing_test.cpp` | A batch's two commits must still be neighbours, in either order, since format 4 mixes an entry's rows |

## The outside checker

Its new excuses were read too, though it is no part of this repository. Most follow rules that the manual gained in this release. Two were too wide, and were narrowed.
One excused a refusal by leaving out later grants while it kept the cuts and payments that had rested on them. The other took any received row for a cause of `overtaken`.

## The arguments that no fix exists

| Bug | Verdict |
| --- | --- |
| [BOOK-35](bugs/BOOK-35-a-wire-repays-a-loan-that-is-not-paid-out.md), before the switch | It is proved that no message makes a borrower of 0.6 book such a correction rightly. But the argument had dismissed a refusal, which need not be for good. A clerk's correction is now refused, with its remedy. The wallet's own corrections and a copy of 0.6 have no fix. A set-off between two banks still has the fault, for reasons that fall short of a proof |
| [ANSWER-30](bugs/ANSWER-30-two-copies-refuse-crosswise.md), before the switch | Beside a copy of 0.6 there is no fix, since that copy's refusal can rest on its own transaction whatever ours does. Between copies of 0.7 there is one: the rule of 0.6 with no exemptions, which costs a seal for each such refusal. Copies that have met now follow it. For those that have not, it would slow every lone wallet, so that remainder is a trade-off and no proof |
| [EPOCH-5](undoing-first.md#going-back-epoch-5), without an archive | The journal has no proof, and claims none. A wallet can undo a day or 64 MiB, and any such bound leaves a remainder. Keeping all would end it, at a cost in disk for every wallet. It stays an open bug, which needs a recovery that loses both that much and the old history |
| [What the order of rows shows](the-order-of-rows.md#why-the-rest-has-no-fix) | It holds for a delay that moves a row to another seal, which is all that it claims |

## Dead code

The product grew by about 34,500 lines in this release. The pool has 9,500 of them, the service 3,300, the validator 3,000, and the archive, groups, the wallet and the host over 2,000 each. Almost none of it is dead or written twice.

| Search | Found |
| --- | --- |
| Both programs, linked without optimisation and with `--gc-sections`, against all their objects | One function that nothing calls. The rest serve tests, and are mostly the fake disk and store |
| Every inline function of every header, compiled with `-fkeep-inline-functions`, against the programs | Four more, of which two had only tests as callers |
| Fields that are only written, virtual functions that nobody calls, headers that nobody includes, error codes that are never given, and unused names in Python, JavaScript and CSS | None |
| Each function against every other, by the share of their runs of five tokens | Three copies of the metrics' registry, two of `Store::clear` and one of `read_clock`. They are merged. The other pairs are under 20 lines, and differ in what they do or in their types |
| Code that names a release before 0.6 | All of it reads stored data. Three comments still spoke of old peers, and are mended |
| Files of over 500 lines | The drafting of a recovery act had four jobs, and now has a file for each. The others have one job each |

These searches do not find a branch that is never taken. Format 3's rules, the borrower's greeting and the older wire version stay, since release 0.6 needs them.
