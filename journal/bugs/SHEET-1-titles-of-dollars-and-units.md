# SHEET-1 and SHEET-5: punctuation made dollars a unit, and hid other units

**Found by** the trial of the fixes of REC-1 to 4.

**How it showed.** After [REC-1](REC-1-a-unit-beside-a-word-for-dollars.md)'s fix, `(Amounts in USD)` refused a whole file. And 1250 still drew 1,250.00 under `Amounts in minor currency units.` or `Amounts in USD thous.`

**Cause.** One pattern cut the ending out and judged it, with its brackets and stops. A remark's first word, or any one word after the dollars, cleared it.

**Fix.** The ending is cut at the end of its phrase, and reduced to words. If it names dollars, only plain words may stand before them, and no word for a multiple after them.
Otherwise it is a unit if it has a unit's noun, or is short and no remark.

**Test.** `Currencies.NoPunctuationHidesAUnitOrMakesOneOfDollars` failed before.
