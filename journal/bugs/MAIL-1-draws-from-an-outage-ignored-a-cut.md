# MAIL-1: draws from an outage ignored a cut

**Fixed. Found by** the tester of readers. It is [LAG-2](LAG-2-a-light-wallet-drew-on-a-cut-limit.md) by a third path.

**How it showed.** A light wallet's relays were down while its bank cut the whole line. Clerks entered 220 draws from 20 s later. When the link was back, 64 of them committed.

**Cause.** A request waited for the rows that the wallet knew of at its entry, and in an outage it knows of none. The fix of LAG-2 held back only a proof that had gone stale. A request that had no proof yet was proved against the new tip, and judged on the old head.

**Fix.** What the wallet knew at the entry no longer settles it. While mail is unread, a transaction with any request that the watermarks do not cover is sent only once the wallet has read up to a position that a quorum confirmed after that request came. Refusals and draw-and-pays already had that rule, and every transaction already asks the question, so a relay sees no new kind of call.

**What was not taken.** The wallet could have raised a request's bound whenever a new tip was dated before its entry. That rests on two clocks, and on a guess at how far they differ.

**Cost.** Behind mail, an uncovered draw or a plain payment may be proved twice, as a draw-and-pay is. Covered draws and repayments, and the wallet's own duties, are as before. It has not been timed.

**Test.** `LightMail.DrawsFromAnOutageHeedACutThatCameBeforeThem` had 43 of 60 draws commit before the fix. Its first form had 400 draws and passed, since full transactions had taken them all during the outage.
