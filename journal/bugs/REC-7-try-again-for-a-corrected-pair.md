# REC-7: Try again on the page never worked for a corrected draw-and-pay row

**Found by** the trial of the record of requests.

**How it showed.** The row said "Try again to enter this row", and that gave "Not entered".

**Cause.** A row in conflict has no receipt, and the page made the last of no receipts 0. With `after_receipt` 0, the wallet took the old refusal for the answer to this very call.

**Fix.** The page names no receipt where it has none, as it did for a plain row. It costs nothing.

**Tests.** `test_a_corrected_pair_is_tried_again_from_its_file` in `tests/browser/pairs_page_test.py`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if the page names receipt 0.
