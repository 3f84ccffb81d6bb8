# BOOK-16: a credit that awaited its reversal misled a wire

**Found by** the tester of the second fix of BOOK-4, which caused it. No release had it.

**How it showed.** A wire and a credit had settled a loan. A clerk reversed the wire, and booked the same sum again at once. Of that, 0.65 went to another loan's fee, and the first loan stayed open, with interest running on 393.67. After a pause of 15 s the same steps repaid it.

**Cause.** Until the wallet's timer reversed the credit, the books had it on the day of the loan's last payback, where it saved five days of interest. The wire was split by that.

**Fix.** A credit that no longer settles its loan takes the day of the correction, so `owed` is right at once. Both sides can tell that from their books.

**Tests.** `Wires.OneThatSettledALoanWithACreditCanBeReversedAndBookedAgainAtOnce` failed before. `Credits.OneThatIsBookedAgainTakesTheDayOfTheLastPaybackThatStands` used a credit that its loan never had. It now has a real one, and still fails without the fix that it was written for.
