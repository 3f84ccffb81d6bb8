# BOOK-41: a payback was split again after those that had counted on it

**Fixed. Found by** `loan_sim 5108623 --servicing`, in one of 11,800 histories. No release had it.

**How it showed.** Three wires were booked with splits that no order of the three gives. The first paid 0.85 of interest where 0.87 was due in its turn, and the two others paid only principal though they came before it in the ledger.

**Cause.** The first wire named a loan whose acceptance was still on its way, so its transaction waited. The two later ones were split on top of it, needed nothing, and were sent. Once they were sealed, the check before sending split the first one again from the sealed loans, found a difference, and dropped it. So each of the three had counted on the others.

**Fix.** Paybacks on one line leave the wallet in the order in which they were split. They still do not wait for each other's receipts, so this costs only the few milliseconds by which proofs end out of order. A transaction that has left and must be proved again, as for a stale root, keeps its split if later ones have left on top of it.

**What remains by design.** If a transaction can never commit, as when another copy books first, its paybacks are split afresh, and those that had overtaken it keep their shares. [The window](../a-window-of-keys.md#what-it-costs) says why that is safe.

**Test.** `BusyServicing.APaybackIsNotSplitAgainAfterThoseThatCountedOnIt`. At first it passed without the fix, since its first wire named a loan that it did not pay, and so never waited. It now pays that loan, and the acceptance is held up until the second wire has left. Without the fix, the first wire then pays 0.75 of interest in place of 1.00.
