# CLIENT-4: a list with one payment twice was answered with two acceptances

**Found by** the trial of the clients' record.

**How it showed.** Both answers were the caller's to wire, and at a group neither was a repeat.

**Cause.** Nothing looked for the same id twice, and a group takes a call's second entry of one request for that call's second try.

**Fix.** The list is refused with `bad_request`, and nothing is entered.

**Not chosen.** Answering once would part the answers from the ids that callers match them to.

**Tests.** `test_a_list_that_has_one_payment_twice_tells_nobody_to_wire_twice` in `tests/api/wiring_test.py`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails without the check for a repeated id.
