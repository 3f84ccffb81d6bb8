# The checks of 0.6, and the rows that nobody has tried yet

## CHECK-1: tests that are expected to fail

Release 0.5 had no such mark, and several of its tests required the faulty behaviour. A review of the project's records found that.
[The marks](../docs/developers/testing.md) are back, those tests assert the right behaviour again, and each of the README's known issues has a marked test.

A C++ mark fails once its bug is gone, so its test must run alike every time. One of the first did not, and missed its race in 13 runs of 100. Repeat each new one before trusting it.
A test on real processes can always miss a race, so it counts as skipped then.

## What has not been tried

The README's known issues have what is left of each row. These parts have had no attempt:

- CHECK-2: the judge's model has not run on 6dd86d6d. [The fuzzers](fuzzers-that-keep-state.md) find all three of HOST-1's aborts that a clerk can cause.
- CHECK-3: the storms can end late when a light wallet gets a long burst near its limit. Both passed once after the fix of LAG-25, and both have passed without it. [LAG-3](bugs/LAG-3-requests-starved-behind-mail.md) has every run.
- [Parts of CHECK-5](what-the-records-admitted.md). For CHECK-4, [the contradictions are settled](promises-that-disagreed.md), and a promise that is still narrower than it was has its row in the README.

| Seeded check | Fresh seeds so far | Result |
| --- | --- | --- |
| The judge | 54,000 | One [false alarm](reference-model.md) |
| The liar | 16,000 | All pass |
| Loans | 4,200, and 2,800 after the repairs | All pass, with BOOK-15 excused |
| Recoveries | 3,000 | Eight show what is left of ANSWER-17. One made a refund that had been stuck |

None of those runs had all of the later repairs. At b7f596b7, 8,040 fresh histories of loans passed, and six of the judge's 35,100 failed, [all through the model's fault](bugs/ANSWER-37-histories-that-the-model-rejects.md).

These ran later, each on the code of its day, and none on the very last commit:

| Seeded check | Fresh seeds | Result |
| --- | --- | --- |
| The judge | About 130,000, then 24,500, then 6,000 | The first found [ANSWER-38](bugs/ANSWER-38-a-second-repayment-hid-the-first.md) and faults of the model, and the second ANSWER-50 and 51. The last all pass |
| Loans | 1,849, then 2,800 | The first found [BOOK-24](bugs/BOOK-24-a-credit-was-booked-and-reversed-for-ever.md). One of the second fails, as told below |
| Recoveries | 1,200, then 1,440 | Seed 40034 commits a refund that had been pending. Two others show [EPOCH-37](bugs/EPOCH-37-a-refunds-draws-come-back-otherwise.md) |
| The simulator | 2,000 plain, and 2,000 with the liar | All pass |
| The fuzzer `business` | About 700 inputs under the sanitizers, then 6,080 random ones without them | The first found [HOST-27](bugs/HOST-27-a-draw-and-pay-to-an-exporter-aborted-a-bank.md), and the rest nothing. It has not had its hour |

In `loan_sim 9200392` a wire pays one cent of interest that the model expects a day later. The loans are in different time zones, and one had a payback that was dated in its own tomorrow. The wallet dates the wire by the loans that it pays, and the split is right for that date, which both sides see. The model gives each loan its own day. We changed neither.

## The testers' scripts

At 51865a47, 151 of the 207 scripts of this release's rows passed. Each of the others is of a known issue, apart from these:

- HOST-2's script counts a member's awards as soon as its neighbour's draw commits, which no longer takes a minute. It passes with a wait, and a second reader found the project's test stricter.
- One of BOOK-8's can be staged only before noon UTC.
- Two of EPOCH-8's wait until nothing is pending, and a lost request now waits for the other member's. They passed before EPOCH-2's fix.

The fix of ANSWER-6 has since outdated those that enter a request at a wallet which restarted in an outage. PEER-4's and one of TOOL-5's cannot stage either, as their files say.

Of the 163 scripts of earlier bugs, 159 passed at ed7ffaa0, and one more after the repair of TOOL-1. Two expect no question about an unused column, which [CELL-5](bugs/CELL-5-remarks-were-ignored-unasked.md) now asks.
The last approves half of a pair, which [ANSWER-2](bugs/ANSWER-2-approval-covered-an-unseen-payment.md) now refuses.

At 6ea97433, 188 of the 207 passed, and 159 of the 163. The four of those are the three above and PEER-4's. Eight of the 19 fail on known issues, and HOST-2's as above. Ten cannot stage.
One of the ten, `recovery_releases_cut_and_repays_twice`, passed before the fix of EPOCH-21. It waits for the borrower to rest before the bank confirms, and a lost unasked repayment now waits for the bank's payback. It passes with `bank-first`.

## Tests that failed by chance

`bug_HOST_10_a_wallet_that_wakes…` failed in about one run of eight. The wallet began an idle merge during the outage, and so rightly stayed open. The test now first leaves it no notes to merge, and asserts what it did.
`RecoverySheetTest.test_a_restore_points…` once lost its session just after signing in, on a heavily loaded machine. That was a bug of the host, [HOST-23](bugs/HOST-23-an-idle-restored-wallet-signed-its-clerks-out.md).

[The staged tests](staged-tests-that-failed-by-chance.md) had races of their own. A second reader read their shared steps, but not every test's change. A refusal that lasts still fails a test, and the tests whose bug is a refusal do not wait it out.

A part's own tests drew keys and random timers from the system, so a rare draw could fail one, and nobody could replay it. `test_main.cpp` now seeds them. That costs the chance finds of each run, which another `PLEDGER_ROUND` brings back.

## A check that was too loose

`clerks_at_work` in `disasters_test.py` took any failure that mentioned `confirm-recovery` for a refusal. The harness adds the logs' tails to each failure, so a clerk's timeout passed too. It now looks only at the command's own output.

## Leads from the testers of the fixes

None of these has been traced.

- With a borrower on 0.5, one recovery stalled its banks, since 0.5 asks again out of order. The two sides' loans then differed.
- In two storms of recoveries, wallets logged that a certificate contradicts a seal and that they should be restored, and then went on by themselves.
- `host reset-admin` once gave no answer for 180 s while the host's syncs failed.
- By the code, `may_fail` in `/groupz` ignores members that cannot open the wallet, and a drafter that is leaving may be the only holder of the ledger.
- A colleague can enter `000417` between the upload of a corrected `417` and its retry, which checks only spacing and punctuation.
- The 200 histories that CI plays would miss the planted fault `repay-a-draw-that-is-not-back`, which first shows at seed 787.
- Shares for a period's end that a recovery lost could open two totals, whose difference shows the lost draws.
- A lying witness might hide a committed but uncertified request through `later_requests`. A slow clock may still stall a majority if the dead voter ran 0.5, or was fetching a snapshot.
- A stop could starve behind another copy's stream of terms. Nobody has looked at what a validator sees of a stamp.
- The dry run starts again after any stall of 30 s, which could starve a slow wallet. The undo log's size has not been measured.
- Proofs that were held back and have gone stale drain one turn at a time. LAG-5 was not tried on a full link.
- A full hosted member's quota may not cover its posts of proposals.
- A lock that turns posted signatures into a majority enacts nothing until a bank approves again.
- An id in a URL must be exact.
