# ANSWER-9: draws and payments that share references went at one invoice a second

**Found by** the tester of a wallet's requests.

**How it showed.** One call entered 60 draws, each followed by its payment. After 30 s more than half were open.

**Cause.** A draw and a payment with one reference and amount are read as a draw-and-pay if they stand side by side in a transaction. So the planner never put them in the same one. The next draw may not pass that payment, so each invoice cost a proof.
The tester had blamed the payment's wait for its draw's seal. Ending that wait was needed too, but was not enough.

**Fix.** A transaction may already run its draws first. A payment now joins its draw once another request would stand between the draws and it, and that transaction is held to that order.

**Cost.** Such a transaction cannot put its repayments first, so it may need more notes.

**Tests.** `bug_ANSWER_9_*` failed before the fix. `Scene.DrawsShareTransactionsWith…` holds the same traffic to the model.

**The tester of the fix.** `bug_ANSWER_9_*` fails on the program from before the fix, and only lost its mark. Reading the fix showed no way for a plain draw and payment to end up side by side.
