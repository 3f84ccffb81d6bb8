# BOOK-44: a waiver became a credit

**Fixed. Found by** the independent tester of servicing, on real processes. No release had it.

**How it showed.** A bank waived a loan's 100.00 of interest, and then halved the rate from the loan's first day. The borrower owed 50.00 less than the principal. The loan called that principal waived, while the journal and the statement called it interest waived. On a loan that was already repaid, the 50.00 showed as money for the bank to give back, though nobody had paid it.

**Cause.** A waiver is a payback, so it counted as a charge that was paid, and a charge that is paid beyond the terms is a credit. We had known that, and had only changed how the loan shows it.

**Options.** The journal could have moved the 50.00 to principal too. The reports would then agree, but the bank would still lose principal that it had never meant to forgive.

**Fix.** Only money that was paid gives a credit. The part of a waiver that is beyond its charge *lapses*. The loan and the statement show the waiver without it, and the journal takes it back with the period's accrual, so closed periods stay as they were. It was changed before format 4 froze, since both sides book by this rule.

**Tests.** `Servicing.AWaiverLapsesAsFarAsItsChargeFalls`. The loans' model has the rule, and now also checks the journal's account of waived interest.
