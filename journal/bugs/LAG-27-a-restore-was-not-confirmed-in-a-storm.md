# LAG-27: a restored hosted wallet was not ready for minutes in one storm

**A mistake of the check, which is mended. Found by** storm 913203, once, at a load of up to 176. The tester of the fix of [LAG-3](LAG-3-requests-starved-behind-mail.md) read its logs.

**How it showed.** After the faults, the check waited 120 s in vain for a hosted wallet that had been restored. It also reported 76 unanswered requests.

**The 76 requests** follow from that wait. After any wait fails, the check's patience drops to 10 s. The burst of LAG-3 then took 62 s, so the check no longer awaited what it entered afterwards.

**The likely cause.** The check counts a restored wallet as ready once it has confirmed the restore. It first issues a token to each clerk in turn, and this party has eight, which is more than any other hosted one.
Each of those calls waits up to 10 s for its mark to reach the ledger. But the check gives a call 4 s, and begins again with the first clerk if one takes longer.
The ledger was overloaded then, at 19 transactions a second, and a commit took 1.6 s at the median and 34 s at the 99th percentile. Other wallets on the host went on answering, and this one was taking requests again after five minutes.

The logs do not have those calls, so the storm itself cannot prove this. It was staged instead, with a real wallet whose marks take five seconds to commit. The check then never confirmed the restore in 120 s.

**Fix.** The manual lets each of those calls take ten seconds, so `confirm_restore` in `tests/promises/wallets.py` now waits fifteen for each. It makes the same calls, takes the same answers, and the wait for a ready wallet still ends after 120 s.
Keeping the tokens that it already had was not chosen. It would not help where every call is slow, and a wallet that finds its restore again ends them.

**Test.** `bug_LAG_27_*` failed with the old check.

**The tester of the fix** read the change. The check makes the same calls and accepts the same answers, and its 120 s for a ready wallet stand. Only its patience for one call is longer.
