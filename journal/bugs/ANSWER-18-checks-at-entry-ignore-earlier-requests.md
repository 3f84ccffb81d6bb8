# ANSWER-18: a wire is checked without the requests that its clerk entered before it

**Open. Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** One call reversed the wire that had settled an invoice, and booked the right wire for that invoice. The second got 404, since the member "owes nothing" on it. In a file it is a bad row. Likewise a dated wire got 400 after the acceptance of an older loan in the same call. Sent one by one they commit, and one clerk's requests are to get the outcomes of running them in order.

**Cause.** `loan_of_invoice` and `check_was_paid_out` in `loan_requests.cpp` go by the sealed loans at the entry.

**Fix to try.** Count the line's open reversals and acceptances, and the rows above, in both checks.

**Test.** `bug_ANSWER_18_*` in `tests/bugs`, which is expected to fail.
