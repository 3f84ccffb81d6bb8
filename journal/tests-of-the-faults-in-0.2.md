# The tests of the faults in release 0.2

**Decision:** a fix counts only once its test has been seen to fail on 0.2 (83c87f1) for the fault's own reason.

The fixes came with tests, but with no record of this. So each was run afterwards, and its failure was read. A failure to compile, or one for
a missing option, does not count. The numbers are those of the list of faults that 0.3 began with. No fix had to be reverted to see its test fail.

| How | What was done |
| --- | --- |
| Program | The test of dca87bc ran with `PLEDGER` naming the program of 0.2. Answers were not held to the new `openapi.yaml`, since its new fields failed three tests early |
| Copied | The test's file, as of the commit named, was built in the tree of 0.2 |
| Ported | The same, with the change named |
| Runbook | The procedures of `tests/runbook` at ccaf4c5 ran one at a time, on the runbook, unit files and program of 0.2 |

## Wrong answers

| # | Fault | Test | How | What 0.2 did |
| --- | --- | --- | --- | --- |
| 1 | A returned payment reads as a success | `decisions_test`: `a_returned_payment_is_a_failure_everywhere…`; `lines_test`: `every_view_of_a_returned_payment…`; `spreadsheets_test`: `a_file_says_what_became…` | Program | The page and the import said only "committed" of a payment that awaited its bank, and the API had no `payment`. Each test stops there, before the return |
| 2 | Two clerks are told to wire | `decisions_test`: `the_second_clerk_to_accept…`; `lines_test`: `the_command_succeeds_only…` | Program | The second clerk saw "Decided by you", and the command exited 0 |
| 3 | A repeated stop that no longer holds | `decisions_test`: `a_stop_that_was_lifted…`; `lines_test`: `a_repeated_stop…` | Program | "Committed" beside an open line, and exit status 0 |
| 4 | Two draw-and-pays over one line | `lines_test`: `a_second_draw_and_pay…` | Program | It took the second |
| 5 | A release just before a cut is read | `LineOrder.AReleaseTakesItsShareOfACut…` | Ported from d23dab6, with `is_switch` | `no_room` |
| 6 | An acceptance on a stopped line | `LineOrder.AnAcceptanceAtACopy…` and `…ThatIsApprovedWhileAStop…` | The same | Both committed, and paid out 50.00 |
| 7 | A file's order on a line | `LineOrder.AFilesRowsMayUseWhatAnEarlierRowAccepts` | The same | It refused the write-off |
| 8 | A bank draws its borrower's row | `spreadsheets_test`: `a_banks_list_of_borrowers…` | Program | The bank drew 100.00 |
| 9 | A result's round trip | `spreadsheets_test`: `a_result_and_a_statement…`, `a_committed_row…` and `a_workbooks_result…` | Program | References came back as `1.23E+19`, unknown committed rows were drawn, and no workbook came of the result |
| 10 | Cells are not read as shown | `workbooks_test` | Its `read_main.cpp` was built on 0.2 | It misread 28 files |
| | | `Workbook.AMergedCell…`, `…ARuleThatMayStrike…`, `…AnAmountIsReadOnlyIf…` and six more | Ported from e8efb49, with a styles part that 0.2 can open | It read a merged draw as a repayment, drew struck rows, and read 1250.50 as 11250.50 |
| 11 | Ordinary workbooks are refused | `workbooks_test`; `Workbook.TheNoiseOfASubtraction…`, `…AnAmountIsReadOnlyIf…` and `…NamesAndAddresses…` | As for 10 | It refused 26 of 48 ordinary files, 320.0500000000029, Indian grouping and backslashes |
| 12 | Withdrawing a file | `upload_test`: `withdrawing_a_file…` | Program | The colleague's request was rejected |
| 13 | An approver misses refusals | `decisions_test`: `an_approver_sees_counts…` | Program | It gave no counts, and began with the committed rows |
| 14 | Entries made offline | `offline_test`: `entries_reach_the_wallet…`, `each_entry_says_truly…` and `a_lost_answer…` | Program | The repayment went first and was refused, a repeat showed as fresh, and one retry made two rounds |
| 15 | An open page goes stale | `following_test`: `a_change_of_roles…` and `history_follows…`; `governance_test`: `an_open_page_follows…` | Program | It showed neither the role, the answer nor the suspension |
| 16 | Searches, `10²` and signing out | `following_test`: `history_matches…`, `only_plain_digits…` and `signing_out…` | Program | "Nothing matches", 102.00 drawn, and the reference left in the page |
| 17 | A machine is put back | `operator_test`: `a_snapshot_of_the_machine_is_known_with_no_request_since` | Program | The removed clerk's draw was taken |
| 18 | A founder cannot check a draft | `founding_test`: `a_founder_sees_every_name…` | Program, without the validator's fingerprint | It showed no member's name or fingerprint |
| | A leaked seed's certificate | `runbook_test`: `replace_a_leaked_seed` | Runbook, which has no step that bars it | The relay still passed its calls on: 400, and not 403 |
| 19 | An unknown log command | `LaterRelease.*` | Copied from 1a78aa7 | The validator went on serving, and the command committed |
| 20 | Filler on a real ledger | `FillerOnALedger.*/Real` | Ported from 1a78aa7, with `link_filler` | It took filler from its archive and from a peer |
| | An approval at a restart | `LateTransaction.ARequestApprovedAtARestart…` | As for 5 | Cash fell to 49.00 under a reserve of 56.00 |
| | A deposed leader's target | `GroupTest.AMemberThatNeedsACopyTurns…` and `…AMemberForgetsACopy…` | Copied from 43dea5b | The member got no copy, or still wanted one that it did not need |

