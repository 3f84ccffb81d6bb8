# TEST-3: a second reading of every test that changed after release 0.3

**What was read,** apart from the work that made the changes: every change from 59d64fe to 9d69a97 to a test, fake, harness or check of the simulator that release 0.3 had. No test file was deleted or renamed.
Files that are not named here only gained tests, options that are off by default, or new signatures.

## Weaker, and now mended

| File | What was weaker | Now |
| --- | --- | --- |
| tests/sim/auctions.cpp | `kWinnerSuspended` passed for any award. `kSuspended` had always passed for any move | Each must match the acts in force at its position, and no move of or award to a suspended member may commit. A new planted bug, which refuses awards that the wallet had taken, fails 6 of 100 seeds |
| mixed_traffic_test.cpp | The one seed of `TwoRunsNeverWaitForEachOther` told another story after the planner changed. With its fix taken out, all 46 tests of the planner passed | It has five more seeds, found among 60,000, and each fails without the fix. The seed of `ARequestThatOthersYieldTo…` still fails without its own |
| lines_across_acts_test.py | `IdleLedgerTest` had gained a second try with 90 s | It is as in 0.3. [TEST-4](TEST-4-fragile-checks.md) has the times |
| put_back_test.cpp | The change that the old image misses had become a new clerk, in place of a removed one | It is the removal again. Meeting the other store first is right, since ignoring an unknown store was GUARD-4 |
| wallet_group_test.py | The survivor's `restored` could have come from the `reset-admin --restored` that the test now leaves waiting | The test also checks that `go-alone` drops that repair |
| tests/runbook/stand_ins.sh | `systemctl stop` succeeded for a misspelt unit | It does so only for a unit that exists |
| acceptances_test.cpp | Its helper read past the end of a history that lacked the entry | That is a failure |
| tests/sim/planted | `trust-an-unsynced-frame` and `lead-from-before-a-change` no longer applied, and `accept-on-an-unconfirmed-view` was taken out at the wrong line. Each stops `scripts/planted-bugs` | All apply and come out cleanly |
| The simulator's `minority_refuses` | Since before 0.3, it excused a validator that read messages late | The excuse is gone, and 5,000 seeds pass. What it hid is [READ-1](READ-1-a-minority-that-hears-late.md), which has an expected failure |
| layers_test.py | Since before 0.3, it skipped four helpers and all of `service/testing` | It skips only unit tests. Four named includes of helpers may point to a later folder, one helper may write an old store, and the product may include no helper |

The helpers that found a whole ledger were not moved to a later folder. That would only move their four includes into the unit tests that use them.

## Changed, and as strict

