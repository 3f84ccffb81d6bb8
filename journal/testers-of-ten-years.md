# Testing disclosures, new keys and the archive, and the old bugs again

A tester who had written none of them tried [disclosures](disclosures-that-do-not-age.md), [carried stores](a-new-key-keeps-the-store.md) and [the archive](archive.md) on real processes, where they meet other features. The machine's load was 100 to 220.
The same tester then ran the scripts of all earlier bugs, and fresh seeds of the model of recoveries.

## What held

Each case ran once, at 99b7d66f. None found a loss or a wrong answer.

| Case | What was checked |
| --- | --- |
| A recovery loses a draw of a light, a full and a hosted wallet, after each has disclosed it | The nine documents are false afterwards, also once the ledger has grown past their seal. Earlier and later documents are true at four readers, of which two had saved readings with the lost seals |
| A ledger of format 3 switches to 4. All its disks and the archive's own state are then erased twice, each time with the archive behind | Every wallet asks again for what was lost. Documents from before the switch, and from each epoch, are true. The audit of the archive passes |
| Release 0.6 makes receipts, extracts and statements. An archive starts beside its validators, everything is upgraded in turn and switched, and all disks are erased | The old documents are true at each step, and an upgraded wallet's receipt is true at a reader on 0.6 |
| All founders are replaced, though the archive's settings name only them. The new validators' disks are erased | The archive follows the change, and the ledger comes back from it |
| An archive on MinIO is killed while MinIO is frozen and four clerks draw. All disks and the archive's own state are then erased | Every answered draw stands |
| Two archives, of which the first is further behind, and a host on three machines that loses its leader in the recovery | Only what both archives lacked is lost. The member then leaves the host with its backup and a new key |
| A receipt whose seal is coded among seven validators, with two of them down, and again after all disks are erased | It is true each time |
| A store that had read lost seals is carried to a new key. In another case, a recovery loses the new key's own act, the old key draws, and the act is made again | The balances have every draw and grant once |
| A bank takes two new keys across the switch, with loans and with payments that await it | Loans and lines are as before, and both sides agree |
| A bank with a payment hub carries a backup that is two wire files old | Those orders are `unknown`, and the borrower's account needs approval again |
| A store is carried with a pair that awaits approval and a file that is half entered | Entering them again does each once |
| Disclosures by a copy that was made from the seed, a receipt for a refusal, and a reader whose seed is no member's | All are true |

`disaster_every_disk_is_lost_*` is the case that follows the runbook's own blocks. These cases ran the same commands from a script.

## Where the product is narrower than was asked

| Asked | Built |
| --- | --- |
| A statement's check reads only its period | The first check under a key reads from the genesis, since the member's admission would tell the relay whose statement it is. Later ones read only what is new |
| The index covers seals from before the switch | It does so until the validators change. The reader then reads as far as the switch |
| A member that leaves a host need not read the ledger | That holds for a move to its own machine. Another host reads the ledger for a new key |
| A recovery takes the longest chain of any relay too | Relays are asked only with `--relays`, since that needs a member's certificate |
| Backups cost their change, and can go to S3 | **Not built.** Each backup is a whole copy in a folder |

We looked for a small way to build the last. The oldest backup could be renamed and have only its changed pages written again, which keeps the folder's form and the runbook's steps.
But the local copy, its checksum and the reading back would still be whole, so a backup's time would grow as it does now. And leaving out the reading back would let a rotten page pass from one backup to all later ones.
The real cure needs the store to track its changed pages, a command that puts a backup together, and new rules for a host's looks at its folder. That is too much to change untested in the one part that must work after all else has failed.

## The model of recoveries

