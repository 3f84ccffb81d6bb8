# The release checks for 0.5

CI runs only fixed seeds, on a machine that has every package, and without ThreadSanitizer. These longer runs were made on a busy 32-core machine.
Each names its commit. [The last runs](#the-last-runs) say which were made on the release's code.

## Open

Two storms on an overloaded machine [ended a burst of requests late](promise-check-for-0.5.md#hundreds-of-requests-after-a-lock).

## Found and fixed

| By | Fault | Fix |
| --- | --- | --- |
| ThreadSanitizer, in `host_joining_test` | A race on a host's invitations. GCC 12's `std::atomic<std::shared_ptr>` unlocks with relaxed order after a load | All four uses now take a mutex, in `base/latest.h`. `scripts/race-check` had passed, since it ran no host, and now runs hosts, light wallets, loans and provers |
| The new fuzzer `abridged_registry` | False changes of the registry made a wallet that keeps only a part of it throw | It is an error |
| The new fuzzer `short_text` | A year before 1000 was written with three digits | Four |
| `--liar --validators 3 --seeds 9317514` | The liar helped one survivor to certify a rival seal after the draft. That disk ended before the act's certificate, so it kept the seal and halted, and the new epoch had no quorum. No answer was wrong | Its status says to [install the act again](recovery-act.md#a-rival-that-nobody-saw), which sets its seals aside |
| The planted bug `date-seals-by-the-leaders-clock` | 20,000 seeds missed it, since followers refuse such a date. Three `SealTime` tests do fail with it | The patch turns off both guards, and seed 3 catches it. The new `take-any-date` turns off the followers' alone, and seed 18 catches that |
| `pledger_sim --loans`, seeds 9500289, 9500989 and 9500308 at 95de84c0 | The check added up a line between two slices of a correction, which no call can see. Reading every way to the loans then showed two real faults | [LOAN-1](bugs/LOAN-1-loans-between-two-states.md) |
| `--validators 4 --seeds 9600665` | A resumption [overtook a colleague's stop](second-reading-for-0.5.md#the-seed-that-still-failed) | 9088a8e6 |
| `--validators 7 --seeds 91240038` | A validator did not take a snapshot | [NODE-66](bugs/NODE-66-no-snapshot-after-a-change.md) |
| A clean Debian root | `invoice_test` needs `curl` and `jq`, which `scripts/test` did not install | It does |

Two fuzzers' own checks were wrong, and [another reader](second-reading-for-0.5.md#a-fourth-reading-file-by-file) has checked their change. `recovery_sheet` did not allow for capitals, which the reader takes on purpose.
`relay` took a summary for one seal, and wanted the very certificate that a validator would give. It now wants the true files, and a certificate that holds.

## Runs

| Check | Commit | Size | Result |
| --- | --- | --- | --- |
| `scripts/race-check`, and 14 more tests under ThreadSanitizer | 70a8de36 | | The race above. `backups_test` lacked a library that we had not built |
| The wider `scripts/race-check`, and `backups_test` | 5b0c33e6, with the fix | The demo, a benchmark and 14 tests | Nothing reported |
| `--light --validators 4 --seeds 4708629` | 70a8de36 | | Passes |
| `--light`, 3 to 6 validators | 70a8de36 | 9100001 to 9101000 | No violation |
| `--light`, 3 to 6 | 95de84c0 | 9200001 to 9220000 | No violation |
| `--liar`, 3 to 8 | 95de84c0 | 9300001 to 9320000 | One, above |
| Ordinary, 3 to 6 | 95de84c0 | 9400001 to 9405000 | No violation |
| `--loans`, 3 to 6 | 95de84c0 | 9500001 to 9501000 | Three, above |
| The simulator's planted bugs | 5b0c33e6 | 43 | 42 caught. `lead-before-applying-the-log` took 13,130 seeds |
| The 18 earlier fuzzers | 70a8de36 | 2 minutes each, from 4,605 inputs (`recovery`) to 4.5 million | Only `recovery_sheet`'s own check failed |
| The three new and three changed fuzzers | 95de84c0, and two again with their fixes | 2 minutes each | The two faults above, and then none |
| The fixtures of 0.1 to 0.5, and `switch_test` | 95de84c0 | | Pass |
| `scripts/rehearse-upgrade` from 3e96f673 | 95de84c0 | Five validators, seven wallets | Passes. Draws went on within 1.7 s of each step |
| `scripts/demo` and `scripts/test` in a clean root | 5b0c33e6 | 2,553 tests | All pass but `invoice_test`, which passed there with the fix |
| Both packages, in a second clean root | 95de84c0 | Three validators, a lone and a hosted exporter | Draws and repayments commit, and a draw is a repeat after the host is killed |

The roots came from `debootstrap --variant=minbase`. The first shared the machine's ccache, and ran seven jobs at once.
In the second, the host was set up by the block in the packaged manual. No systemd ran: a stand-in started the unit's command, as its user, on a root that was read-only but for the unit's paths.

The rehearsal takes the changelog's steps 1, 2 and 9 for operators, in that order. For step 10 it issues the relays' certificates directly, and it takes none of the others.

## The last runs

The release's code is bd622e9c. It differs from fd8d55f7 by three repairs of the wallet and the fix of NODE-66.

| Check | Commit | Size | Result |
| --- | --- | --- | --- |
| The simulator's planted bugs | 79f10cde | 44, and a renewed one again at 9334723a | All caught |
| The judge's planted bugs | 9334723a and 7035d53f | 7 and 15 | All caught |
| The fuzzers, under ASan and UBSan | 79f10cde | 24, for 2 minutes each, from 6,601 inputs (`wallet_api`) to 10.9 million | Nothing found |
| `scripts/test` in a clean root | 79f10cde | 2,601 tests | All pass |
| `scripts/demo` and `scripts/package` there | fd8d55f7 | | Pass |
| Both packages, in a second root | fd8d55f7 | The demo, and an invoice from its terms to a repayment, with a restart. No host and no systemd | Pass |
| `scripts/race-check` | 89e975b1 and fd8d55f7 | The demo, a benchmark and 14 tests | Nothing reported |
| The fixtures of 0.1 to 0.5, and `switch_test` | fd8d55f7 | | Pass |
| `scripts/rehearse-upgrade` from 3e96f673 | fd8d55f7 and bd622e9c | | Passes |
| The simulator | fd8d55f7 | 2,000 seeds from 91200001, 1,000 `--light`, 300 `--loans` and 3,000 `--liar` | No violation |
| The same, on 7 to 9 validators | fd8d55f7 | 150 from 91240001 | One, above. With its fix, 1,000 pass, and 2,000 with a liar |
| The simulator | bd622e9c | 1,000 seeds from 91500001, 300 `--light`, 200 `--loans` and 1,000 `--liar` | No violation |

The first root shared the machine's ccache.

## Fuzzers for the new parsers

We listed every function and type that decodes and is new since 3e96f673. `short_text`, `beside_seals` and `abridged_registry` are new. `recovery` gained the request for a testimony,
`relay` first inputs with summaries and certificates, and `wallet_api` first inputs for the new routes.

Three more came later. Each ran for two minutes at 314838cb, under ASan and UBSan, and found nothing.

| Fuzzer | Reads | Inputs |
| --- | --- | --- |
| `host_api` | The routes of a host's operator, and those that a firm calls with its link | 83,453 |
| `small_files` | A host's sealed files, a group's repair file, and the records of a consensus log in all three versions | 515,849 |
| `stored_values` | Thirteen kinds of stored row or field, the fields of epochs and former governors, and a remote prover's answer | 1,104,844 |

The fuzzer's host has no ledger, so five routes read their input and then say `catching_up`. The two routes that take a recovery sheet need an open wallet, so only the sheet's reader is fuzzed.
Rows whose types are private to one source file are not named, and go through the same codec. The pledge writes no public field: its book is a note.

## Fixtures

`0.5`, `clusters/0.5` and `lending/0.5` were written by 95de84c0. The maker of `unfinished/0.4` needs a release that decides the halves of a pair apart, so `lending` takes its place.
It has a ledger that has crossed the switch, loans with corrections, a light wallet, a host with a member and an invitation, and open requests that have and have not reached the ledger.
