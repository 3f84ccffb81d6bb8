# REPLAY-1: a restart after a day dropped sound loans and wires

**Found by** the tester who reviewed the replay's fix.

**How it showed.** A bank confirmed a recovery before its borrower, and its wallet was then down for 25 hours. At its start it dropped a committed acceptance and a wire, though all that they needed was back.

**Cause.** Patience ran by the calendar, even while the wallet was down. A wallet that has just started is unsure of the date, so its check of any dated request fails with `catching_up`. With no patience left, the replay gave those up in its first pass.

**The fix.** While it waits, the replay saves the time once a minute, and a start adds the time since then to its patience. A store with no such time begins a new day. A step that the wallet cannot yet judge is never given up, and nor is any step after it in that pass.

**Cost.** One small write a minute while a replay waits. A hosted wallet whose key is lost may sleep, and its day then lasts longer.

**Test.** `TheTimeThatAWalletWasDownDoesNotCount` in `tests/recoveries/taking_turns_test.cpp`. The rule about `catching_up` has no test of its own.
