# ROW-8: a stated unit outranked dollars in the amounts and their heading

**Found by** the tester of the fixes of spreadsheets and recoveries. Release 0.7 has it too.

**How it showed.** Run `pledger import --unit thousands` on a file with 112.50 under "Amount (USD)", or with "USD 113.50" or "$114.50" under "Amount". Each drew a thousand times that, with no question.

**Cause.** ROW-2's fix called `doubt_dollars` only for titles and for columns that are not read.

**Fix.** It is also called for a heading of amounts that says dollars and names no multiple, and for the sign in an amount or a charge.

**Cost.** A report in thousands that writes "$" in its cells asks once for each layout. A workbook's cell whose dollar sign is only its number format is not looked at.

**Test.** `StatedUnits.DoNotOutrankDollarsInTheAmountsOrTheirHeading`. A first try with the words of titles missed "Amount_USD".
`saved_answers_test.py` read "$125.00" as cents, and now expects this question first.
