# History shows one balance for each receipt (PAGE-5, PAGE-14)

**The problem.** One transaction carries dozens of requests. The planner orders them so that it needs few notes, often with all repayments first. History showed that order, with a running balance beside each row.
So a clerk who typed draws and repayments in turn saw another order, and balances that her order never had. A refusal could stand beside a balance that would have allowed it.

| Option | Outcome |
| --- | --- |
| Have the planner keep refusals in place | [Built for 0.6](keeping-refusals-in-place.patch), and dropped. At a full limit the longest wait passed 24 s, and committed requests were still reordered |
| Put the order of entry into the transaction | Not built. It costs bytes in every transaction, for a display |
| Change the API's `balances` | Rejected. Programs check that each entry's balances are the last one's plus its change |
| Show no balance under a search | Rejected. It is true and needs no server, but loses a column that clerks use |
| One balance for each receipt | Chosen |

A transaction takes effect at one moment, so only the balances before and after it ever were. `GET /v1/history?by=receipt` gives each entry the balances after its whole receipt, even if the search leaves the rest of the receipt out. It also says when each request was entered.
The page lists a receipt's requests in that order, shows the balance once, and shows none beside a refusal.

Rows of one file have one time of entry, so within a receipt they keep the ledger's order. So do the requests of another copy of the wallet.

A statement still has a running sum in the ledger's order, on its screen and in its files, since each line must be the one above plus its change. Its opening and closing balances are always those of whole receipts.

Two marked tests of the planner demanded the first option, and are gone. `test_history_shows_only_balances_that_were` in `tests/browser/as_it_is_test.py` replaces them, and fails with 0.6.
