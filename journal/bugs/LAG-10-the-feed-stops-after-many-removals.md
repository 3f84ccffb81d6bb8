# LAG-10: the feed stops at a change of voters after many removals

**Found by** the tester of the core and the record, on release 0.5.

**How it showed.** Forty validators had been removed, and the relays still listed them, as the runbook requires. At the next change of voters a draw and the balances took 18 s in place of 0.3 s, with no fault. The relays had just started, which is near the worst case.

**Cause.** `SetFollower::keep_asking` asked one validator every 500 ms, including those that are gone. A relay can check no certificate of the new voters until it hears of the change, and meeting such a certificate in `signed_scans.cpp` prompts no question.

**Fix.** Each round also asks the voter that answered last.

**Cost.** Two more small requests a second from each relay.

**Test.** `bug_LAG_10_*` in `tests/bugs`.

**The tester of the fix** only read it. The test keeps its limit. By the code, the old delay remains if the voter that answered last has just stopped, or is cut off from its peers. That was not run.
