# Checking the promises with loans, light wallets and a host

## The problem

The [promise check](promise-check.md) knew only full wallets that run by themselves, and no loans. [Its list](../tests/promises/README.md) now has the new promises too.

| Option | Verdict |
| --- | --- |
| A second checker for the new kinds of wallet | Not built. They make the same promises, so it would repeat dozens of checks |
| **Make some of the check's own members light or hosted** | Chosen. Every check of wallets then applies unchanged |
| Give those members loans and corrections too | Not built. They live at their limits, so each check of refusals and lines would have needed new excuses |
| **A lender and three borrowers that come near no limit** | Chosen. Each request must commit, and the check works out every loan again from the manual |

    scripts/faults tour --mixed --only host clients
    scripts/faults soak --mixed --rate 150

CI runs two of the host's ten faults, and then shows that each check of loans can fail.

## What it found

All runs shared 32 cores with a load average of 50 to 140, so they say nothing of speed. In one, the verifiers waited for a core seven times as long as they ran.
There were fifteen storms of 60 to 150 s on 3 to 7 validators, five of them with 150 or 200 more requests a second, and some tours.
None lost a request or a commit, and no clerk's request took effect twice.

| Run | Broke | Cause | State |
| --- | --- | --- | --- |
| Storm 1, with every exporter light | `requests_end_soon`: four requests were open for 35 s or more | Mail came nearly as fast as slots fetch it, so the backlog of an outage hardly shrank | [Fixed](how-fast-slots-go.md). That storm then passed |
| Mixed storms 22 and 23 | `paybacks_are_repaid_once` | One copy of a borrower's wallet refunded a reversed payback while the other's unasked repayment of it was on its way. That spent another invoice's cash | Fixed in 6e5c5f2a. Four storms then kept it, with those two seeds among them |
| Mixed storm 22 again | `commits_stay_shown`, twice | A second copy restarted with no quorum, and answered `pending` to a request that the first had shown as committed. It gave the same receipt once the quorum was back. Release 0.4 [took no entry then](restarting-in-an-outage.md) | Fixed in 2d7b616e |
| CI's mixed tour, and mixed storm 41 | `loan_requests_commit_once` | Two copies of a bank's wallet split the same `wired` payback differently. It committed once, but the loser answered `conflict` | Fixed in 092389a7 |
| Mixed storm 42 | `one_copy_says_to_wire` | Two copies saved one acceptance under the same clerk's name in the same millisecond, and were killed. The salt's digest then fitted both, so each said `you` | Fixed, as below |

## Two copies with equal entries

A restarted wallet took a transaction for its own if the digest fitted its entries. Now the salt must also name its store. Otherwise an acceptance's clerk is `(unknown)`.
A restored store has a new id, so it saves the time of that change, and the digest still does for entries from before it. Their `wire.by` is `unknown` in any case. A restart and a group's takeover keep the id.

| Not built | Why |
| --- | --- |
| Require the id always | A restored store would lose the clerk's name, which its administrator needs |
| Remember a store's earlier ids | A store that still runs under one of them could share a new entry |
| Tell the loser `another` | The maker may be a store that was restored from this one, and that tells nobody to wire |

`Acceptances.OneOfTwoCopiesNamesTheClerkThoughTheirEntriesAreEqual` named the clerk at both copies in all its 30 stories before the fix.

## The check's own mistakes

- It took a payment's id from an answer that may lack it, and a lagging copy's "is no loan" for a failure.
- It expected a hosted member with no past to count as restored.
- After a lock of minutes it entered 640 leftover requests one at a time, ran out of patience, and called the rest unanswered. None had waited over 2.1 s. It now enters them together.
- It left the lender out when the banks signed a change of validators, which then had no majority.
- Its first version sent light wallets a quarter of the usual mail, to stay clear of the first fault above. They get the full share since that was fixed.

## Later checks

Each of these ran once, on a new seed, in a trial that was independent of the work on the code and on the check. They shared 32 cores with other work. One storm ran again after its fix. Each was set to 90 s.

