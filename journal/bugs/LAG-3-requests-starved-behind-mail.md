# LAG-3: a light wallet threw its proofs away, and requests starved behind mail

**Fixed in part. Found by** the testers of light wallets, of known issues and of clients, on release 0.5.

**Cause.** A proof that had to wait for the head was dropped, and made again at once. A pledge waited until no row was unread.

**Fix.** A request [waits for the mail before it](../what-a-request-waits-for.md), and a dropped proof is made again only once it can be sent.

| Case | 0.5 | Now |
| --- | --- | --- |
| A pair behind 120 grants | 56 s and 55 proofs | 58 s and 1 proof. LAG-2 requires the wait |
| A pair beside three grants a second | 50 to 89 s, and 32 to 70 proofs | 22 s and 1 proof |
| 1,000 requests near the limit, with about 50 returns from banks | 35 to 41 s, and over 2,100 proofs | **32 to 42 s,** and 168 to 237 proofs, in four runs |

**Change.** The planner now spends the change of a certified transaction [ahead of the head](../floods-and-watermarks.md). A repayment that needs a draw's change behind 30 later rows took 22 s, and now takes under 5.

**What is left.** That did not shorten the burst: it took 35 s before and 34 s after, side by side at a load of about 50. A build that logs the outbox's state every 10 ms showed why.

| The wallet had nothing under way, and | Seconds of 38 | Times |
| --- | --- | --- |
| Waited for rows of mail, of which there were never more than four | 20.5 | 31 |
| Waited for its own seal | 5.5 | 40 |
| Held a proof for the judge | 4.5 | 20 |

It proved or awaited a verdict for the other 8 s. A second trace logged the judge's reasons during 15 s of waits for mail. In 5 s it logged none. Nearly all the rest named whose returned cash a transaction had spent, or a refusal that rested on an unsealed transaction.
Only the books in the ledger's order can settle either. A refusal that rests on the wallet's own draw is false if an unread grant or return came before that draw, and in this burst the mail is just such returns.
So each round waits for a slot, and the burst lasts about as long as its 55 rows take to fetch. Faster slots would [show the mail](../how-fast-slots-go.md).

**The storms of CHECK-3.** With the first fix, at a load of about 90, 913203 kept every promise and 604494 broke `requests_end_soon`: 806 requests that one exporter was given at once took 54 s. These are all the later runs, none of which changed a storm.

| Storm | Code | Load | Longest burst of a light wallet | Result |
| --- | --- | --- | --- | --- |
| 604494 | Before change went ahead | 70 to 120 | 501 requests in 12 s, and 155 in 14 | Every promise was kept |
| 604494 | With it | 25 to 87 | 712 in 20 s | `requests_end_soon` was kept. **`nothing_crashes_or_hangs` broke** |
| 604494 | With it, and the log of states | 35 to 151 | 786 in 25 s | The same |
| 604494, twice | Before, and with it | 100 to 230 | | Stopped by hand after nine minutes, in which the bench had not ended |
| 913203 | With it, and the log of states | 85 to 176 | 1,182 in 62 s | **`requests_end_soon` broke, and two more** |

The log of that last burst shows its cause. The wallet waited 43 times for mail, for 35.6 s in all, with never more than four rows waiting. Proving and verdicts took 15.6 s, its own seals 3.1 and the judge 2.8.
The ledger's record of the burst of 712 agrees. Its transactions come several to a seal, and each pause of a second or more has rows of mail in it or just before it. So a burst's time grows with its returns, and its size is set by how long the storm kept that party locked.

**The other broken promises are other matters:** [LAG-27](LAG-27-a-restore-was-not-confirmed-in-a-storm.md) and [LAG-25](LAG-25-reviews-kept-a-wallet-from-its-seals.md). In 913203 a hosted wallet was not ready within 120 s, and the check left 76 requests unanswered. In 604494 the bench's busiest exporter has a full wallet and sends each request alone. It left 2,022 and 1,554 requests unanswered when the bench's patience ended. In the second run it was still being answered, slowly. In the first it had one answer after the 76th second.

**What failed.** A pause after each fetch that shrinks while slots hurry gained nothing that we could measure, so it was taken out.

**Fix to try.** Let the judge work out whose cash a certified transaction spent without its seal. That would end some of the waits, and none of those for refusals.
It was not built for 0.7. By the trace above it would save part of 20 s in 38, and the bug would stay. A wallet with `feed = "full"` has no such waits.

**Tests.** The two `bug_LAG_3_*` and the two `LightMail.UnderEndlessMail*` failed before the fix. `bug_LAG_3_a_pair_behind_mail_is_proved_at_most_twice` replaces the tester's script whose limit on time contradicts LAG-2.
`LightMail.ARequestThatNeedsChangeWaitsForNoLaterRow` failed until change went ahead. `LightMail.ARefusalThatRestsOnItsOwnDrawWaitsForNoLaterRow` is expected to fail.

**The tester of the fix** took out a shortcut for stale roots, which [missed a cut](LAG-2-a-light-wallet-drew-on-a-cut-limit.md). The figures above were not measured again. The pledge's test allows 120 s in place of 30, but its mail never ends, so it still catches starvation.
With their longer waits, on release 0.5, the pledge's test gave up waiting and the pair's counted 188 proofs made again.

**The tester of the fix** that spends change ahead of the head found no second spend and no lost note: [the runs](LAG-17-a-flood-silences-a-light-wallet.md). Storm 604494 broke `requests_end_soon` in four of five more runs, at loads of 60 to 170. One light wallet's 789 to 1,398 requests took 33 to 63 s.
