# EPOCH-22: a lost wire comes back on another loan's fee

**Open. Found by** the tester of the loans' last repairs, before release 0.6.

**How it showed.** A wire of 1,014.00 with an earlier value date settled one loan, passed over a newer one, and paid 4.00 of a third loan's fee. A recovery lost it. It came back with the same parts, but the 4.00 went to the newer loan, which was not out on that day. If the recovery loses nothing, it stays.
A later lost wire that had paid the newer loan's whole fee then overpaid it, as `beyond_terms`, on both sides' books. Under random load that loan was already repaid, so the borrower owed 4.37 more than before the recovery.

**Cause.** This was read, and not traced. A lost wire comes back as a payback with parts. For one of those, `LoanBook::shares_of` follows only the principal, and stops where that runs out. It never reaches the loan that the fee had passed over, so `in_plain_form` drops the sign that the payback passes over loans.

**A fix to try.** A payback that is asked again could keep its sign, or `in_plain_form` could always compare the books. Neither was tried.

**Test.** `bug_EPOCH_22_*`, which is expected to fail.
