# BOOK-43: a reversal did not move a payback that had overtaken its mistake

**Fixed. Found by** the simulator, once in some 150 runs across regions. It had been written down as a limit, but release 0.6 promises that the line is booked again without the mistake. No release had it.

**How it showed.** A wrong wire repaid the first loan, and the next wire paid a part of the second. The next wire committed first. After the reversal it stayed on the second loan, while the first was open again.

**Cause.** A correction books again what comes after its mistake in the ledger. With [a window of keys](../a-window-of-keys.md), that is not all that was split on top of it.

**Options.**

| Option | Verdict |
| --- | --- |
| Always turn back seven more of the line's transactions | It needs no field, but moves paybacks that never counted on the mistake, and freezes the size of the window |
| Let both sides notice a payback whose shares the waterfall would not give | It doubles the cost of every booking |
| Tell the borrower each transaction's key | It takes bytes from every scan row |
| **The reversal says how far to turn back** | Chosen. It costs two bytes, and only if the mistake was overtaken |

**Fix.** A wallet numbers its transactions in the order in which it splits, writes that number as the value of the window's key, and [sends in that order](BOOK-41-a-payback-was-split-again-after-later-ones.md). So whoever reads the bank's keys can tell which paybacks overtook a transaction, and every copy and every restore states the same `overtaken_by`.
A cancellation needs nothing of the kind. A payback that pays the cancelled loan cannot commit before its acceptance.

**Tests.** `BusyServicing.AReversalMovesAPaybackThatOvertookItsMistake`. The loans' model finds the first such payback from the ledger's keys by itself.
