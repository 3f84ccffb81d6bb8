# BOOK-38: repaid and written-off loans misled a bank

**Fixed.**

**How it showed.** A repaid loan's acceptance still answered "you wire 10000.00". A loan that was written off showed as `open`, and two months' journals booked 50.56 and 55.97 of its interest as income. A wire that was one cent too large was refused with "That is now 10000.00", though 10,162.50 settled the loan.

## Who wires

Once a loan is repaid or wholly written off, `wire.by` is `nobody` for the clerk who would have been told `you`. A reversal or a write-back brings the order back. A file's counts follow that through `Closings`, a short log of changed loans, so a poll does not read 20,000 loans.

A wire that names no loan can settle a new one before its clerk has heard of the acceptance. Nobody can have wired it then, so a call that arrived before the wallet knew of the acceptance is still told `you`. A clerk who first asks later is told not to wire, and to tell an administrator if it was never wired. The wallet cannot know that until it records that a wire went.

## Write-offs

A write-off names only a sum, and a line's `written_off` is a released figure. So the loans had to be made to add up to it.

| Option | Verdict |
| --- | --- |
| Give the sum to the first open loans whenever a report is made | A newer loan that is due sooner would take the write-off over |
| Work each loan's share out from the postings for every report | It stores nothing, but every answer about an acceptance would read the whole line |
| **Keep each loan's written-off amounts with their times** | Chosen. `WriteOffs` moves them after each posting, at the cost of one look-up on a line that has none |

Interest goes on accruing, since the borrower is not told and both sides must agree on what is owed. The journal credits to `interest suspended` what has accrued on the principal that is now written off, since it first was, and is unpaid. I first meant to count only unbroken spells. But a recovery that is reversed would then have left its interest as income.

A book of 0.6 is upgraded by booking each line that has had a write-off again on the side, and copying only these amounts. So it equals a book from the seed, and no other figure changes. Its old journals now show the suspended interest too, which the changelog says.

**What is left for a write-off that names its loan.** A line's `written_off` falls only when paybacks exceed its exposure. So if a written-off loan is repaid while others are open, the write-off passes to the next. For a named one the line would have to know which loan each payback paid, and the loan book works that out only afterwards. Once paybacks state their shares, it will know.

## The refusal

The sum comes from the function that splits wires, for the refused wire's own value date, less the paybacks that are under way. It is remembered until the loans change, since each refused row of a file asks for it. If the sum is not the trouble, the refusal names what is.

**Tests.** `ClosedLoans.*`, and `bug_BOOK_38_*`, which failed on 0.6 in each of its three parts. The simulator and the promise check hold the loans' write-offs against the line's.
