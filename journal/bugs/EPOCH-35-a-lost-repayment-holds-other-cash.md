# EPOCH-35: a lost repayment that awaits its payback holds all other cash

**Fixed. Found by** the tester of the fix of [EPOCH-21](EPOCH-21-a-lost-repayment-spends-other-cash.md), which caused it.

**How it showed.** A recovery lost a payback of 300.00 and its unasked repayment. The borrower confirmed, and that bank had not yet. A clerk drew 50.00 and paid it to another bank. The payment stayed `pending`, as did a repayment of a new draw, until the first bank confirmed. That can take a day.

**Cause.** A request that waits keeps the cash that it needs from later ones. This one needs none of what is there, since its payback will bring it.

**Fix.** `PoolTrial::hold` keeps no cash for a repayment whose payback is still awaited. If the cash has changed since, a request that spends some waits for the next trial, so that it does not take a payback that has just come.

**Cost.** Such a request can wait for two seconds. One that has passed, and has no cash of its own, may still be judged after the payback has come, and spend it.

**Test.** `Replaying.AnUnaskedRepaymentThatAwaitsItsPaybackKeepsNoOtherCash` failed before.

**The tester of the fix** ran the first tester's case once on the real programs. The draws, the payments and the repayment committed before the first bank had confirmed, and the lost repayment came back once afterwards.
