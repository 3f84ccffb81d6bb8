# ANSWER-14: a respelt invoice is sold or pledged twice

**Fixed. Found by** the tester of clients, on release 0.5.

**How it showed.** `auction sell` listed `INV-9` and `INV 9` with the same face value, and each was awarded to another bank. `POST /v1/requests` refuses the second with 409 `lookalike`. Likewise `INV-9` and `INV - 9` were pledged to two banks with no question, and neither bank can tell.

**Cause.** `play` in the auction's `routes.cpp` never calls `check_unlike_others`. For pledges that check runs, but `lookalikes.cpp` requires the same counterparty, which a double pledge never has. `item_in_book` hashes the plain reference.

**Fix.** By their vocabularies' `may_be_one`, for a pledge or a listing a reference that is spelt alike is a lookalike whatever its amount and bank. `POST /v1/auctions` now makes the check, and takes `different`.

**Cost.** A seller with two such invoices must say `--different` for the second. The check guards against a clerk's slip. To the relation two references are two invoices, and a dishonest exporter can always make up another.

**Test.** `bug_ANSWER_14_*`.

**The tester of the fix.** The fix was read, and no other spelling was tried. The test is stricter, since its second pledge now has another amount too.
