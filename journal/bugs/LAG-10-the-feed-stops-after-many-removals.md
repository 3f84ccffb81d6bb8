# LAG-10: the feed stops at a change of voters after many removals

**Open. Found by** the tester of the core and the record, on release 0.5.

**How it showed.** Forty validators had been removed, and the relays still listed them, as the runbook requires. At the next change of voters a draw and the balances took 18 s in place of 0.3 s, with no fault. The relays had just started, which is near the worst case.

**Cause.** `SetFollower::keep_asking` asks one validator every 500 ms, including those that are gone. A relay can check no certificate of the new voters until it hears of the change, and meeting such a certificate in `signed_scans.cpp` prompts no question.

**Fix to try.** In each round also ask a member that is not lost, or ask whoever gave a certificate of later voters.

**Test.** `bug_LAG_10_*` in `tests/bugs`, which is expected to fail.
