# CREDIT-4: a credit was not one unit

**Fixed. Found by** the testers of the hub, of guards and of the page (its items 10 and 11), on release 0.7.

**How it showed.** One clerk booked an entry again while another retried its rejected payback, so 20,000 became 40,000. A restored entry forgot a part that had committed. A second clerk's booking on another invoice answered `committed` and booked nothing. A credit of 27,000 in three parts passed an approval amount of 10,000. The page said "1 booked" of a credit that awaited approval.

**Cause.** A credit's paybacks were ordinary requests, and only a run of numbers tied them to it.

**Fix.** Only the entry may start a request under its references: the API answers `conflict`, and a file's row is turned away. `paybacks_of` reads past gaps in the numbers. New parts fill those gaps, so that the ledger takes only one of them and a part that another store still holds. Each part needs approval if the whole credit does. A booking is a repeat only if the same clerk states the same content. The answer to a file counts what awaits approval.

**Cost.** Three more reads for each look at an entry's paybacks. A program that retried such a payback must book the entry instead.

**A script is outdated.** `restored_credit_is_booked_beyond_its_amount` waits for the small part of a large credit to commit with no approval, which is the fault that `split_credit_needs_no_second_clerk` shows. It passes once an approver approves that part. `ARestoredCreditKnowsThePartAfterAGap` does just that, and asks for the exact sum that is unbooked.

**Tests.** In `DoubtfulCredits`, the stories from `ACreditNeedsApprovalByItsWholeSum` to `ASecondBookingIsNoRepeatOfTheFirst`. `credits_page_test` has the page's items.
