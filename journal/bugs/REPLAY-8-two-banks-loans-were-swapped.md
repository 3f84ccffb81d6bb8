# REPLAY-8: a recovery swapped two banks' loans

**Found by** the tester of the core.

**How it showed.** Two banks each accepted a payment of the other's, and a recovery lost both acceptances. The second bank confirmed first. Both came back, but the banks then had other loans and fees than before.

**Cause.** Acceptances counted as routine, and so passed each other in a replay. Between banks an acceptance is also a payback on the other line, so the order decides which is the loan and which the set-off.

**The fix.** Between banks, an acceptance takes turns with the other side's acceptances, write-offs and write-backs. Payments and returns still pass, since they book no loan.

**Cost.** A replay between two banks takes one wave for each change of side, which is a second or two. A bank's acceptances wait until the other bank has confirmed, if that one had accepted earlier.

**Test.** `TwoBanksAcceptancesKeepTheirOrder` in `tests/recoveries/taking_turns_test.cpp`.
