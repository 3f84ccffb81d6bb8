# Staged tests that failed by chance

**The problem.** Nearly every full run lost a test or two by chance, and one such failure blocks a release. The last was `bug_EPOCH_8_a_kept_draw_*`, whose draw got `catching_up` just after a recovery, as the manual allows.
The tests in `tests/bugs` were written as expected failures, where a slip in the staging is only a skip. Taking a mark off made the test strict, and left its races in it.

## The causes

| Cause | Where | Cure |
| --- | --- | --- |
| A call gets `catching_up` or `busy`, or loses its connection while the wallet reopens. Any read can, since it waits only two seconds for a seal | Every test. Seen in EPOCH-8 | `patiently` in `clerk.py` asks again for up to two minutes. Calls, commands and a host's commands all go through it |
| A host's first backup came before the test's draw. The next was 15 minutes away, and the test waited for it | HOST-10. Seen | It waits only for the first. The draw had itself been added to cure an earlier failure by chance |
| Validators read their history at the lowest priority, so wallets on a crowded machine fetched nothing for two minutes | Tests with 100,000 notes of history. Seen in EPOCH-17 and TOOL-11 | Six minutes for a cluster's start, for coding, and for EPOCH-19's margin |
| One look at `/readyz`, which may name a passing trouble | COPY-4, EPOCH-18, PEER-9, HOST-11 | `standing` waits for a word that lasts, or the wait's own result is asserted |
| A sleep stood for the survivors having everything | Recoveries, PEER-10 and PEER-11 | `await_level` follows the sleep |
| A sleep stood for a light wallet having a hint | LAG-2, LAG-8, LAG-9 | It counts the rows that are read or waiting |
| A backlog needs rows to be sent faster than they are fetched | LAG-3, LAG-17 | A machine that cannot build one skips the test |
| Two loans had to be made before a midnight that could be 20 s away | EPOCH-10 | It is at least 60 s away, and missing it is a skip |
| The date changes during a test | Every test with a value date or interest | No test begins in the last 160 s of a UTC day |
| A certificate had to be taken up within 20 s | TOOL-2 | 45 s |
| No validator leads at the moment of asking | EPOCH-8 | `await_leader` |
| Random choices could all miss | HOST-7, PEER-13 | 48 draws for 16, and 150 starts for 40 |
| A second copy's draw could come after both of its rivals | ANSWER-7 | It may be refused |
| A part had yet to read or write what the next step needs | EPOCH-21, PEER-26, TOOL-2, TOOL-5, TOOL-10, TOOL-11, PAGE-3, PAGE-5 | A wait for that |
| Waits of 30 to 90 s for what the bug prevents for good | LAG-13, LAG-16, LAG-20, PEER-12, PEER-13 | Two minutes |
| One status, where a validator has two seconds to answer | TOOL-18 | It is asked again. Each run makes the slow lookups afresh |

Only the rows marked as seen failed in a run. The others were found by reading. No cause was a fault of the product.

## Does asking again hide a bug?

It can hide only a bug whose symptom is a refusal that passes, since one that lasts still comes out. HOST-5, LAG-8 and LAG-17 are such bugs, and their clerks are `stopped_by` that refusal. COPY-10 asserts a `catching_up`, and runs its command once.
Tests that time a call count its retries.

We ran 52 of the tests against release 0.5, and 43 failed. EPOCH-10 and PEER-9 failed there on its formats, which proves nothing.
Of the nine that passed, ANSWER-7 shows a race, and failed in both further runs. HOST-11, the pair of LAG-8 and the second proof of LAG-2 passed on 0.5 before this change too. LAG-4, LAG-17, PAGE-6, PEER-10 and PEER-11 were not compared.

## What stays timed

Four tests assert a delay, and keep their limits. These are single runs under AddressSanitizer, with eight tests on four cores of a busy machine.

| Test | Limit | Measured |
| --- | --- | --- |
| LAG-7 | 15 s behind | 10.7 s, where the wallet itself allows ten |
| LAG-10 | 8 s | 0.4 s |
| LAG-18, LAG-19 | 15 s | Under 1.3 s |

## How it was checked

Load alone finds few races, so we also paused a random validator, relay, wallet, host or test for up to 3.5 s, more than twice a second across ten tests. That found the race in HOST-10 once in 238 runs under AddressSanitizer.

A harsher run had twenty tests on four cores, no sanitizer, and eight pauses a second of up to 4.5 s. Two of its 423 runs failed.
TOOL-11's validators could not read their coded history in six minutes. EPOCH-17 was among the last to run, and so got most of the pauses while it had a bare quorum.
Both ledgers were really out of service, so we changed nothing. The tests with 100,000 notes of history remain the first that a starved machine would fail.

A marked test cannot fail by chance. Any exception or a delay of 160 s skips it, and only a sanitizer's report fails it.
