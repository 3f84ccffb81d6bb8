# BOOK-35: a wire repays a loan that is not paid out yet

**Fixed from format 4, and in part on format 3.** There one rare wire must be entered loan by loan, and a clerk's correction that would move a payback to a coming loan is refused. A correction that the wallet makes by itself can still do so.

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
On format 3 the payback names the loan that it pays. If it pays several and a coming loan is due before the last of them, no form exists. It is then refused, and the refusal says to enter it loan by loan. A correction on format 3 books later paybacks again by the old rule, which both sides must keep, so one that named no loan can still land on a coming loan there.

A bank now states `Passing` to every borrower, since none is older than 0.6. That deleted its table of greetings, and the forms that were only the nearest that 0.5 could read.

**After the switch.** We had written that the switch ends this. It did not: a correction of format 4 still booked each older payback again by its old rule. Both sides run 0.7 by then, so such a correction now keeps every payback from the loans that were not out on its day (`ValueDatesAfterTheSwitch.*`).

**Why format 3 cannot book such a correction rightly.** A borrower may run 0.6 for as long as the ledger has format 3, and the bank cannot tell. That borrower works its loans out from the bank's messages by a function that we cannot change. So a fix must be some messages that make this function give the right books.

- The function books a payback again from its own bytes, and from the loans and extensions that came *before* it in the ledger. No later message changes those, except one that undoes the payback or cancels a loan.
- Cancelling the coming loan, or reversing the payback, changes an answer that a clerk has had, and the payback needs a new reference. No wallet may do that unasked.
- Every payback could name a loan from the start. But what its named loan does not take goes on by the same function, and the correction may cancel just that loan. The paybacks that 0.6 wrote name none anyway.
- The bank could book the right result by itself. It would then differ from its borrower for good, which is worse.

**So it refuses.** We had dismissed that, since the books would keep a loan that was never wired. A second reader saw the gap: the refusal need not be for good. The clerk reverses the payback that is in the way, corrects, and enters the payback again, and a borrower on 0.6 sees only ordinary messages. That always ends, since reversing the newest payback books nothing again.

Just before a transaction of format 3 with a clerk's correction is sent, the wallet books it on a scratch copy of the line, behind all that is on its way (`loan_rehearsal.cpp`). It also reverses there the credits that the correction takes away. The correction is refused if a payback newly lands on a loan that was not out on its day, where format 4 would have booked otherwise. The message names that payback.

| Option | Verdict |
| --- | --- |
| Refuse whenever a later payback is dated before some loan | It needs no rehearsal, but a wire that is booked a day late is routine, so most corrections would be refused |
| Rehearse on a draft, as a wire is split | It would repeat the rules for set-offs, extensions and credits |
| **Run the real correction on a store that saves nothing** | Chosen |

**What it costs.** The rehearsal is as long as the correction, and runs in one task, where the correction itself runs in slices. So on format 3, reversing a wire that has a very long history behind it holds up the wallet for that time. We did not time it. In the model, whose dates are far more tangled than a real book's, 16 corrections were refused in 1,400 histories on format 3.

**What remains.** The wallet's own corrections cannot be refused, since no clerk would hear of it. One cancels an acceptance that a stop had overtaken, and can move a payback that came in those few seconds. `LateAcceptanceOnFormat3.*` is expected to fail for that. The other reverses a credit, and can move a payback that came between it and the clerk's correction. A copy of the bank's wallet that runs 0.6 refuses nothing.
Between two banks, a set-off on format 3 can go to a coming loan both at first and after a cancellation. We built nothing for that. Its loan is named by the payer and its day by the acceptor, so neither can steer it alone, and such a line takes no serial under which a rehearsal would hold.

**A wrong guess.** I expected only future value dates to matter. The model showed at once that "today" in UTC is tomorrow for a loan at -12:00, so two of its first 100 histories had been paying coming loans all along.

**Tests.** `Formats/ValueDates.*` on both formats compare the bank's instalments with the borrower's. `loan_sim` now pays out in the coming week too, plays odd seeds on format 3, and books what the ledger states in place of guessing it. It passed 3,000 fresh histories. In the half on format 3, a name steered 1,050 paybacks and 334 were refused for want of one. That is far more than a real book would have, since its due dates are random.
On real processes, four random histories ran on 0.6, then with one side on 0.7, and then across the switch. The two sides had the same loans and instalments at each stage, and the upgrade changed no figure.
