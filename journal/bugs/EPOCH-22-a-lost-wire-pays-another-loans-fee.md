# EPOCH-22: a lost wire comes back on another loan's fee

**Fixed. Found by** the tester of the loans' last repairs, before release 0.6.

**How it showed.** A wire of 1,014.00 with an earlier value date settled one loan, passed over a newer one, and paid 4.00 of a third loan's fee. A recovery lost it. It came back with the same parts, but the 4.00 went to the newer loan, which was not out on that day. If the recovery loses nothing, it stays.
A later lost wire that had paid the newer loan's whole fee then overpaid it, as `beyond_terms`, on both sides' books. Under random load that loan was already repaid, so the borrower owed 4.37 more than before the recovery.

**Cause.** A lost wire comes back as a payback with parts. For one of those, `LoanBook::shares_of` followed only the principal, and stopped where that ran out. It never reached the loan that the fee had passed over, so `in_plain_form` dropped the sign that the payback passes over loans.
The same happened with no recovery, to a late payback whose clerk stated its fees or interest.

**Fix.** `shares_of` follows stated charges as far as `allot_once` books them. A lost payback that had the sign also comes back in just the form that it had, since a later correction books it again by that form.

**Not chosen.** Comparing the books for every payback would copy the draft twice for each row of a long file.

**Cost.** For a borrower on 0.5, a late payback whose stated charges must pass over a loan can now be refused with `no_debt`, as a wire is. It used to pay the wrong loan.

**Tests.** `bug_EPOCH_22_*`, `Replayed.ALateWireStillPassesOverTheFeeOfANewerLoan` and `Wires.TheFeeThatALatePaybackStatesPassesANewerLoanToo`.
The seeded `RecoveredHistory` had no charges and no value dates, and compared only principal. It now compares the fee and interest that each loan has been paid, and a second kind of history has fees, interest, late acceptances, late wires and stated charges.

**The tester of the fix** compared what each loan owed before and after recoveries under random load with late wires. No charge moved. The staged test lost only its mark.
