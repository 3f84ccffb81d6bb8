# CREDIT-1: one wire was booked twice

**Fixed. Found by** the testers of banks' files, of outside formats, of the hub and of the page (its item 2), on release 0.7.

**How it showed.** A clerk typed a wire of 4,000.00 in, and the statement booked it again. So did a statement after a notification, if it had another reference and value date, or was net of a charge. A credit that one clerk had dismissed could be booked by another.

**Cause.** Every id of an entry included its amount. The only other defence, `check_is_no_repeat`, compared one loan's share, for the same day or a later one.

**Fix.** Entries leave traces, which are their ids without the amount, and their amounts (`hub/traces.h`). A credit that meets one from within a week waits, unless the two are known to differ. `OtherPaybacks` does the same for the paybacks of the borrower's line that no entry stands for. The other order had the same fault, so a clerk who types in a wire that an entry has booked now gets `lookalike`. A dismissed entry cannot be booked. [The decision](../which-credits-wait.md) has the rules that we tried, and the costs.

**What is left.** A clerk who books an entry that has been waiting is not told of a payback that a colleague typed in meanwhile. A wire that is typed in the seconds between a long file's matching and its booking is compared with neither.

**Tests.** `CreditsModel`, and in `DoubtfulCredits` the stories from `AWireThatAClerkHasTypedIn…` to `ADismissedCreditIsNotBooked`. `credits_page_test` has the page's item.

**What is still open** shows in `OpenBugOfCredits.AClerkWhoBooksAWaitingCreditIsToldOfAPaybackThatWasTypedInMeanwhile`, which is expected to fail.
