# REC-26: a lost answer to Try again on a corrected row asked afresh twice

**Found by** the trial of the record of requests.

**How it showed.** The history had two new rounds for one click.

**Cause.** A row in conflict has no receipt, so the page's retry named none, and sending it again was a new retry.

**Fix.** The page's one place that sends orders binds every retry that has no receipt to the wallet's newest answer, as the commands do. It costs one more call.

**Test.** `test_a_lost_answer_to_trying_a_corrected_row_again_makes_one_round` in `tests/browser/offline_test.py` failed before.