| File | Verdict |
| --- | --- |
| access_test.cpp | `GuessingIsSlowed…` keeps five free guesses, `throttled`, and the sign-in 2 s later. The 4 s come after a sixth guess, which is new. The address's count could now hide the name's here, but the `Throttle` tests pin that. Signing out is open to anyone, and `SigningOutNeedsThePagesToken…` guards a live session |
| approvals_test.cpp | A restore is confirmed before the rejection, as GUARD-1 requires. The same race has the same checks |
| choice_test.cpp | The rescued refusal was POOL-8 itself. Its successor has the same story and an exact result. The stream's limit fell from 20 s to 10 |
| run_test.cpp | The same workload and 8 s, and the case with one note is back |
| rehearsal.cpp, party.h | They follow the engine's new order of approved requests. No check was lost, but seeds tell other stories, as above |
| forwarder_test.cpp | The test and the header that went served only a leader of 0.2, which no member now links to |
| wallet_group_test.py | The old test of a repair demanded OPS-2. Its successor still sends the repair twice, and checks more |
| changed_files_test.py | It is newer than 0.3. Its old changes got other seeds when it grew, and its earlier version, with the old seeds, passes too |
| memory_file_system.cpp | It is harsher after a failed sync. Opening for update now syncs, which is kinder, but the real one does just that, and `trust-an-unsynced-frame` is caught |
| memory_storage.cpp, memory_disk.cpp, fake_network.cpp | New faults only. A group's copies in memory always pass their check, which `MemberDisk.ACopyWithADamagedPage…` tests on a real store |
| storage_test.cpp, log_test.cpp | They follow the moved note and `set_aside`, with the same checks |
| backup_folder_test.cpp | The old names were LOSS-11. The new ones are exact, and a new test checks which contents are kept |
| period_ends_test.cpp | Nothing skips an end now, so it plants the row that 0.3 wrote. Its checks are the same |
| vectors_test.cpp | Every old pin is kept |
| lines_test.py, upload_test.py, lines_page_test.py | They demanded WIRE-15's exit codes and POOL-4's two rows. The new values are as exact |
| tests/promises | An error in a check is caught only after a mishap, and counts as broken. `set_off` is exact on every line |
| tests/sim/books.cpp, final_lines.cpp | Less is kept for a cut, so fewer refusals pass. TEST-6 lets more pass, rightly: the old model called a refusal false where `check_reserves` forbids the commit |
| spreadsheets_test.py | The test of the longest result keeps its check that the preview succeeds, and its limit for other files. No test has a wallet that holds all 200,000 rows, but the trial's script does, and passes |
| tests/sim/faults.cpp | There are three more faults, so each seed tells another story. Seeds, sizes and deadlines are the same |

## What is left

- Of the 29 planted bugs, ten were hunted and nine were caught. 2,000 seeds did not catch `lead-from-before-a-change`, for the reason in [TEST-7](TEST-7-a-fault-that-never-struck.md).
- The simulator judges an auction's refusals only once they are on the ledger. A first planted bug, which refused every award at its entry, passed 2,000 seeds.

## Trials' scripts that can no longer pass

Each bug's file says why, and each reason is sound.

| Bug | The project's test | The script, changed only to follow the fix |
| --- | --- | --- |
| WIRE-2 | Stricter: `test_a_colleagues_second_attempt…` has the same story, and demands both exit 1 and the colleague's name | Passes unchanged. Only its verdict is not its last line |
| WIRE-6 | As strict: it loses the answer of the attempt itself, and demands exit 2 and just two payments | Passes when it loses the second connection's answer |
| WIRE-9 | It plays the earlier member with a link of version 1, so CI runs no earlier program | A new one upgraded one member of a real group of 0.3. That member neither led nor followed, and a stop outlasted the whole upgrade |
| WIRE-10 | It follows the new steps to a repaid line, and demands the words "no other wire". It has its own copy of the steps, so it would not notice a change to the manual | Not run: it would be that test |
| WIRE-13 | Stricter, since it takes the filter from the manual | Passes with that filter |
| WIRE-14 | As strict, with no race | Passes when it demands `not_rejected`, and both true outcomes |
| LOSS-18 | Stricter, since it runs the runbook's own block | Passes with the block's `mkdir` |
| STORE-7 | It checks only the message. The runbook's test replaces a member, and `wallet_group_test` has the script's control | Not run: a member without its key must not be let in |

# The changes from faebc84 to aa82a57

**Read by** another reader, who wrote none of them. No test file was deleted, and no deadline, size or seed of an existing test was loosened. Files that are not named here only gained tests or options.

## Weaker, and now mended

| File | What was weaker | Now |
| --- | --- | --- |
| passing_faults_test.cpp | NODE-2's test had traded its failed sync of the seals for a failed write | `ASyncOfSealsThatFailsCostsNoStanding` fails just that sync, at a leader and at a follower, and checks that this is what stopped the validator |
| The planted bug `lead-from-before-a-change` | It takes out two guards. That is right for a planted bug, whose job is to show that the simulator's checks can fail, and either guard stops it. But with only a candidate's own restraint taken out, every test of changing validators passed | Each of three guards fails a test when it alone is taken out: `LateJoiners.*` for a follower's refusal, `OneWhoseLogLacksAKnownChange…` for a missed update, and `OneThatHearsOfLaterVoters…` for a `VotersReport` |
| runbook_test.py | OPS-15's test checked only a file's name, and OPS-16's did not check that the seed is kept | [OPS-15](OPS-15-a-last-share-overwritten.md) has the new tests |

