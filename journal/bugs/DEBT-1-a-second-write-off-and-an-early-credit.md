# DEBT-1: a second write-off booked nothing, and a credit was used before it came

**Fixed. Found by** the testers of books and of reports.

## The second write-off

**How it showed.** A loan was written off at 60,000.00, and an earlier wire was then reversed. A write-off of the other 40,000.00 was `committed`, and the journal had no entry.

**Cause.** The books keep one write-off for a loan, and `CreditLine::write_off` passes over a second. Nothing in the judge knew that.

**Fix.** The judge refuses a write-off whose loan has one that stands, or one that is ahead of it. That is decided in its turn, so approvals, files and retries get the same. The refusal says to write the first back.

**What was not taken.** Booking the second would be kinder. But the books follow from the ledger, so a restore from the seed, or a copy that runs 0.7, would then have other figures for periods that are closed.

**What is left.** Two copies that write off one loan at the same moment, under two references, can both be told `committed`, since a write-off takes no key of its line. The loan is then written off once. A write-off's amount is still fixed at its entry, which is TURN-4.

## The early credit

**How it showed.** A surplus came today, and a clerk applied it with a value date 25 days back. The loan's interest fell from 900.00 to 401.25. A wire-back took such a date too.

**Cause.** Only the credit's present amount was checked.

**Fix.** `Lending::complete` refuses a use that the line's credit does not cover on its value date and on every day since. `CreditDays` works that out from the postings, and the draft adds the paybacks that are on their way. A reversal counts on the day of what it takes back.

**Cost.** A use that is dated today costs nothing. The first that is dated earlier reads the line's postings back to that day, in one task, and later ones read only what is new. On a line with very many postings that one task is long, which belongs with DEBT-6.

**What is left.** Reversing an early surplus can leave a use that only a later surplus covers. That is DEBT-2, where a correction changes what came after it.

**Tests.** The four tests of `Servicing` that name this row failed before the fix. The loans' model had demanded that an early use commit. It now works out the credit of each day by brute force, and demands a refusal just where one of those falls short.
