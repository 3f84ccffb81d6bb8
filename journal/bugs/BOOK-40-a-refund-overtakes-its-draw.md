# BOOK-40: a refund overtakes its draw, and a later payback is not repaid

**Open. Found by** the promise check `paybacks_are_repaid_once`, once, in a run with loans and no faults.

**How it showed.** A borrower that repays unasked never repaid a payback of 1,021.93. No money was lost: the cash stayed in its wallet, and `drawn` was higher by as much.

**Cause.** An earlier payback had been repaid and then reversed, so the wallet asked for a draw and a refund together (`Lending::add_refund`). They went in two transactions. The borrower had other cash, so the refund could pass the draw, and it committed first.
The new payback had arrived meanwhile. `PaybackCash::apply` takes a refund to spend its own payback's cash and then the newest of its line, so it took the new payback's. The draw's cash then came under the name of the reversed payback, which is never repaid unasked.

**Until it is fixed,** a clerk repays that amount by hand.

**The cure** is that a refund never commits before the draw that it needs. No test shows the bug yet. The cause was read from the run's record and the code.
