# REC-3: a reference that had lost its punctuation was drawn again

**Found by** the trial of the clients' record, in trying to break the fix of CLIENT-13.

**How it showed.** `2027-0417` was drawn again as `20270417`, and `INV-17` as `17`, with the same amount.

**Cause.** Runs of digits were kept apart, so that `1-11` is not like `11-1`, and a lost prefix counted only with three digits.

**Fix.** What may remain of a reference now includes it without accents, without punctuation, and as its digits alone, and its only number however short. Remains are compared only with whole references, so `1-11` is still unlike `11-1`.

**Test.** `Lookalike.AReferenceThatLostItsPunctuationPrefixOrAccentIsNotDrawnAgain` failed before.