## Changed, and as strict

| File | Verdict |
| --- | --- |
| tests/sim/validators.\*, scheduler.\* | They only add hung disks and a delay on slow links. The replay thread does not hang with the disk, though it writes seals, so only the fault harness shows that |
| tests/sim/faults.cpp, machine_faults.cpp, group.cpp | Each has one more fault to choose, so seeds tell other stories, and each older fault is a little rarer |
| tests/sim/change_faults.cpp | It is stricter, since its fault now strikes ([TEST-7](TEST-7-a-fault-that-never-struck.md)) |
| tests/sim/leak_check.cpp | It skips a sector only if that cannot be read. Any other failed read still stops the run |
| tests/faults/rig.py, disk.py, group_faults.py, tests/promises/processes.py | They add names, a preloaded disk and faults. The old faults are as they were, though a seed now meets them in another order. `Chance.expect` checks nothing in a storm, but only new checks use it |
| tests/faults/CMakeLists.txt | Each fault test reserves five cores in place of four. No limit or workload changed, but fewer other tests compete with it, so CI's machine is a little kinder |
| offline_test.py, pairs_page_test.py, wiring_page_test.py | They keep every check, and add some |
| pairs_test.cpp, replica_test.cpp, membership_test.cpp, no_shows_test.py | Old tests only moved lines into helpers, or gained checks |
| log_test.cpp, stored_ledger_test.cpp | An expected failure became a plain test. Damaged nullifiers are still met while running, and now at opening too |
| database_faults_test.cpp | A store without its log may now be refused as damaged. One that opens must be exactly at a checkpoint, where any content passed. DISK-3's expected failure gave way to a test that fails each read in turn, with the same demand |
| retries_test.cpp, wiring_test.cpp | Expected failures became plain tests that demand more |
| guesses_test.cpp | Two invoices got other amounts, since [REC-4](REC-4-totals-with-numbers.md) refuses the old ones on purpose. A new test pins that refusal |

## Tests that were seen to fail only later

The files of 43 bugs named a test, but did not say that it had failed without the fix, or said so untried. For each, the reader undid the fix or its deciding line, or ran the old program or text.
A test of each then failed, and its file says which. Four parts of fixes had no unit test, and now have one that fails without them: CORE-6, NODE-7, STALL-9 and STALL-23. OPS-17 had no test at all.

Running a test of the API against release 0.3 mostly proves nothing, since it fails at the first new field of an answer.

**Still without such a test.** OPS-9 and most of TEST-5 changed only prose. CLIENT-3's test stops at another bug's abort without its fix. Where a file names several tests, only those that it says failed were tried.

That reader's own edits to `runbook_test.py`, `deployment.py` and `membership_test.cpp` then had a separate reading. They only move steps into helpers and add checks.

## The tests that changed after 37d61f7

The trials of the record of requests and of groups read these, up to 47deccc. Most were as strict or stricter. Five had lost a case, and each has it back:
a pair that waits for its draw's approver, NODE-11's control and its short log, NODE-12's restart of the relay, that a lost log is told of only once, and a backup's check on a writable mount.
`AForgottenPairOfUnequalRounds` stays narrower, since the order that it asserted can no longer happen.

## The tests that changed in 87afe15, in 5845c0d, and from 47deccc to 3ed1db0f

These had a separate reading too. It went through each commit, so tests that were added and then changed in that span are here too.
No time limit, size or seed was changed to make a test pass. Two tests had their workload changed, and each lost a case. Only `bad_runs_test.py` was run.

