# ANSWER-14: a respelt invoice is sold or pledged twice

**Open. Found by** the tester of clients, on release 0.5.

**How it showed.** `auction sell` listed `INV-9` and `INV 9` with the same face value, and each was awarded to another bank. `POST /v1/requests` refuses the second with 409 `lookalike`. Likewise `INV-9` and `INV - 9` were pledged to two banks with no question, and neither bank can tell.

**Cause.** `play` in the auction's `routes.cpp` never calls `check_unlike_others`. For pledges that check runs, but `lookalikes.cpp` requires the same counterparty, which a double pledge never has. `item_in_book` hashes the plain reference.

**Fix to try.** Check listings too, with `different` and `--different` to overrule. Let a pledge be a lookalike whatever its bank and amount. A later relation could hash only the letters and digits.

**Test.** `bug_ANSWER_14_*` in `tests/bugs`, which is expected to fail.
