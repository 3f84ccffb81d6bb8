# ROW-10: another export's unit made a plain layout ask at every file

**Found by** the tester of the fixes of spreadsheets and recoveries. ROW-2's fix brought it, so no release has it.

**How it showed.** Enter one file "Reference,Operation,Amount,Unit" in thousands. Then upload files "Reference,Operation,Amount,Counterparty". Each was told that a file with these headings was once in thousands. No answer ended that, nor did `--ask-again`, and it spread to layouts one more heading away.

**Cause.** One renamed heading always counts as nearly the same layout, even among four. `Units::settle` then copied the other unit into the neighbour's profile, as if it were its own.

**Fix.** A layout with one heading in another's place only borrows the question, which now says "nearly these headings". The unit is not copied. A clerk's answer of dollars is saved and ends the question, as the question says. A stated unit or an expected total does not end it. A layout that has only gained or lost columns is asked at every file, as before.

**Not chosen.** Allowing a renamed heading only among five or more. Then "Ref" for "Reference" in a short export would be read in dollars unasked.

**Cost.** If a renamed export comes once in dollars, and later in another unit with no word that says so, it is read in dollars, as any other layout would be.

**Tests.** `AnotherExportsUnit.*`.

**What is still open.** The tester of the last fixes uploaded "Reference,Operation,Amount,Unit" in thousands, answered dollars for "Reference,Operation,Amount,Counterparty", and then for "Reference,Operation,Amount". The layout with Counterparty then asked at every file again. `Units::settle` copies the earlier unit into the shorter layout's profile, which outranks the other's own unit. Release 0.7 does so too. It has no test yet.
