# BID-1: an auction's own route takes no bid in an outage

**Open. Found by** the tester of clients, on release 0.7.

**How it showed.** While the ledger was out of reach, `POST /v1/auctions/{id}/bids` answered 503 and saved nothing. `POST /v1/requests` took the same bid. The command waits, and so loses nothing.

**Cause, from reading.** `play` in `auction/api/routes.cpp` waits for a fresh seal before it enters the request.

**Test.** `OpenBugOfAuctions.ABidIsTakenWhileTheLedgerIsOutOfReach` is expected to fail.
