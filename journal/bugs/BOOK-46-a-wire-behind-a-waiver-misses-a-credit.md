# BOOK-46: a wire behind a waiver misses a credit

**Fixed. Found by** `loan_sim 7310493 --servicing`, in one of 3,000 fresh histories. No release had it.

**How it shows.** A late wire had left a loan with 0.01 of interest paid beyond its terms. The next wire should have paid that much less of its principal, and more of the next loan's. It did not, so the 0.01 stayed in `beyond_terms`. Both sides agree, and no money is lost.

**Cause.** A wire is split on a draft that has the paybacks on their way. They all have one step there, and a loan knows its waivers by their steps. So with one waiver in the draft, all of them count as waived. That did no harm until [BOOK-44](BOOK-44-a-waiver-became-a-credit.md) made a waiver give no credit.

**Fix.** A waiver gets a step of its own in the draft. Only the bank's choice changes, so that needs no new format.

**Test.** `Servicing.AWireFindsTheCreditThatOthersBehindAWaiverWillLeave`.