### Narrower

| Test | Verdict |
| --- | --- |
| bad_runs_test.py, in 644ef28d | The new draw was the rebuilt wallet's, and is now another wallet's. The first form was wrong: it fails because a restored wallet must be confirmed. But nothing here now draws from a wallet that was rebuilt after the remaking. With `confirm-restore` added, the first form passes |
| `BadRuns.ABareMajorityWithLostDescriptionsGoesOn`, in 644ef28d | It restarted four of seven, and the manual says that so few must wait. So it was wrong. One successor has a bare majority that keeps running, and another has lost descriptions at all seven. Neither has both at once |

Both cases are back. The draw is the rebuilt wallet's again, and `BadRuns.ABareMajorityThatIsRunningMayLoseDescriptionsToo` has both faults at once.

### As strict

| Test | Verdict |
| --- | --- |
| The simulator's last probe, in 8ee204bc | It keeps its twelve calls, its 10 s and its faults. Only its root is newer. A root that is too old is rightly refused, so [TEST-9](TEST-9-a-probe-with-an-old-root.md) was the test's fault. One more read comes first, so the probe starts a little later |
| `give-up-at-a-bad-sector`, in 8ee204bc | It plants the same bug in today's code, and names the same promise. Every planted patch applies. The reader did not hunt it |
| The control of totals in wording_test.cpp, in 286b5c16 | It accepted closing rows `Total 1001` and `Total 1002` that missed the sum, which is SHEET-24. Those very files must now be refused by row, and read once the clerk names the rows. `Balance C-1001` keeps the old control, and two controls are new. The lists of titles and headings only grew |
| guesses_test.cpp, in 87afe15 | A helper moved, unchanged |
| offline_test.py, in 5845c0d | It has one more exporter, for a new test |
| `Election.SealsThatArriveDuringACampaignEndIt` | Its first checks and its last are the same. The win between them was LOSS-7. It now requires that those votes fail, and that two recovering ones succeed |
| `DatabaseFaults.AMarkWithADamagedInode…` | It required no loss, and now requires one just once, as the changelog says. Its later checks are the same. `TheOtherMark…` has the spare in the first run after the damage |
| Expected failures of LOSS-7, NODE-3, NODE-50, OPS-42, REC-40 and STORE-16 | Each became a plain test that demands as much or more. Those of OPS-42 and STORE-16 were written anew. OPS-42 keeps an expected failure for older backups |
| file_system_test.cpp | The file `sound` became `snapshot`, since only the store's own names now move. A new test has the operator's files. A name of thirteen digits is no longer the store's, on purpose |
| writer_test.cpp, lines_test.py | They follow a new error code and a new wording. Both are as exact |
| backups_test.py | It has an exporter for each new test. The check must now pass on a writable mount too |
| runbook_test.py | A new step comes before the first backup. It removes its folder, so the runbook's `mkdir` is still needed |
| membership_test.cpp, https_transport_test.cpp, log_test.cpp, wiring_test.cpp | They keep every case, and most add some |
| The fakes and helpers | They add faults that are off by default, or move lines. The storms have one more check |

## The last reading

The changes from e23f856b on had separate readings too.

| Test | Verdict |
| --- | --- |
| `Importing.ARowThatALongFileIsStuckBehindAwaitsApprovalInALaterFileToo` | It demanded less for a while. The change that needed this was undone, and the test is as it was |
| `ThatRowAwaitsApprovalThereBelowOneThatIsStuckToo`, images_test.py | Expected failures became plain checks |
| `RowsThatWereLetThroughBeforeARestartTakeOnlyWhatACutHasLeft` | An expected failure became a check of every row |
| local_cluster.py | It lays out again only if a port is taken, before any part starts. No check or limit changed |
| `TestService::put_back` | It gives the store a new id, as the real command now does. No check changed |
