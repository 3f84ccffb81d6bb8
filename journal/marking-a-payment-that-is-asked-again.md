# Marking a payment that is asked again

**The problem.** A payment that a recovery had lost came back as a new one. A bank's store that never read it told a clerk to wire it again ([EPOCH-3](bugs/EPOCH-3-wired-twice-and-refusals-that-committed.md)), and a line that had expired meanwhile did not take it ([EPOCH-10](bugs/EPOCH-10-a-lost-loan-is-judged-by-a-later-day.md)).

**What was chosen.** The payer's wallet sets `Details::is_asked_again` on each payment that it had sent before the recovery, whether or not an answer had come. The mark is the one unused value of the two bits that hold `Passing`, so the relation and the ledger's format stay as they are.
Only the payer vouches for it. A false mark can make a payment await an answer on an expired line, so nobody is told to wire such a payment.

**Options that were not built.**
- *A value date on the payment.* That is the plainest, but the relation forbids it, so the banks would have to enact a new format before the recovery that needs it.
- *The old day in the loan's field.* A payment between banks may need that field for its loan.
- *`unknown` for all payments for a day after a recovery.* A payer may confirm weeks later, so no period is long enough.

**What went wrong first.** The route for a draw-and-pay compared a repeat byte for byte, and called the repeat of a marked payment a conflict.

**Cost.** A wallet with a payment under way restarts itself at a recovery, even if it has lost no answer.

**Beyond its reach.** A ledger before format 3 has no details to hold the mark. And if both sides have lost their stores, nobody can know that an invoice which a clerk enters afresh was wired.
