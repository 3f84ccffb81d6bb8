# CLIENT-11: a total was drawn

**Found by** the trial of clients, in trying to break the fix of FILE-6.

**How it showed.** A list ended in `Total March 2027,350.00` and had one cancelled row. With that row left out, the total was drawn. A total was also drawn if it stood on top, was a cent off, or was labelled `3 items`.

**Cause.** A label with a digit was a total only if it was the exact sum of sound rows above it.

**Fix.** `find_totals` sees all rows before any is entered. A reference with a total's word is a total whatever its amount, unless it has a number that is no date, period or small count.
Other rows are compared with the rows above and below them, with and without the bad ones, to half a cent for each row. A match counts if the row mentions a total, or has words where those rows have references.
So does a match with the draws less the repayments. If any amount cannot be read, the word alone decides.

A total labelled `Mar-2027` among `A-1` and `A-2` was still drawn after that, since both are letters, a hyphen and digits. A label that names a period now has a form of its own.

**What no check can see.** A row that is written just like the invoices, with no word or period that marks it, is an invoice by every sign in the file. That its amount is the sum of some others is common with round amounts.

**Not chosen.** Refusing every reference with such a word would refuse `INV-1001 balance` and `Total 4417`, which are ordinary invoices.

**Cost.** A real invoice named `Total 17` needs the clerk's word, in `different_rows`. That is safer than a new reference, which could draw it twice.

**Tests.** `Totals.OneIsNotDrawnWhereverItStandsAndWhateverItSums`, `Totals.APeriodStandsOutAmongReferencesOfTheSameShape`, which failed before its fix, and `add_a_total` in `changed_files_test`.
