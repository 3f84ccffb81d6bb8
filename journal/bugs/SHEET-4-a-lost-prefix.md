# SHEET-4: a reference that had lost only its prefix was drawn again

**Found by** the trial of the fixes of REC-1 to 4.

**How it showed.** `INV-2027-0419` was drawn again as `2027-0419`. One file with `2027-0517` and `20270517` drew both.

**Cause.** What may remain of a reference had single numbers and joined digits, but no tail with its punctuation. Within one file only whole references were compared.

**Fix.** The tails from the first digit and after the first word are remains too, and the rows of one file are compared with each other's remains.

**Test.** `Lookalike.AReferenceThatLostOnlyItsPrefixIsNotDrawnAgainEvenFromOneFile` failed before.
