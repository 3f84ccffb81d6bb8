# WIRE-12: one payment's acceptance passed for another's

**Found by** the trial that followed the manual.

**How it showed.** Two payments shared a transaction. The receipt of the small one's acceptance could not be told from one for the large one, which was returned. Both commands printed 0.00 for it.

**Cause.** An acceptance names its payment by position and index, and a payment's receipt proved only the position.

**Fix.** Receipts and extracts prove the index of each payment to a bank, and give its id as `payment`. Commands print it, and print no amount for an acceptance or a return.

**Not chosen.** The files keep 0.00 as an acceptance's amount, which is what the ledger holds. A full statement is checked by making it again, so a new field would have made every old one false. It has all entries in order, so the index can be counted.

**Cost.** Such files have new formats, which earlier releases say they do not know. Their files stay good. The id shows how many requests to the same bank came earlier in the transaction.

**Tests.** `Receipts.ProveWhichOfATransactionsPaymentsTheyAreOf`, and `test_a_payments_receipt_and_extract_give_the_id_that_its_acceptance_names` in `tests/api/wiring_test.py`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The API's test fails if entries have no `payment`.
