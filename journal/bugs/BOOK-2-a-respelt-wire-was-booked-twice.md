# BOOK-2: one wire was booked as `WIRE-88` and as `WIRE 88`

**Found by** the testers of loans and of the judge.

**How it showed.** Both committed, where the second should have got 409 `lookalike`.

**Cause.** Requests were compared after the split. The first had paid the interest, so the second had other parts.

**Fix.** A contract says when two requests have the same content. For the pool, a wire matches any payback of the same whole sum that has the loan and the day which it states. Repeats, lookalikes, a file's rows and a recovery's claims all ask that one function.

**Cost.** A repeat that leaves out the loan of the first call is now a repeat, and was a conflict. The ledger does not say whether a clerk or the wallet named it.

**Test.** `Wires.ARespeltReferenceIsALookalikeBeforeTheSplitAndAfterIt` fails on 0.5.
A respelling with stated parts and no value date still passed, until a repair of EPOCH-2 let any repeat leave out its date. `test_BOOK_2_a_respelt_wire_with_stated_parts_is_a_lookalike` failed before that.
