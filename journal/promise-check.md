# A promise check that shares no code with the product

## The problem

The simulator runs the real ledger, validator and wallet, and its checks link the same code. A
mistake in the codec, in a hash or in the meaning of a receipt would be made on both sides. It also
leaves out sockets, HAProxy, SQLite and the clerks' service. We needed a second opinion that could be
pointed at real processes, on one machine or sixty.

## Choices

Only the chosen option of each was built. The others were reasoned about.

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| Language | Python, with libsodium through `ctypes` | C++ on our own libraries | Reading seals and sealing envelopes again took about 300 lines, and makes agreement mean something. The price is some hundreds of calls a second, so `pledger bench` supplies the bulk |
| The raw client's transactions | Made by hand, with the mock prover's key | Real ones from the pool's builder | Any nullifier, root or transcript can be chosen, with no wallet code. It works only while proofs are mocks, and refuses a ledger that is not a test |
| Checking the order | Each answer against the final ledger | A search for a linearisation | Every receipt names its position, so the order is known and the check is linear |
| A party's true history | A wallet restored from the seed, held against every answer, counterparty and position | Opening the boxes in Python | That would be a second wallet. A bug that misled sender, receiver and restore alike would pass |
| Partitions | A router namespace with blackhole routes | Loopback proxies; nftables | Packets vanish silently, one way at a time, under real TCP. It needs no root and no further kernel module |
| Full disks | A `tmpfs` shrunk to what it holds | Loop devices | Real `ENOSPC` with no root. But a sync costs nothing and a kill loses no write, so power cuts are left to the simulator and to separate machines |

## What it found

Both were on a clerk's side of the wallet, and neither lost or doubled money.

1. **Balances that the party never had.** The first run, with no fault at all, broke
   `balances_are_a_prefix` in 54 of 1,058 reads. Balances were the sealed state plus the wallet's own
   unsealed commits. So a draw at position 177 showed without the grant at 176. The simulator held only
   the history to the prefix rule. Balances now wait for the seal, as the history does.
2. **A committed request that could be rejected.** After a restore from a backup, a request that had
   been approved and committed since was shown as awaiting approval, and rejecting it succeeded. A clerk
   would then have entered it again under another reference. We saw this while writing the checks of
   approvals, staged it, and it failed. The desk now drops what the ledger has answered.

No storm broke a promise of the validators. That was not our guess: we expected full disks and
damaged files to stop some of them for good.

## Where the check itself was wrong

- It took `not_signed_in` for a failure, in four storms. A wallet whose database is removed starts
  with no clerks and refuses everyone, which is safe. That answer is now allowed only from a wallet
  whose store the harness has changed.
- It missed the planted bug that logs an amount, which logs at the debug level. Every part now runs at
  the most verbose level.
- One staged test required a wallet to save a request within 4 s, which failed under the sanitizers
  on a loaded machine. It now sends again, as a clerk would.

## That it can fail

Besides the doctored records, we built the simulator's planted bugs into real processes, once each.

| Bug | Caught by |
| --- | --- |
| Answer from a stale replica | `confirms_are_current`, in 6 of 608 calls |
| A shorter window of roots | `recent_roots_are_accepted`, in 15 of 93 refusals |
| Trust a restarted disk | The staged majority that forgot a commit |
| Log an amount | `nothing_private_shows` |
| Skip the nullifier check | `no_nullifier_twice`, in 49 of 387 transactions, and seven other checks |
| Acknowledge before syncing | Not tried: the harness cannot lose a write |

## The edge of the quorum

`scripts/faults edge --validators 60`, twice, on one 32-core machine that others kept at a load average
of 100 to 265 (first run, 300 tx/s added) and 45 to 120 (second, 200 tx/s). Times are seconds from the
fault. The first run was cut short during its audits, so only the second was checked; it broke nothing.

| Fault | First commit | The last of the majority commits | The last of the minority says `unavailable` | All commit after healing |
| --- | --- | --- | --- | --- |
| 29 killed, with the leader | 0.51; 0.28 | 3.11; 0.70 | | |
| 29 with the leader, and 31 | 1.08; 0.65 | 5.56; 4.31 | 1.37; 1.22 | 18.44; 3.39 |
| 31 with the leader, and 29 | 0.89; 0.08 | 5.16; 1.97 | 2.26; 1.19 | 7.52; 7.48 |
| 30 and 30 | | | 1.60; 1.27 | 4.14; 1.31 |

One figure passed the 2 s that we aim for. With six validators, and splits held for 65 s, all
committed within 0.91 s of healing, so the mesh redials soon enough when it has the CPU.

