# Wires are split in their turn

**The problem.** Release 0.5 split a wire at its entry. Testers showed seven ways in which the requests before it then did something else (BOOK-1), and two copies never saw each other's (BOOK-3).
The ledger must still get parts, since only the principal moves cash, and a borrower on 0.5 must read them.

**The design.** The request keeps the sum. The judge first has it all as principal. When the planner has chosen a transaction, `Completing` works its wires out from the sealed loans and the transactions in flight, and the planner chooses again if any differs. So the order of the splits is the judge's own.
The split is checked once more before sending, and the line's serial keeps other paybacks and corrections from coming first after that.

## Options that were reasoned through, and not built

| Option | Why not |
| --- | --- |
| Block a wire until its line has nothing in flight | Each transaction would wait for a seal and then a proof |
| Split inside the judge's pass | A pass looks at up to 1,024 requests, several times for each transaction, and each split reads loans from the store |
| Queue a line's wires ahead of the judge | That guesses the judge's order and outcomes, which was the fault |
| Give acceptances a serial too | Only a seal confirms one, and ordering them stalled a busy bank once before. They keep their order only with a wire that would reach their loan |
| Book late paybacks by new rules | Lender and borrower would differ until both had upgraded |

## Wrong guesses

A transaction with an acceptance holds the next serial up until its seal. So colleagues' acceptances and paybacks no longer share one. That let a wire pass the earlier acceptance of the very loan that it was for, which a story test caught. A wire now keeps its turn among all that books loans on its line.

A wire was first to match a payback in either direction. A call with stated parts would then have been a repeat of a pending wire, and a conflict later. The comparison now runs from what was asked to what is held.

The first 20,001 histories of `loan_sim` had ten failures. A loan that a transaction in flight had paid off still took its turn, so a late wire was refused, or its interest was expected on the wrong loan. With that mended, 20,000 fresh ones had none. The same model fails 69 of the first 100 histories on 0.5.

## Loans between banks, and three leads

Each seed of `loan_sim` also plays two banks that lend to each other, with terms, named loans, extensions, cancellations and restarts, one request at a time. Both sides' loans and journals agree with the model.

A held wire does keep naming a loan that is cancelled meanwhile, though its invoice is accepted again. It then goes to the earliest due date, as it would had it been booked before the cancellation (`Wires.AHeldOneWhose…`).
A late acceptance between banks is cancelled and leaves no loan. One whose cash is spent at once is cancelled when the bank has cash again, and nobody is told to wire it meanwhile (`LateAcceptance.*`).
