# The release checks for 0.7

CI runs only fixed seeds, on a machine that has every package, and without ThreadSanitizer. These are the longer runs, as [for 0.5](release-checks-for-0.5.md).
They shared a 32-core machine whose load was between 40 and 190, so they say nothing about speed. Each names its commit, and most ran before the release's last changes.

## Found and fixed

| By | Fault | Fix |
| --- | --- | --- |
| `scripts/race-check` | It did not compile. The test cluster had begun to use Asio without the settings of `net`, and GCC refuses Asio's fences under ThreadSanitizer | Both use the same settings |
| The fuzzers `pool_requests` and `messages` | A bank could send a reversal that made its borrower's disclosure unreadable | [BOOK-95](bugs/BOOK-95-a-reversal-could-spoil-a-borrowers-disclosure.md) |
| The fuzzer `summary` | A summary was read though its first byte named format 4 and its header format 3. Its content was still checked. Scan files already had a later check of that byte | `read_header` refuses any such file. `SummaryTest.ItsFirstByteMustBeItsHeadersFormat` failed before |
| The fuzzer `relay` | The tests' stand-in for a validator threw when asked for a summary from the genesis. The relay was not at fault | The stand-in gives that summary |
| A storm with `--regions` and `--groups` | Two faults cut the same link at once. The harness's second cut failed halfway and was never undone, so the ledger stayed split | The harness counts the cuts of each link |
| That storm, under ThreadSanitizer | A report in `sheets::fold`, of an object that ICU makes once. ICU is not instrumented, so its own synchronisation cannot be seen. We judge it false | `scripts/race-check` ignores what ICU's two libraries do inside. Our first try named only one, and so made false reports of unlocked mutexes in six tests |

`pool_requests` had also required the API to show every detail, though since 0.6 it leaves out the marks that a wallet sets by itself. It now requires a disclosure to have them all, and the API to have the rest. `messages` had only required some JSON, and now makes the same two checks.

## Planted bugs that had gone blind

All 77 patches applied, but five were no longer found. The simulator's had not been hunted for 0.6.