We looked for the cause of the long waits with 31 validators in virtual time, where every message
takes one delay, and a long delay stands for an overloaded machine. Healing took up to 16 round
trips, for two reasons. A follower fetched the bodies of 64 entries at a time. And an empty reply
from a peer that was just as far behind could be dropped, so that the request waited out its 500 ms.
Meanwhile the follower called itself ready, and held its clients for 1.5 s. It is now `unavailable`
while it is a second behind.

| Delay | The last validator commits after a split of 7 s heals: before | After |
| --- | --- | --- |
| 2 ms | 0.69 to 0.74 s | 0.28 to 0.31 s |
| 30 ms | 1.2 s | 0.68 to 0.80 s |
| 100 ms | 3.0 to 3.2 s | 1.1 to 1.5 s |

While the split lasts, the slowest of the majority took 8 round trips at the longest delay, and that
is unchanged. By reading, it draws co-signers from the silent side, and waits twice as long for each.

Afterwards `edge` was run once with 21 real validators and no added load, on the shared machine. With
10 killed, the leader among them, the other 11 had all committed after 0.05 s. In splits the majority
took at most 0.40 s and the minority 1.20 s, and after healing all committed within 1.16 s.

## A second reading, after the work on speed

We listed the promises afresh from the requirements and the docs before looking at the check, and then read
every change made for speed.

### What the check had missed

The largest gap was of our own making. Clerks sent a request again after every lost call, as the API
advises, so a wallet that forgot its saved requests at a restart would have been rescued by them. Now
some requests get one call and no other until the end. The rest were simply absent: that a restarted
wallet shows all that anyone knew when it started, the `repeat` flag, the ids and dates of entries,
one leader a term, and that transactions keep one size and repeat no value after a rollback. None of
the new checks has failed on the product.

Times are still not judged here, since a shared machine would fail them at random. Nor does the check
verify the feed's signatures, or run a validator that lies.

### What reading found

No run of real processes broke a promise. The first three faults need a validator that goes wrong,
which neither the harness nor the simulator has. Each was shown by a test that failed before its fix.

| Fault | Fix |
| --- | --- |
| A diverged validator withheld its receipts and its feed, but named its own newest seal in every reply. A wallet stops for good when it is told of a seal that differs | Replies name only a seal that a peer has matched |
| Only a co-signer's operator checks the origin's signature. An origin that spoiled it got its body ordered while that operator refused it. With five validators, three such bodies stopped all commits, and removing the liar did not help | A copy from the leader is taken without that check. A lying leader can still leave a validator with a body that it cannot pass on, but it could stop Raft anyway |
| A seal's hash leaves out the receipts of resent records, so the next seal's mark released a wrong one that no peer had matched | A seal's mark also carries the hash before it, and a receipt that was skipped becomes `unknown`. Of 13,036 receipts in a calm run of three validators, none did |
| Eight held polls made the leader refuse every reader. Two simulator seeds of 8,000 found it | Held polls keep out only other polls |

We suspected these too, and found nothing by reading: a hint with the other sign of the root, one
operator forging tags, a co-signer that misses a part of a streamed batch, seals that are held in
memory while the log is dropped, and a false "absent" from the wallet's key filter. One thing is left
as it was: a validator that catches up trusts the peer that it fetches seals from.

### Tests that had changed

| Test | Verdict |
| --- | --- |
| `ManyCallsProbeAnOutageAsOneAndResumeTogether` | Looser: 572 envelopes where it allowed 200, since a window that starts wide sends all of a burst before any reply. A wallet now holds new records once an outage is a second old, and a new test has the bound of 200 for those |
| The planner's race for a limit | Refusals were let out of the bound of three rounds. The test that replaced it allows them two rounds and a seal, which is stricter than the first |
| Planted bugs | As strict. But the polls above first passed for a catch of one of them, so the script now requires the catching seed to pass without the bug |
| Signatures of bodies; detail files | Moved, and stricter |

### A leader that stutters

Freezing the leader for 135 ms of every 150 did not make it hand over in 19 s. Commits went on, with
gaps of up to 0.5 s. It starts each trial when it wakes, so its score looks good. Counting the lateness
of its heartbeats might mend that, and was not tried. The harness has no way to delay packets, so it
does not provoke a handover on purpose.

### The edge again

`scripts/faults edge --validators 60`, twice, held to 12 cores of the shared machine: with no added load
at a load average near 155, and with 100 tx/s near 65. Neither broke a promise.

| Fault | The last of the majority commits | The last of the minority says `unavailable` | All commit after healing |
| --- | --- | --- | --- |
| 29 killed, with the leader | 0.44; 0.11 | | |
| 29 with the leader, and 31 | 2.31; 2.82 | 1.39; 1.31 | 2.42; 1.40 |
| 31 with the leader, and 29 | 3.50; 1.72 | 1.33; 1.21 | 5.51; 0.98 |
| 30 and 30 | | 1.45; 1.24 | 2.66; 1.57 |

