# ROW-9: a footer under Invoice refused the whole file

**Found by** the tester of the fixes of spreadsheets and recoveries. ROW-3's fix brought it, so no release has it.

**How it showed.** Upload a bank's file of wires whose first column is Invoice or Loan ID, and whose last row has only "Page 1 of 1" or "Printed 10 Jan 2027" there. That was a bad row which could not be left out.

**Cause.** `adds_to` took any text with a digit for a further loan of the wire above.

**Fix.** Page numbers, counts of rows and stamps such as "Printed …" are remarks again. Any other cell with a word that stands apart could be either, as "Invoice 4104" and "Treasury desk on floor 4" show, so a clerk is asked. A bare code such as "INV-2" or "4104" is a bad row, as before.

**Not chosen.** Sparing a column that is not booked. The answer to that comes only after the rows are read, so a bare code on a row of its own is refused there too, with a message that says to move or delete it.

**Cost.** An unusual footer with a number asks once for each layout.

**Tests.** `FootersUnderInvoices.*`.
