# BOOK-31: after a recovery, requests wait for a credit that never comes

**Fixed. Found by** the tester of the fix of [EPOCH-21](EPOCH-21-a-lost-repayment-spends-other-cash.md), which had widened it to draws, cuts and reversals.

**How it showed.** A bank's wallet had settled a loan from a credit of interest, and had reversed that when a correction took the credit away. A recovery lost all of it, under random load. Everyone confirmed, but the borrower's later draws and invoices and the bank's later paybacks stayed `pending`. They would have for a day.

**Cause.** The payback from a credit is a duty, so it is not asked again. The correction came back before the timer's next turn, and it was never made. The borrower still waited for it and for its reversal, and the bank for the refund.

**Fix.** The old order leaves out a payback from a credit, and its reversal. A bank waits for a refund only if the line has an open reversal of that sum. So a request that follows a correction on its line goes in a new wave.

**Cost.** A replay takes one more seal for each correction. A lost unasked repayment of such a payback still waits for it, for up to a day.

**Test.** `Replayed.NothingWaitsForACreditThatWasTakenBack` failed before.

**The tester of the fix** staged a lost credit of fees on the real programs. Every request came back if the credit stayed, or grew, or was taken back with its cash unspent. So did those of the random load that had shown the bug. But if the borrower had spent the cash of a credit that was taken back, both sides still wait, as they did before the fix. That and the cost above are [BOOK-34](BOOK-34-a-repayment-waits-for-a-reversed-credits-cash.md).
