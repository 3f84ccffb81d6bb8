# BOOK-11: a wire that came to nothing reads as a payback of principal

**Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A wire of 4,000.00 was rejected. Its answer then had that amount, a value date that nobody gave, and no `details.wired`. Sending that content with `try_again` booked 4,000.00 of principal, in place of 3,800.00 with 200.00 of fee and interest. The changelog tells programs to expect `details.wired` on a wire that has not committed.

**Cause.** `Completing::request_of` puts a failed wire on the ledger through `as_one_sum`, and `Book::decide` copies those details over the ones that were entered.

**Fix.** The ledger has a failed wire as its clerk entered it, with the sign that it passes over credits in place of `wired`. Only wires have that sign, so every copy reads it back as the wire. Receipts and statements show the ledger's form. It costs at most two bytes.

**Test.** `bug_BOOK_11_*` and `Wires.OneThatCameToNothingStaysAWireAtEveryCopy`.

**The tester of the fix** compared every request of random runs with a wallet from the seed, across kills and the upgrade from 0.5, and found no difference. The receipt of a refused wire now needs a reader on 0.6, which the changelog did not say. The test lost only its mark.
