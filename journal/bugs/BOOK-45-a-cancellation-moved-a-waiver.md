# BOOK-45: a cancellation moved a waiver to another loan

**Fixed. Found by** the independent tester of servicing, on real processes. No release had it.

**How it showed.** A bank waived 300.00 of one loan, and then cancelled that loan's acceptance. Another loan, which it had never named, was forgiven the 300.00.

**Cause.** A waiver is a payback, and a correction books all later paybacks again. Its principal has moved cash in the pool, so the books must put it on some loan.

**Options.** Waivers could stay in place while wires are booked again around them. But a wire or a set-off could then find no room until the waiver's own step, and a line's loans would no longer add up at each step. That does not help a cancelled loan either.

**Fix.** The cancellation is refused with `no_debt` while its loan has a waiver, and the clerk reverses that first. It is decided in the request's turn, under the whole window, so no other copy can waive meanwhile.

A correction could still fill a loan with an earlier wire, so that a later waiver went to the next loan. That was [BOOK-50](BOOK-50-another-loans-cancellation-moves-a-waiver.md).

**Test.** `Servicing.ALoanWithAWaiverIsCancelledOnlyOnceThatIsReversed`. The loans' model now has the rule.
