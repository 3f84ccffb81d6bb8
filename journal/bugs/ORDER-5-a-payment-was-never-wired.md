# ORDER-5: a payment was never wired, and nothing said so

**Found by** the tester of the payment hub, on release 0.7.

**How it showed.** Two banks borrowed 9,000 from each other, and only one wired. An order whose loan a payback had closed could never be sent. A withheld file left its other orders `sent`. After a new key, no clerk was told to wire.

**Cause.** A closed loan passed for a sign that its money had gone. `undone` changed nothing in the store. And the number of the mark of the hub's end was carried to a store that numbers its marks afresh.

**Fix.** Only a write-off holds an order back. It then becomes `rejected`, where the page counts it, and goes once it is sent again. The page also counts `ready` orders that something holds back.
The orders of a withheld file show the attention `withheld`. When the hub is told `undone` they become `unknown`, and that is on disk before the answer. A store waits only for a mark that it has itself asked for.

**Cost.** A hub that asks again for a withheld file, which it has had, puts that file's other orders in doubt until their debits come.

**Tests.** `hub/giving_test.cpp`, which fails on 0.7. `WireOrders.AFileWhoseOrderIsTakenBackIsGivenOutNoMore` had asserted that the other order stays `sent`, which was the bug. It now expects `unknown`.

**The promise check** took an order that was never wired for sound only if it was `unknown`, `cancelled`, or `ready` with an attention. An order whose loan is written off was the last of these, and is now `rejected`, so `faults_of_wallet_groups` failed whenever a write-off came before a payout. The check now allows `rejected` with that message, and only if the ledger has a write-off of that borrower's debt.