## Stalls

| # | Fault | Test | How | What 0.2 did |
| --- | --- | --- | --- | --- |
| 21 | Two dead relays | `Routes.AWalletFindsTheOneRelayThatWorks` | Ported from 9552dc3, with a fake relay that refuses | No answer in 26 of 48 trials |
| 22 | A member that lost its store | `GroupTest.AMemberThatIsEmptyOrFarBehind…` | Copied from 43dea5b | It sent before its links existed, which in a server is the crash |
| 23 | A group that counts as restored | `wallet_group_test`: `a_group_whose_disks_are_all_put_back…` and `a_group_whose_new_leader_first_meets…` | Program | It refused `reset-admin` |
| 24 | Commits become slower for good | `GatheringTest.CommitsThatBecomeSlowerForGood…` | Copied from 935203c | The gap stayed at 523 ms, for 50 |
| 25 | One validator's false hash | `FollowerTest.OneValidatorsFalseWord…` | Ported from 9552dc3, with a fake validator that lies | The wallet never caught up |
| 26 | Full disks | `TheFirstCallToMeetAFullDisk.*`; `Readiness.AWalletWhoseTransactionsAreNotTaken…` | Copied from d675712 | No answer in three of four cases, and `ready` |
| | | `operator_test`: `a_wallet_is_ready_only_while…` | Program | `/readyz` never gave the cause |
| 27 | A joiner's address | `changing_validators_test`: `a_joiner_needs_addresses…` | Program | It took a live validator's address |
| 28 | The runbook | `runbook_test`: `run_the_wallet_as_a_group`, `restore_the_wallet`, `lose_the_backups_for_a_while` and `UnitTest` | Runbook | A member kept its old certificate. The restore took `lost+found`, and moved the data away with no backup. The unit named the mount |

The process test of 22, `a_member_that_has_lost_only_its_store…`, also failed on 0.2, but because the member claimed `may_fail` 1 before it had its copy.
The crash needs luck there, so only the unit test counts. The stale mount of 28 is checked in the unit's text, and not under systemd.

## Checks that had become weaker

| # | Check | The case | The old check | The new check |
| --- | --- | --- | --- | --- |
| 29 | `files_run_in_order` | A run of 0.2, doctored with a covered row that is refused after a barred one | Passes | Fails (f5b5671) |
| 30 | Dust merging | 0.2 itself | Passes | Fails: 110 to 125 notes are left after 150 s (f5b5671) |
| 31 | Twice the load | 0.2 itself | Passes | Fails on 13 of the 96 seeds that were run (935203c) |
| 32 | Promises that met no case | The same run, with its minorities taken out | Prints "untried" and passes | Fails with `UNTRIED` (a1d62b6) |
| 33 | The simulator | `keep-a-cut.patch` planted in each tree, with CI's 60 seeds | No violation | 22 seeds break `lines_hold` (dca87bc) |

No planted bug was tried for the other half of 33, the property tests' single seed. CI now runs three rounds of seeds.
