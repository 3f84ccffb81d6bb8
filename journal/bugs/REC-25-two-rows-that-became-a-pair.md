# REC-25: a draw-and-pay was tried again as two loose requests if a file once had its halves as two rows

**Found by** the trial of the record of requests.

**How it showed.** A file with a draw and a payment under one reference was refused. The clerk made them one `draw-and-pay` row and tried again. On a stopped line it drew 500.00, and the payment was returned.

**Cause.** An import is named by the hash of its requests, so the new file was taken for the old one, and the retry took the old rows.

**Fix.** Two rows that only look like a pair add a mark to the hash. Marking the pairs would have been simpler, but would have renamed every stored import that has one.
A stored import that has two such rows gets a new name if it is uploaded again, which enters nothing twice.
The mark missed imports of release 0.3, and the fix of [SHEET-20](SHEET-20-21-a-file-taken-for-another-with-its-requests.md) replaced it.

**Test.** `test_a_pair_whose_halves_were_once_two_rows_is_tried_again_as_one` in `tests/api/import_command_test.py` failed before.