| Commit | Run | Seed | Validators | Transactions | Result |
| --- | --- | --- | --- | --- | --- |
| 70a8de36 | `soak --mixed --storms 4 --rate 150` | 604491 | 4 | 19,069 | Every promise was kept |
| | | 604492 | 5 | 18,253 | Kept |
| | | 604493 | 6 | 19,262 | Kept |
| | | 604494 | 7, coding history | 41,634 | **Broke `requests_end_soon`,** in 11 of 26,678 cases. All else was kept |
| 1f78dbd4, with some readers of old stores moved to other files | The same storms | 703214 | 7, coding history | 19,877 | Kept |
| | | 703215 | 3 | 18,019 | Kept |
| | | 703216 | 4 | 18,620 | Kept |
| | | 703217 | 5 | 17,629 | Kept |
| | | 604494 again | 7, coding history | 21,079 | **Broke `requests_end_soon`,** in 4 of 4,437 cases |
| | `tour --mixed --only host clients` | 703218 | 3 | 10,133 | Kept |
| | `storm`, with `PLEDGER_FEED=light` | 703219 | 5 | 3,736 | Kept |
| 2c4ab6ea | One such mixed storm | 807302 | 5 | 19,625 | Kept |
| | `storm`, with `PLEDGER_FEED=light` | 807303 | 5 | 6,314 | **Broke `requests_end_soon` once, and `every_request_is_answered` 46 times** |

No run lost a commit or gave a request a wrong outcome. The seven in the middle ran at once, with a load average of up to 150.

### A clerk who was shut out

In storm 807303, a bank's disk was put back twice in seven seconds. One of its three clerks then got 401 until the run ended, and so could never enter a repayment again that the disk had lost.
That used up the check's patience, so it did not await the requests that it entered afterwards.
We first took it for a request that the judge never ended.

