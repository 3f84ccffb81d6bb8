# CLIENT-8: the page could not approve while the ledger was out of reach

**Found by** the trial of the clients' record.

**How it showed.** The trial's script was lost. By the code, it takes an outage that begins between a commit of the wallet's own and that commit's seal. The wallet then takes approvals, but its history and payments answer `catching_up`.

**Cause.** The page read the history's end before each approval, to follow the outcome from there, and each acceptance's payment before it listed any request.

**Fix.** Both reads may fail. A request that was approved meanwhile is asked after once the history can be read, and is followed from there.

**Cost.** Meanwhile an acceptance shows its payment's id without the payer's reference.

**Tests.** `test_an_approval_needs_no_word_from_the_ledger` in `tests/browser/offline_test.py`. It puts those two answers in the browser's `fetch`, since the moment cannot be hit at will.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if the read of a payment must succeed.
