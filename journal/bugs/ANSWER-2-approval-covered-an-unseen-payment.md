# ANSWER-2: approving a draw also approved a payment

**Found by** the tester of a wallet's requests.

**How it showed.** The approver's list had a plain draw. Its clerk withdrew it, and tried the reference again as a draw-and-pay. The approver restated the draw, and the payment reached a bank with that approver's name on it.

**Cause.** A pair has one ticket. An approval was compared with the half that it named, and then released the whole ticket. The name `draw-and-pay` was also read as `pay`, so it approved a plain payment, which spends other cash.
A file's list of approvals had the same fault with no withdrawal at all. It showed a row `draw` whose request was half of a pair.

**Fix.** `Approvals::check_covers_exactly` requires that one call names every half that it releases, and that what it calls a pair was entered as one. Every approval by a clerk goes through it.
A file lists a row for approval only if the row is the whole request. A rejection may still name one half, since it moves no money.

**Cost.** A program that approved a pair by one half now gets 409, and must send the operation as the list shows it.

**Tests.** `Paired.AnApprovalCoversNoMoreAndNoLessThanWasShown` and `Paired.AFileOffersNoRowForApprovalThatIsHalfOfAPair`.

**The tester of the fix** approved the pairs and retries that release 0.5 had held, and found nothing wrong. The older tests now approve a pair by its name and check the same outcomes, so they are as strict as before.
