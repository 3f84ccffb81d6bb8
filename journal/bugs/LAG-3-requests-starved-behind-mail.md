# LAG-3: a light wallet threw its proofs away, and requests starved behind mail

**Fixed in part. Found by** the testers of light wallets, of known issues and of clients, on release 0.5.

**Cause.** A proof that had to wait for the head was dropped, and made again at once. A pledge waited until no row was unread.

**Fix.** A request [waits for the mail before it](../what-a-request-waits-for.md), and a dropped proof is made again only once it can be sent.

| Case | 0.5 | Now |
| --- | --- | --- |
| A pair behind 120 grants | 56 s and 55 proofs | 58 s and 1 proof. LAG-2 requires the wait |
| A pair beside three grants a second | 50 to 89 s, and 32 to 70 proofs | 22 s and 1 proof |
| 1,000 requests near the limit, with about 50 returns from banks | 35 to 41 s, and over 2,100 proofs | **32 to 42 s,** and 168 to 237 proofs, in four runs |

**What is left.** Change can be spent, and a refusal can rest on a draw, only once the head has reached that transaction. So each round of a burst waits for the rows that the banks sent in the round before.
Never more than six rows were seen waiting. On the same busy machine the burst took 27 s at a full wallet, and 10 s with no mail.

**The storms of CHECK-3.** Each ran once with the fix, at a load of about 90. Storm 913203 kept every promise. **Storm 604494 broke `requests_end_soon`:** 806 requests that one exporter was given at once took 54 s.
That has the shape of the burst above, but we did not show that it has the same cause. The wasted proofs were not the cause of the burst's delay.

**What failed.** A pause after each fetch that shrinks while slots hurry gained nothing that we could measure, so it was taken out.

**Fix to try.** Let the planner and the judge use the wallet's own certified transactions ahead of the head.

**Tests.** The two `bug_LAG_3_*` and the two `LightMail.UnderEndlessMail*` failed before the fix. `bug_LAG_3_a_pair_behind_mail_is_proved_at_most_twice` replaces the tester's script whose limit on time contradicts LAG-2.
`LightMail.ARequestThatNeedsChangeWaitsForNoLaterRow` is expected to fail.

**The tester of the fix** took out a shortcut for stale roots, which [missed a cut](LAG-2-a-light-wallet-drew-on-a-cut-limit.md). The figures above were not measured again. The pledge's test allows 120 s in place of 30, but its mail never ends, so it still catches starvation.
