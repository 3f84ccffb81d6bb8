# LAG-27: a restored hosted wallet was not ready for minutes in one storm

**Open, and probably the check's own mistake. Found by** storm 913203, once, at a load of up to 176. The tester of the fix of [LAG-3](LAG-3-requests-starved-behind-mail.md) read its logs.

**How it showed.** After the faults, the check waited 120 s in vain for a hosted wallet that had been restored. It also reported 76 unanswered requests.

**The 76 requests** follow from that wait. After any wait fails, the check's patience drops to 10 s. The burst of LAG-3 then took 62 s, so the check no longer awaited what it entered afterwards.

**The likely cause.** The check counts a restored wallet as ready once it has confirmed the restore. It first issues a token to each clerk in turn, and this party has eight, which is more than any other hosted one.
Each of those calls waits up to 10 s for its mark to reach the ledger. But the check gives a call 4 s, and begins again with the first clerk if one takes longer.
The ledger was overloaded then, at 19 transactions a second, and a commit took 1.6 s at the median and 34 s at the 99th percentile. Other wallets on the host went on answering, and this one was taking requests again after five minutes.

The logs do not have those calls, so this is not proved. It was not seen again, and the check is unchanged.

**Fix to try.** Let `confirm_restore` in `tests/promises/wallets.py` wait for the wallet's answer, or keep the tokens that it already has.

**Test.** There is none.
