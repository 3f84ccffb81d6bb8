# EPOCH-49 and EPOCH-50: bookings that had passed each other came back otherwise

**Fixed. Found by** `loan_sim --servicing --recovery`, in 95 of its first 16,000 or so histories. The model of recoveries had never shown them, since its bank has one copy and awaits each answer. The first 80 seeds of the new model passed, so only a sweep could.

| Histories | What happened | Fix |
| --- | --- | --- |
| 79 | **EPOCH-49.** A lost payback dropped its shares, and was split by the waterfall in the ledger's old order. One that had committed out of turn then paid other loans, by a few cents of interest | It keeps its shares, under the loans' new ids, if they still fit. A lost reversal turns back to the same payback as before |
| 12 | **EPOCH-50.** A write-off had been judged before another copy's payback, and had committed after it. In the replay the line's exposure no longer covered it, and all of the line's later requests waited | It commits again and takes what there is, as a lost cut does |
| 2 | A second write-off that named a loan filled up the loan of the first, which a reversal had made larger. This needed no recovery, and belongs to [BOOK-42](BOOK-42-a-write-off-left-its-loan.md) | Each loan first gets what names it |
| 1 | The wallet had reversed two credits in one transaction. The replay sealed the first alone, which made the second look needless | Those come back in one wave |
| 1 | The model took the order of the window's keys for that of the splits. But a dropped transaction leaves its key to a later one. [BOOK-43](BOOK-43-a-reversal-missed-a-payback-that-overtook.md)'s first fix had made the same mistake | A key's value now gives the order |

**Tests.** `OutOfTurn.*` in `tests/recoveries`, and `Servicing.AWriteOffDoesNotGoToTheLoanThatAnotherNames`. The last two rows have only their seeds, 7210479 and 7215515.
