# BOOK-42: a write-off left the loan that it named

**Fixed. Found by** reading the code, while the correction of BOOK-43 was added. No release had it.

**How it showed.** A write-off that names a loan is to fall only as that loan is repaid. In three cases it did not.

| Case | What happened |
| --- | --- |
| A wire repaid the loan, and held a surplus or paid too many loans to list them | The write-off passed to sound loans, whose income was then suspended |
| A reversal moved a payback off the loan, or on to it | The write-off stayed as it was |
| A payback committed while the write-off awaited approval | The part that the loan no longer owed went to other loans |

**Cause.** The line worked out what was recovered from the shares that each payback states, without a look at the loans. But some paybacks state none, and a correction outdates the rest. The model compared only the sums of the line, the loans and the journal, which agreed with each other.

**Options.**

| Option | Verdict |
| --- | --- |
| State shares in every payback | A wire can pay more loans than a transaction can list, and corrections would still outdate them |
| Keep paybacks on a written-off loan when a correction books them again | The borrower does not know of write-offs, and must book alike |
| Let the loan book mend the line whenever it catches up | The result would depend on when slices ran, so a restore could differ |
| **Book each request's loans before the line takes the next request** | Chosen |

**Fix.** A named write-off is never more than its loan has outstanding, at each step of the corrected history. The loan book tells the line that after each posting, and the line no longer reads shares.

**Cost.** On a line that has ever had such a write-off, a correction is booked in one task and not in slices. Reversing a wire that has a very long history behind it then holds up the wallet for that time.

**Tests.** `Servicing.AWriteOffFallsJustAsItsLoanIsRepaid` and `AWriteOffThatAPaybackHasPassed…`. `loan_sim --servicing`, the simulator and the promise check now each work out every loan's write-off. The promise check's new `servicing_adds_up` broke in its first run on the old code, in 9 cases of 177.
