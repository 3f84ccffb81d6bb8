# CREDIT-3: a true credit was dropped as a repeat

**Fixed. Found by** the testers of banks' files and of outside formats, on release 0.7.

**How it showed.** Two wires had one reference and amount, and named `INV-7` and `INV-7-2`. The second was counted as repeated, and kept nowhere. So was an equal credit with no reference on a statement's second page.

**Cause.** `may_be_one_text` took a text that contains another for the same, and an empty one for any. `NtryRef`, `TxId` and pages were not read. After two replacements of an id, any further wire was taken for the last.

**Fix.** The store keeps how each entry was first listed in a statement and in a notification. Another file of the same kind must agree in every particular. Only the other kind, or the same statement again, may say more or less, and then the texts must have the same numbers. A different `TxId`, `NtryRef` or page makes another entry, which waits. Ids are replaced as often as needed, and the first two replacements are those of release 0.7.

**Cost.** A bank that sends a notification again in other words, or numbers its entries afresh, gives a clerk an entry to dismiss.

**Tests.** `DoubtfulCredits.NoWireUnderASharedReferenceIsLost` and `EachPageKeepsItsCredit`, `InvoiceNames.TextsWithOtherNumbersAreOfOtherWires`, and `CreditsModel`. `EntryIds` pins the ids that release 0.7 gave.