| Planted bug | Missed by | Why | Now |
| --- | --- | --- | --- |
| `book-past-a-parked-row` | 10,000 histories | The judge's model had been loosened to let paybacks that state their shares pass each other. That also excused one that passed a payback which awaited approval | The excuse holds only once the earlier one has been approved. Seed 397 finds the bug |
| `count-a-hung-follower` | 2,900 seeds | Since [PEER-15](bugs/PEER-15-an-idle-hung-disk-counted.md), such a follower also says that it is stuck | The patch takes out both guards, and seed 5 finds it |
| `lead-from-before-a-change` | 2,900 seeds | The simulator puts back no more old disks than the bound allows. We think that [PEER-4's fix](bugs/PEER-4-two-old-disks-of-five-reversed-a-draw.md) now covers those cases by itself | The patch names stories with more old disks, of which three fail |
| `pass-a-dropped-transaction`, `pass-on-an-unconfirmed-view` | 4,700 and 5,000 histories | A request that has been passed is now bound, so it ends as `overtaken` and breaks no order. **The model does not notice that this was needless** | The patches name the stories `RoomThatIsGone`, of which two and three fail |

The hunt also met a history that failed with nothing planted, `judge_sim 2168`. e139ee7f dealt with it.

## Runs

| Check | Commit | Size | Result |
| --- | --- | --- | --- |
| `scripts/race-check`, which now has an archive, a host group's recovery, regions, a hub and sign-on | b343078f, with the fix to its build | The demo, a benchmark and 30 tests | All pass, and nothing is reported |
| `storm --seed 9501 --host-group --archive --hub --regions --groups`, under ThreadSanitizer | b343078f | 90 s of faults | The report in ICU, twice. Our time limit ended it during the audit, so its promises were not judged |
| `scripts/race-check` and that storm again | aa97c5d7 | | Our first suppression and the harness spoilt both, as above. One more test failed, as below |
| `scripts/race-check`, with both fixes | aa97c5d7 | The demo, a benchmark and 30 tests | All pass, and nothing is reported |
| That storm, with both fixes | aa97c5d7 | 90 s of faults, and 23,882 requests | Nothing is reported. **Three promises about time broke,** as below |
| `scripts/rehearse-upgrade`, from 0.6 | ee30bdb5 | Five validators, two relays, a host, a group and light wallets. Twenty clerks, and 11,133 transactions | Passes. Draws went on within 1.6 s of each step |
| The same | e97f3f37 | 12,124 transactions | Passes, within 1.3 s of each step |
| The fixtures of 0.1 to 0.7, and `switch_test` | bc007817 | | Pass |
| A wallet of 0.7 with remote provers of 0.6, on format 3 | 22d2df3b | One test | Passes |
| The simulator's planted bugs | b343078f | 47 | 45 caught, the slowest at seed 1,468. The other two are above, and were caught once renewed |
| The judge's planted bugs | b343078f | 30 | 27 caught. The other three are above |
| The judge's again | aa97c5d7 | 30 | All caught |
| The fuzzers, under ASan and UBSan | b343078f | 30, for 2 minutes each, from 101 inputs to 11 million | The faults above, and none in 2 minutes with their fixes. Three timed out in one moment, when another program had filled the machine's memory. Their inputs then took under 0.2 s, and a second run found nothing |
| AddressSanitizer with its fences round global variables | d61b1af4 | The demo with an archive, and about 3,380 unit tests | Nothing reported |
| `scripts/demo` and `scripts/package` in a clean root | b343078f | | Pass |
| `scripts/test` there | b343078f | The whole build, and 86 of its 4,000 tests | 82 pass, and that of S3 is skipped. Three failed, as below |
| Both packages, in a second root | b343078f | A ledger of 0.6's packages, upgraded by `apt-get`. Then the packaged first steps and the demo, as an ordinary user | Pass. No systemd ran |

The 0.6 of these runs is 43f3483d, with the benchmark's regions added. The rehearsal takes the changelog's steps 1, 2, 3 and 5 with the changelog's commands, but restarts parts without systemd. It then starts an archive, names it at each validator, and audits both formats from it.

The build with fences had no UBSan. It left out the models, storms and simulators, and two programs of unit tests did not reach their end in our time. One test file needed `-Wno-free-nonheap-object` there, which CI's build does not.

The roots came from `debootstrap --variant=minbase`, with Debian's security updates. The first shared the machine's ccache. We chose its 86 tests for the packages that they need.

### Tests that failed

| Test | Where | Why |
| --- | --- | --- |
| `faults_across_regions` | The clean root | Four waits of 2,874 passed the 30 s that it allows, and the longest took 41 s. No other promise broke. We had confined it to eight shared cores at a low priority. The wallets logged proofs of 3 to 5 s, and all parties' answers fell to a fifth meanwhile. We did not run it there again |
| `production_program_test` | The clean root | It reads the programs' symbols, which we had stripped to save disk. It passes there with them |
| `testing_documents` | The clean root | That commit's journal had an entry that its index lacked. fcdb5516 added it |
| That storm | ThreadSanitizer, at aa97c5d7, beside a run of CI | Ten waits of 1,766 passed 30 s. Settling took over six minutes, so the checks' own deadlines had passed: six readers gave up at their first failed call, and 50 requests counted as unanswered. We looked up the 49 that were last seen pending then, and all are in the final histories. No promise about answers broke. We did not run this storm without the sanitizer |
| `changing_validators_test` | ThreadSanitizer, at aa97c5d7 | One read of the balances got `catching_up` just after two validators had been replaced. The manual allows that answer, but the test does not ask again. We did not trace why the wallet was behind. It passed in the runs before and after |

## The scripts of earlier bugs

These ran on e47d958e.

**Seven of the eight scripts of 0.6's worst bugs pass.** That of COPY-1 fails, and shows [a proved limit](what-one-disk-cannot-know.md).

**Of the 347 scripts of the bugs of 0.3 to 0.5, 328 passed at once, and none showed its bug.** The other 19 could not stage their case. With what they lacked, 15 of those pass as well, and one more does with a supported release.

| Scripts | Why not | Then |
| --- | --- | --- |
| Two | The machine had no `nft` | They pass with it |
| Six that speak the validators' protocol | They read only formats 1 to 3, and five also need `nft` | They pass on a ledger of format 3 |
| Six that need release 0.4, and one that needs 0.2 | We had not built those | They pass with those builds |
| `status_calls_a_sound_cluster_down_during_the_upgrade` | It needs 0.4 too | It **fails** with validators of 0.4, beside which this release does not run. It passes with those of 0.6 |
| `loan_due_today_is_in_no_week` | It can stage its case only before 12:00 UTC | Not run |
| `no_shows_cannot_be_removed` | It adds seven validators to five, which [is now refused](bugs/PEER-4-two-old-disks-of-five-reversed-a-draw.md) | Not run |
| `page_statement_overlaps_at_dst` | It moves running validators' clocks by months, [as before](testers-of-ten-years.md#the-scripts-of-the-bugs-of-03-to-05) | Not run |

## Fixtures

bc007817 wrote 0.7's fixtures. `live-bank/0.7` is of a new kind, since no other had a payment hub, serviced loans, a security log or an archive. It passes with the clock 400 days ahead, as do the tests of open wires and open retries, which we tried with an earlier writing of them.
No fixture has a host's group or the settings of sign-on.

## Fuzzers for the new parsers

Banks' ISO 20022 files, a provider's tokens and format 4's messages already had fuzzers. `archive_object` is new, and reads an archive's objects, the words of its names and the replies of S3. So is `proxy_header`, for the PROXY protocol.
`business` gets through only about 100 inputs in two minutes, since each is a whole story, so its run shows little.

## Not done

- The sanitizers, fuzzers, planted bugs and clean roots ran before the last changes, after which every planted patch still applies.
- No package was run under systemd, and the clean root ran few of the tests.
