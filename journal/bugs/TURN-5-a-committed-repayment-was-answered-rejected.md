# TURN-5: a committed repayment was answered `rejected`, and a try is not bound to its call

**Fixed in part. Found by** the tester of requests.

**How it showed.** An invoice came back twice. Its first repayment committed, and a second try for the same amount was rejected. A repeat of the first call then got `rejected`.

**Cause.** `find_replaced_commit` looked for the lasting commit only if the newest try had other content.

**Fix.** It looks unless the newest try is itself a commit of that content. A file's rows always did.

**Cost.** One more read for a repeat of a reference that has been tried again.

**Test.** `RetriedPair.ARepeatOfACommittedRepaymentIsCommittedWhateverBecomesOfALaterTry`. Its story failed before the fix.

**What is left.** Nothing has been tried on these. A `try_again` with no `after_receipt` makes a new try each time that it finds a failure, which `OpenBugOfOrder.ACallThatIsSentAgainMakesNoSecondTry` shows. And the command and the page take their `after_receipt` from a copy's own history, which may lag, so they then try nothing. That needs a read of the history that waits for a confirmed position.
