# ANSWER-16: the repeat of a smaller try is a conflict at another copy

**Fixed. Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A draw-and-pay of 900.00 was returned, and a try for 800.00 with `after_receipt` committed. The same call at a wallet that was made from the seed got 409 `conflict`, which tells a program that nothing was entered. The first wallet answers it with 200. Whatever its amount, such a try also lacks `pair` at the other wallet.

**Cause.** A try that uses its standing draw is on the ledger as a payment alone. Only the store that entered it records in `pairs.1` that it was half of a pair. `repeats_a_retry` in `line_routes.cpp` needs that record, and without it compares the call with the first draw.

**Fix.** Both now follow from the ledger. A call is a repeat if a later round of the payment has its content, and a committed draw stands before that round. Such a payment has `pair` if that draw was half of a pair.

**Cost.** The ledger cannot tell such a try from a plain payment that is tried again under the pair's reference. So that shows `pair` too, at every copy.

**Test.** `bug_ANSWER_16_*`.

**The tester of the fix.** The fix was read, and no other form was staged. The test lost its mark and gained an assertion.
