# PEER-20: a refusal with a false receipt draws twice if it is tried again

**Found by** the tester of the fix of [PEER-13](PEER-13-a-false-position-in-a-verdict-hangs-a-wallet.md), on the real programs.

**How it showed.** The nearest validator called a refusal's transaction committed, and dropped it. The clerk saw `no_room` and tried again, and a bank granted more limit.
The wallet was then paused until the refusal's root was stale, or was killed and restarted. Both rounds committed, so one reference was drawn twice. A draw-and-pay was also paid twice.

**Cause.** A quick answer is not saved, so a restart made the first round pending again, and it was judged afresh beside the second. The fix of PEER-13 let the same happen in a running wallet.

**Fix.** `Book::keep_refused_if_replaced` gives a drafted refusal a ruling if its request has a later round. It runs at a start, and when an answer is taken back.
Nothing new is stored, since the drafted refusal and the later round are both on disk before their transactions are sent.

**Cost.** A start reads the store twice for each open refusal.

**Test.** The three tests `FalseVerdict.ARefus*ThatWasTriedAgain*` failed first, with a full and a light wallet.

**The tester of the repair** ran the finder's cases again on the real programs: a pause, a restart, and a light wallet's pair. New cases were two false refusals in a row, a draw that was tried again as a pair, and a pair whose payment was tried again alone. Each ran once, and nothing was drawn or paid twice.
Files, groups and hosts were not tried, and neither was `FalseAborts`.