The check renewed the clerks' tokens as soon as the wallet served, though the runbook says to let it catch up first.
The wallet read the mark of the first restore 130 ms after its start, and so ended every token but the administrator's again. That struck the one which had been issued by then.
A unit test then showed that its call was answered 200, with a token that had already ended. [That is fixed](declared-succession.md#tokens-from-before-catching-up), and the check was left as it is.

### Mail that no validator serves

In storm 604494, two light wallets each stalled twice for over two minutes, with no fault at work. Their mail had fallen behind what the validators serve, which in that layout is only the few seals that are whole.
A wallet then waited 120 s before it read in full, which took one second. With the default cache this needs mail that is many hours old, or disks so full that the caches have given way.

The wait is 15 s since 231aeebf. **The storm still failed:** four requests of one light wallet took 34 to 47 s, against the limit of 30. It was being sent up to 2.4 rows a second, which is [more than slots fetch](how-fast-slots-go.md#what-remains).
They ended once its backlog was too old to be served, and it read in full. Slots have [since been given slack](how-fast-slots-go.md#far-above-the-mean). This storm has also passed without that, so a pass of it proves little.

## The last checks

Each of these ran once on each commit, and none is left out. bd622e9c is the release's code. A *mixed* storm is `soak --mixed --storms 1 --rate 150`, and a *light* one is `storm` with `PLEDGER_FEED=light`.

| Commit | Run | Seed | Transactions | Result |
| --- | --- | --- | --- | --- |
| 61d28c90 | Mixed, and light | 604494, 807303 | 19,603, 3,952 | Every promise was kept |
| 1074bcf0 | Mixed | 911102 | 20,071 | Kept |
| fd8d55f7 | Mixed | 912201, 912202, 604494 | 19,425, 20,546, 18,857 | Kept |
| | Light | 912204, 807303 | 5,336, 3,824 | Kept |
| | `storm` | 912205 | 4,391 | Kept |
| | `tour --mixed --only host clients` | 912206 | 13,926 | Kept |
| fd8d55f7, with two repairs of the wallet | Mixed | 913203, 604494 | 19,983, 19,882 | **Each broke `requests_end_soon` once** |
| | Light | 913204, 807303 | 3,386, 4,398 | Kept |
| | `storm` | 913205 | 2,524 | Kept |
| fd8d55f7, with the fix of NODE-66 | Mixed, and light | 914204, 914205 | 20,244, 5,171 | Kept |
| bd622e9c | Mixed | 915202, 604494 | 19,467, 18,650 | Kept |
| | Light | 915205 | 5,263 | Kept |

No run lost a commit or gave a request a wrong outcome.

### Hundreds of requests after a lock

**This is open.** In both failed storms, the light wallet that changes its key was given all its leftover requests at once. Its 639 took 32 s, and its 738 took 40 s, against the limit of 30.

Those two ran beside each other, ThreadSanitizer and sweeps, at a load of up to 160, and every validator verified every proof. The ledger made 30 to 35 transactions a second, where 604494 had made 90 at 61d28c90.
So we suspect a lack of cores. 604494 passed at bd622e9c with less beside it, which does not show that, or rule out the two repairs or the pace of slots. The check is unchanged.

### Checks as a user

| Commit | Check | Result |
| --- | --- | --- |
| 61d28c90 | Six random stories of a bank's wires, acceptances and corrections, entered one by one and without waiting | The splits agreed. **But an extension or an acceptance could overtake its clerk's earlier paybacks,** which then paid other loans. Fixed in b70a8e10, after which six stories agreed |
| 61d28c90 | Six restores in a row, each issuing a token before it had caught up | Each new token held, and every older one ended |
| 61d28c90 | Eleven plain and doubtful files | As the manual says. UTF-16 is refused even with a byte-order mark, unless it is stated |
| 9334723a | 40 lines at 45 past moments, across an upgrade from 0.4 and a restart | Each was as it had been shown then |
| 2f039e4c | `pledger bench` with 1,018 parties, payments, bursts and two kills | Every answer was right |

## The scripts of earlier bugs

Of 175 scripts that reproduce the bugs of earlier releases, 144 passed as they stood at 70a8de36, two failed, and 29 could not set their case up.
Twenty more pass once they are adapted, which makes 164. Thirteen of those need only a ledger of format 2, for their own readers. At 19ee7d15 the counts were 128 and 163.
At fd8d55f7 they were again 144 and 164, for the same reasons.

| Scripts | Why they did not pass | Verdict |
| --- | --- | --- |
| `old_key_reads_later_moves` | **Fails.** It deploys `pledge/1`, whose leak the manual states | Passes with `pledge/2` |
| `lost_log_is_not_blank`, `newest_log_segment_lost` | They use `max-old-disks`, which is gone | Pass without it, and the disk is blank |
| `two_copies_spend_the_reserve` | A payback needs a loan | Passes with loans. The later payback is then refused for want of debt, before the reserve counts |
| `file_loses_its_order` | The same | Passes with a loan |
| `pair_tried_again_at_once` | A pair's payment now shares its draw's refusal | Passes when it expects that |
| `result_too_large_to_upload` | It needs format 2, and on a busy machine its 200,000 rows outlast its timeouts | Passes with a longer one, but see below |
| `image_before_an_unmarked_change` | **Fails.** An image lacks a change that got 202 and never reached the ledger | A stated limit |
| `override_ignores_a_blank_disk`, `diverged_validator_returns`, `blank_validator_copies_a_wrong_seal` | They are about `max-old-disks`, or make a second history with it | No longer apply |
| `overpayment_lowers_total_paid_out` | Its overpayment is now refused | No longer applies |
| `file_withdraws_colleagues_draw`, `withdrawing_a_file_withdraws_colleagues_draw`, `corrected_result_pays_without_draw` | They need a pair whose halves are apart | No longer apply |
| `file_under_old_policy` | A file is now entered whole, under the policy of its upload | No longer applies |
| `ready_without_a_feed` | With certificates, a relay that reaches one validator has a feed | No longer applies |
| `workbook_from_0_2_is_drawn_again` | It needs a build of release 0.2 | Not run |

We had blamed the slow upload on the loaded machine. That was wrong: beside each other, release 0.4 answered it in 7.6 s and 7146d504 in 145 s. The answer had come to wait until every row was entered.
That is fixed in 1f78dbd4. With proofs of a second on six cores, the answer now took 12 s in place of 83.