| Build | Fresh seeds | Result |
| --- | --- | --- |
| 99b7d66f | 10,000 from 7300001 | One failed, which was [EPOCH-46](bugs/EPOCH-46-a-refund-and-a-second-act.md) |
| db61fc70, with its fix | 10,000 from 7400001 | One failed, which was [another form of EPOCH-43](bugs/EPOCH-41-a-replay-spent-other-cash.md#epoch-43-one-returned-release-comes-back-as-two) |
| 1fde7233, with that fix too | 10,000 from 7500001 | One failed, which was [EPOCH-51](bugs/EPOCH-46-a-refund-and-a-second-act.md#epoch-51-an-accepted-payment-came-back-returned) |
| With that fix too | 10,000 from 7600001 | None failed |

All three failures were in the histories with two busy banks, which are a quarter of the seeds. So more of that kind may be left.

The property about closed days passed six fresh histories. With a fault planted, by which a day's loans included the next 22 hours' entries, all six of its usual seeds failed.

`pledger demo`, and `bench/one-machine roomy limit paybacks` with 10 s of traffic each, gave only right answers.

## The scripts of the bugs of 0.6

Of the 29 scripts, 19 passed. These ten did not.

| Scripts | Why |
| --- | --- |
| Two of ANSWER-8, one of ANSWER-10, two of LAG-3, and that of TOOL-3 | They are among the README's known issues |
| Those of COPY-1 and COPY-3 | They show [a proved limit](what-one-disk-cannot-know.md). COPY-1's is the only one of the eight worst that fails |
| `prover_steps_leave_a_key_that_the_units_cannot_read` | It has the manual's old steps built in. Its control gives the key to the units' user, as the manual now does, and passes |
| `an_outage_is_blamed_on_the_wallets_machine` | This was a fault, and is fixed. See below |

**The rest of NET-5.** For a moment after a long outage, `/readyz` said `no_commits`, which means that validators answer and yet do not commit. A transaction's wait was counted from before the outage. It now counts from when the ledger was last out of reach.
`Readiness.NobodyIsBlamedForTheTimeThatATransactionSpentInAnOutage` failed before the fix.

## The scripts of the bugs of 0.3 to 0.5

Of the 347 scripts, 329 passed as they are. The other 18 are these.

| Scripts | Why not | Then |
| --- | --- | --- |
| Six that speak the validators' protocol | They can read only the headers of formats 1 to 3 | All pass on a ledger that is laid out with `--format=3` |
| Seven that need release 0.4, and one that needs 0.2 | We had not built those | With those builds, seven pass |
| Of those, `status_calls_a_sound_cluster_down_during_the_upgrade` | `pledger status` calls validators of 0.4 down. This release runs beside 0.6 and nothing older | It passes with validators of 0.6 |
| `no_shows_cannot_be_removed` | It adds seven validators to five, which [is now refused](bugs/PEER-4-two-old-disks-of-five-reversed-a-draw.md) | |
| `page_statement_overlaps_at_dst` | It moves running validators' clocks by months, which they [follow only after an hour or a restart](a-jump-of-every-clock.md) | It passes with a restart after each move |
| `coded_history_restore` | Its own load was too light on the busy machine | It has not been run on a quiet one |
| `wallets_stay_checking_after_a_second_act` | It found [EPOCH-47 and EPOCH-48](bugs/EPOCH-46-a-refund-and-a-second-act.md) | It passed eight times of eight |

Release 0.4 runs `pledger-lab` from its own folder. Beside the one of 0.6 it quietly lays out a cluster of 0.6, and our first run of those scripts was void for that reason.

## Tests that failed now and then

**`member_clock_at_start` failed because of libfaketime.** Asio arms a timer that is already due for the first nanosecond of the monotonic clock. The library shifts every absolute timer by the calendar's offset, even when told to leave that clock alone.
So with a clock put back by 20 years, that timer is set for 20 years ahead, and the loop's other timers wait behind it. It takes a busy machine, on which a timer is due before it is armed.

The script failed twice in 12 runs, and both times `/proc/PID/fdinfo` showed a timer with 630 million seconds to go. With `timerfd_settime` passed straight to the kernel, it passed 12 times of 12.

The fault harness puts clocks back by an hour. That does no harm on a machine that has been up for longer, but on a fresh one it could stall a validator or a wallet. `wrong_clock` now preloads [the same cure](../tests/promises/true_timers.c).

**`disaster_the_majority_lives_on_behind_a_partition` and `runbook_test`** had each failed once at a load of 150 to 200, and their output was not kept. Each now passed six times of six at a load of 105 to 175, three times before these fixes and three times after.
We found no cause. EPOCH-47 and EPOCH-48 are on the first one's path, but nothing shows that it met them.
