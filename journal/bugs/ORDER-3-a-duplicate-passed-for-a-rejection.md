# ORDER-3: a duplicate passed for a rejection

**Found by** the testers of banks' reports and of libraries, on release 0.7.

**How it showed.** A report had `RJCT` at one level and `AM05` at another, or refused a recall. The paid order became `rejected`, and its loan could be cancelled. A second rejection that had only the `EndToEndId` was dropped, and so was a `PART`.

**Cause.** The reader dropped a level with no status, and let one level's reasons replace another's. Any rejection was plain unless it was on a list of duplicates. Three functions moved orders, each by its own cases.

**Fix.** The reader keeps the reasons of every level, and which message is answered. A rejection is plain only if all its codes are ISO's for a fault, and no words speak of a duplicate. Words with no such code are never plain, so the list of words need not know every language.
`heed` in `hub/order_words.cpp` is now the only function that moves an order on a bank's word. It knows three answers to "which attempt": the present one, an earlier one, and unstated. Only a plain rejection of the present one gives `rejected`.
The wallet remembers what it has heard, so that an old report which is read again does not unsettle a later attempt. Orders are also found by their UETR.

**Cost.** A bank that rejects with codes of its own now leaves orders `unknown`, and an administrator must say `not_wired`. A store of 0.7 has no memory of reports, so reading an old one again may make an order `unknown`. Each order has one more row, and an old store is indexed once, in slices.

**What stays.** A listed code, such as `FF01`, with words for "duplicate" that the reader does not know, is still plain.

**Tests.** `hub/order_words_test.cpp`, all of which fails on 0.7. `tests/fixtures/wire_orders_test.py` opens a store of 0.7 with an order in each state, and reads its files again.

**What is still open** shows in `OpenBugOfOrders.ARejectionThatCallsTheWireADuplicateInOtherWordsIsNoPlainOne`, which is expected to fail.
