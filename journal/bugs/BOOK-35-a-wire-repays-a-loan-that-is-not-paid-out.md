# BOOK-35: a wire repays a loan that is not paid out yet

**Fixed from format 4, and in part on format 3.** There one rare wire must be entered loan by loan, and a correction can still move a payback to a coming loan.

**How it showed.** A loan was accepted with a value date next week, and was due before the one that was out. Today's wire settled the new loan, and the old one went on accruing: 766.67 of interest where 666.67 was right.

**Cause.** `Loan::first_day` took the earlier of the value date and the day of the acceptance. A payback passes over a loan only before that day.

**What made it hard.** Both sides book each payback by that function, a wallet from the seed books all of history by it, and release 0.6 runs beside 0.7 on format 3. Changing it would have moved old paybacks, and parted a bank from its borrower.

**Options.**

| Option | Verdict |
| --- | --- |
| Change `first_day` for every loan | A book of 0.6 would get other figures at its next correction or restore, and a borrower on 0.6 would disagree with its bank |
| A new value of `Passing`, and a greeting by which a borrower says that it reads it | The two bits have no free value for 0.6, and it needs the greetings that this release is deleting |
| Split the wire into one payback for each loan | It needs a reference for each, and a box holds five |
| Hold the acceptance until its value date | The borrower would wait a week for an answer, and the bank could not order the wire |
| **Choose by value dates on every format, and book by them from format 4** | Chosen |

**The fix** separates the rule that chooses from the rule that books. `LoanBook::complete` always chooses among the loans that were out on the payback's day. It then looks for the shortest form that the books of this format turn into exactly those shares, by booking each form on a draft.
From format 4 the books pass over such a loan by themselves, whatever the payback states, so no form takes more bytes than before. A posting and a loan each remember their format. So a loan that was accepted just before the switch keeps the old rule, and needs no special case.
On format 3 the payback names the loan that it pays. If it pays several and a coming loan is due before the last of them, no form exists. It is then refused, and the refusal says to enter it loan by loan. A correction on format 3 books later paybacks again by the old rule, which both sides must keep, so one that named no loan can still land on a coming loan there. `ACorrectionMovesNoPaybackToAComingLoan` is expected to fail on format 3 for that.

A bank now states `Passing` to every borrower, since none is older than 0.6. That deleted its table of greetings, and the forms that were only the nearest that 0.5 could read.

**After the switch.** We had written that the switch ends this. It did not: a correction of format 4 still booked each older payback again by its old rule. Both sides run 0.7 by then, so such a correction now keeps every payback from the loans that were not out on its day (`ValueDatesAfterTheSwitch.*`).

**Why format 3 has no fix.** A borrower may run 0.6 for as long as the ledger has format 3, and the bank cannot tell. That borrower works its loans out from the bank's messages by a function that we cannot change. So a fix must be some messages that make this function give the right books.

- The function books a payback again from its own bytes, and from the loans and extensions that came *before* it in the ledger. No later message changes those, except one that undoes the payback or cancels a loan.
- Cancelling the coming loan, or reversing the payback, changes an answer that a clerk has had, and the payback needs a new reference. No wallet may do that unasked.
- Every payback could name a loan from the start. But what its named loan does not take goes on by the same function, and the correction may cancel just that loan. The paybacks that 0.6 wrote name none anyway.
- The bank could book the right result by itself. It would then differ from its borrower for good, which is worse.
- The bank could refuse the correction. The books would then keep a loan that was never wired, which is further from the truth than a payback on the wrong loan.

So the result on format 3 is that of 0.6, on both sides. A clerk mends it by reversing that payback and entering it again.

**A wrong guess.** I expected only future value dates to matter. The model showed at once that "today" in UTC is tomorrow for a loan at -12:00, so two of its first 100 histories had been paying coming loans all along.

**Tests.** `Formats/ValueDates.*` on both formats compare the bank's instalments with the borrower's. `loan_sim` now pays out in the coming week too, plays odd seeds on format 3, and books what the ledger states in place of guessing it. It passed 3,000 fresh histories. In the half on format 3, a name steered 1,050 paybacks and 334 were refused for want of one. That is far more than a real book would have, since its due dates are random.
On real processes, four random histories ran on 0.6, then with one side on 0.7, and then across the switch. The two sides had the same loans and instalments at each stage, and the upgrade changed no figure.
