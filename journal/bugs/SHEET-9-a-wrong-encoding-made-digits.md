# SHEET-9: a file that was first read in the wrong encoding was drawn again in the right one

**Found by** the trial of the operator's tools, as a lead from an upgrade.

**How it showed.** A clerk stated the wallet's wrong guess at a file's encoding under 0.3, and later uploaded it again with the true one. The rows of 6 of 54 such files were drawn twice.

**Cause.** A reference is like another if they differ only outside ASCII. But Windows-1252 shows the byte of `ł` as `³`, which a reference keeps as the digit 3.

**Fix.** A new reference with letters outside ASCII is also compared as Windows-1252 would have shown it in each of the common encodings. Other wrong encodings are covered only where they add nothing of ASCII.

**Test.** `Lookalike.AReferenceThatWasFirstReadInTheWrongEncodingIsNotDrawnAgain` failed before.