## The check again, after the last fixes

All of this ran on 35e9d46, on the shared 32-core machine, beside a simulator sweep and at load
averages of up to 150.

### Promises that the list lacked

The pages on sync, privacy, storage and the validator had changed since the list was made, and gave 13
more rows under "Held elsewhere". Twelve had tests already. The other is that a wallet acknowledges
nothing after a failed sync: the fake's syncs, once failed, failed for ever, so a store that tried again
passed all 16 tests of its folder. The product was right, and a new test fails if it tries again.

### Runs

No run broke a promise, and each gave cases to all 46 checks.

| `scripts/faults` | Transactions | Longest time with no commit, s |
| --- | --- | --- |
| `tour --seed 1616` | 7,396 | 3.7 |
| `storm --seed 161601 --rate 300` | 37,414 | 9.3 |
| `storm --seed 161602 --rate 300 --validators 3 --history-notes 400000` | 36,981 | 32.8 |
| `storm --seed 161603 --rate 300 --validators 7 --history-notes 400000` | 34,755 | 11.9 |
| `storm --seed 161604 --rate 200 --validators 4 --verifiers 0` | 26,075 | 40.7 |
| `storm --seed 161605 --rate 300 --validators 6` | 36,085 | 21.3 |
| `edge --seed 161606 --validators 60 --rate 100 --seconds 50` | 9,700 | 7.1 |

A storm often leaves no quorum, and judges no time. We did not trace the long gaps to their faults.
`scripts/planted-bugs` caught all seven, the latest at seed 854.

| Fault at the edge | The last of the majority commits | The last of the minority says `unavailable` | All commit after healing |
| --- | --- | --- | --- |
| 29 killed, with the leader | 0.40 | | |
| 29 with the leader, and 31 | 1.89 | 1.22 | 1.07 |
| 31 with the leader, and 29 | 0.42 | 1.21 | 1.46 |
| 30 and 30 | | 1.38 | 1.23 |

### Storms that drained slowly

The storms ran three at a time, and their backlogs outlasted the faults by up to two minutes, with many
answers of `busy`. That could have been an overload that feeds itself, so we ran two of the seeds
again with only the sweep beside them. Both kept every promise again.

| Seed | From the last fault until the added load was answered and checked, s | `busy` answers to it | Proofs made again |
| --- | --- | --- | --- |
| 161601: three at a time; alone | 119; 8 | 117,031; 38,029 | 2,205; 0 |
| 161604: three at a time; alone | 129; 29 | 183,501; 47,166 | 2,849; 0 |

So most of it was a shortage of CPU. The harness sets `cores`, which makes each validator behave as if
it had its own machine: its verifiers run at nice 10, below the harness's wallets, and it says `busy` once
they are 60 ms behind. That part is by reading. We had no idle machine to try.

### Tests that had changed

None that changed after 341921b is looser. The planner's tests are stricter, since they now count
refusals, and one bound was rewritten as the same number, 528. We took each late fix out again:

| Fix | Without it, its test |
| --- | --- |
| A campaign that is won while the last leader is doubted | Crashes |
| A tiny request that shattered the change | Fails |
| Leaving a silent site | Fails, in both cases |
| A validator's name with an IPv6 address | Fails where `localhost` has `::1`, which we staged in a namespace. Elsewhere it passes either way |

## On 60 separate machines, at 35e9d46

120 s at 2,000 requests/s, with the recorder on a machine that the faults spared. Between 12 and 60 s
every validator had one fault at a random time, for 1 to 8 s: 20 were killed, 18 paused, 11 wiped and 11
rolled back. Three splits (31/29, one-way 20/40 and 30/30) fell among those. Then a leader was killed and
the next paused, 11 machines lost power, and 9 s later the other 49.

No promise broke. 45 of the 46 checks had cases, among them audits of four validators, of which one had
been wiped and two rolled back. `minorities_refuse` had none, since only the local harness tells it who is
cut off. The longest time with no commit was 7.9 s. All 239,194 answers to the added load were right.

The first attempt recorded nothing: the recorder looked for the program in `build/`, and said so only in
its record. We set `PLEDGER` and ran the same seed and faults again. The added load's answers were right
in both.

## A third reading, after lines, groups and changes of keys

We listed the promises afresh from the requirements and the docs, and then compared.

### What the check had missed

It passed no act but those that replace validators, so no freeze, lock or new key had ever met a fault. It also
never stopped or cut a line, and did not hold an acceptance to the line. Thirteen checks were added. A member
whose key changes keeps its clerks, references and accountant, so the older checks now cover new keys too.

We could have staged each act as a story of its own. But the faults below lie between features, where no story looks.

