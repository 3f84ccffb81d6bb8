# A loan is an accepted payment

## The problem

In a trial year of 3,000 invoices the books were right to the cent, but a repaid invoice looked like an open one. Nobody could ask what was
overdue or what it cost, and undoing a payback to the wrong exporter told a clerk to wire it again. Draws had to stay hidden, and as cheap.

## Decisions

**The loan is the payment that the bank accepted, and never the draw.** The bank sees that already, so both sides work the book out from the
requests between them, as they do [a line](lenders-lines.md). A contract of its own would have shown in public which transactions carry terms.
A date in the reference would have made a corrected date a second payment. Neither was built.

**Details cost only the requests that have them.** One spare operation code says that a second byte and details follow, so a draw keeps its size.
Under callgrind, an exporter's wallet took 4.1 billion instructions for 200 single draws and repayments over HTTPS. The functions of loans and details
took under 60,000 of them, or 300 a request. `bench/one-machine roomy` could not tell the two versions apart: its wallets took 11.01, 10.91 and 11.09 cores
before loans and 11.02, 10.98 and 10.98 after. That is weak evidence, since the machine was near its limit. The p99 was 1.33, 1.32 and 1.74 s before and
1.42, 1.44 and 1.79 s after, and rose with the time that other tenants took. In a fourth pair they took so much that both had 24 s.

**Interest is rounded once, on a loan's total.** A period's charge is the difference of two totals, so months add up exactly. A test compares 100,000
random loans with exact fractions, on another library's calendar.

**The bank's wallet splits a wire as it is entered, and the ledger carries the parts.** Only principal may move pool cash, and the proof needs that
amount. A repeated call therefore takes the parts of its first entry. A file's wires are split one after another on a draft of the book.

**A correction turns the line back and books the rest again.** Later paybacks may have gone to other loans because of the mistake, so an opposite entry
would leave the right total on the wrong loans. Each instalment keeps when it was booked and undone, so a closed report never changes.
[The price](large-loan-books.md) grows with what has happened on that line since.

**Repaying unasked is off by default.** It moves the borrower's cash with no approval. It also follows a payback within seconds, so a relay that
carries both could match a quiet bank to its borrower. A delay of minutes would blur that, but would keep the borrower's room from it as long. It was not tried.

## What went wrong

- **Two copies spent one payback twice.** A refund waited for its own copy's unasked repayment, and not for another's. A record of clients under faults
  showed the order: payback, reversal, refund, and then the other copy's repayment, from another invoice's cash. Totals were conserved and the loans agreed, so the simulator
  had seen nothing. Now the refunding copy first withdraws the repayment, and the request's key lets only one outcome stand. That costs a reversal one more transaction.
- **The simulator's first disagreement was its own.** In seed 810204 five refunds committed between the readings of two wallets. It now compares them at the last seal that both have read.
- **Light wallets fell behind busy lenders.** Of 3,000 seeds, 27 did not come to rest in time, all in the third that has light wallets. The [slots' pace](light-wallets.md) was the cause.
  With that mended, 2,000 fresh seeds passed, with 272,000 comparisons of a loan against a history with no mistakes. A planted fault, by which borrowers ignore extensions, failed four seeds of four.
- **New operations took words from exports.** A row of the type "Refund" became a request unasked. Files now have longer words, such as `reverse-payback`.
- **A rate could be read a hundred times too low.** A cell shown as 6.5% was refused with the advice to clear its format, which leaves 0.065. It is now read as shown,
  and a column whose numbers are all below 1 asks. Of 209 respellings of three sample files none was misread. Some are refused, such as a tenor of `180.0`.
