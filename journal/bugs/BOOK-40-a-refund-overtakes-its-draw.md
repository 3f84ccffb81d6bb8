# BOOK-40: a refund overtakes its draw, and a later payback is not repaid

**Fixed. Found by** the promise check `paybacks_are_repaid_once`, once, in a run with loans and no faults.

**How it showed.** A borrower that repays unasked never repaid a payback of 1,021.93. No money was lost: the cash stayed in its wallet, and `drawn` was higher by as much.

**Cause.** An earlier payback had been repaid and then reversed, so the wallet asked for a draw and a refund together (`Lending::add_refund`). They went in two transactions. The borrower had other cash, so the refund could pass the draw, and it committed first.
The new payback had arrived meanwhile. `PaybackCash::apply` takes a refund to spend its own payback's cash and then the newest of its line, so it took the new payback's. The draw's cash then came under the name of the reversed payback, which is never repaid unasked.

**Fix.** The wallet asks for the refund only once no draw for it is open. So a refund that needs a draw takes a few seconds longer.

**The second fix.** Two copies could still meet the bug, if one had a draw on its way while the other had already read the new payback. So a wallet that repays unasked now also repays what is left of a draw once its refund has committed, under the draw's own reference. The total is then the same in either order.
The other option was for each refund to withdraw its draw first, as it does the repayment. That would have added an entry to every reversal, for a race that almost none meets.

**Test.** `Loans.ARefundAwaitsItsDrawThoughAnotherPaybackComesMeanwhile` failed before the fix, since both requests were open at once. It does not stage the overtaking itself. An attempt at that, with a clerk who kept the room busy, passed without the fix. So the cause rests on the run's record and the code.
`Loans.ADrawThatCommitsAfterItsRefundIsRepaid` puts the two on the ledger in the wrong order, as two copies would.