### What it found

| Fault | How it showed | Fix |
| --- | --- | --- |
| In a frozen pool a file's draws were judged as refused, so its later repayment was refused for `no_debt`, and that was saved. The pool reopened first, and the draws committed | `files_run_in_order`, in the second run with freezes | A barred row counts as undecided for the rows behind it |
| A wallet whose key had been replaced gave statements up to the present, without the entries that it could no longer read | `statements_add_up`, in the same run | It answers `locked` |
| Any release renamed the one that was due for a cut. If the first was still on its way, the borrower released the cut twice | By reasoning, while writing `cuts_are_released_once`. No run met it before the fix | Only the due release itself changes the name |
| A group's member came back from an image that was older than the replacement of both others. It knew neither's key, and since all three had restarted, the group stopped | A storm, seed 1931 | None. Nothing is lost, and replacing that member ends it. A fix needs each replacement to be signed by a member that the image knows, as the validators' updates are |

One thing is left as it is. A file's draw that was certain to lack room stays refused for that reason, though a freeze then
refuses the earlier draw that took the room. Holding each refusal until every earlier row has committed would slow all files.

### Where the check itself was wrong

- It killed a leaving validator, restarted the other six, and waited for the change to end. The design needs all seven then.
- It took a true `repeat` for false. The first call had entered the request, and had got `conflict` while it waited,
  because another copy's content won.
- It opened the pool's total while the planted 73 billion were drawn, and gave up on the search.

### Tests that had changed since 9cc2a9f

| Test | Verdict |
| --- | --- |
| The simulator's wait for a full disk before it closes the books, and for a group's new leader | As strict: both fall within the same limit of 180 s |
| The fixtures' check that nothing was rebuilt | It skips release 0.1, whose checkpoint is converted by a rebuild. So it checked nothing until 0.2 had a fixture |
| `AnIdleWalletMergesItsDustAndThenRests` | Looser, 40 minutes for 150 s, since an idle wallet now merges slowly by design |
| `LostSiteTest` | The same limits, but its relays now fail calls to a silent validator after 600 ms, as HAProxy is set to |
| `ATransferOverASlowLinkOutlasts…` | Pieces no longer overtake each other, which a connection does not allow either |
| `TwiceWhatTheClusterCanTake…` | The same limits, but its senders now wait for room, as the outbox does |
| `seals_do_not_bunch`; the simulator's clocks | The first is not judged under slow clocks, which are a new fault. In the second only a minority is ever fast, which is the promise |
| The simulator's reasons for a failed transcript and for a withdrawal | Not judged for auctions and withdrawals, which are both new to it |

### Runs

After the last of those fixes, 22 storms and a tour broke no promise. They had 3 to 9 validators and 4,000 to 36,000
transactions each, on the shared 32-core machine at load averages of 10 to 200. Five storms and the tour were at 5d88511.

On 60 separate machines of 2 cores, `pledger bench` added 2,000 requests/s for 180 s, from 1,000 exporters and one bank, with
the `delay` prover. History was coded beyond 16 MiB. Each validator had two faults at random times, for 1 to 8 s:
kills, pauses, 18 wipes, 9 rollbacks, and clocks set wrong by up to an hour, some for three times as long. Relays were killed and paused. Among those fell four
splits (29/31, one-way 20/40, 30/30, 20/43), a power cut of 11 validators, and one of all. One act replaced three validators,
of which one was dead. The check's wallets, two groups among them, shared one machine and had the harness's faults
apart from those of the network, so no wallet lost power or was cut off. The script that did this is not in the repository.

| Commit | Transactions | Longest time with no commit | Result |
| --- | --- | --- | --- |
| e044c4e | 223,246 | 6.6 s | 75 checks kept, and all 360,263 added answers right |
| 69f9004 | 222,891 | 5.9 s | 75 checks kept, and all 360,784 added answers right |

Beside added load the check does not freeze the pool or open its total, so the 76th check had no case.

## Untried promises, and stalls

A promise with no case printed "untried" and passed, so a workload that stopped reaching it went unnoticed. Listing
the promises that a run must try would have let a new one be forgotten. So every promise must be tried, apart from
ten that name the occasion they need, and a run states its occasions before it starts. A storm draws its
faults at random, so it is sure of no split.

A request could also stay open for two minutes after the last fault, and in a tour the next kill could heal a stall.
A tour now waits after each fault for the requests that were open at its end. At load averages near 60 on 32 cores, the longest
stayed open 3.7 s in three tours and 7.3 s after a storm, so the limit is 30 s. Two tours under
AddressSanitizer kept it too.

Two checks had been loosened, and are strict again: `files_run_in_order`, and the test of dust.
[The planner's journal](note-choice.md) has the faults that they hid.
