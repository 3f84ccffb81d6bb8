# REC-27: a draw-and-pay's `conflict` did not say what holds the reference

**Found by** the trial of the record of requests.

**How it showed.** The 409 had no `error.request`, so a program could not see the holder, and the page offered no Try again.

**Cause.** `check_pair` gave a bare error.

**Fix.** The reply encloses the draw if that is in the way, and otherwise the payment.

**Test.** `Paired.AConflictHasTheRequestThatHoldsTheReference` failed before.
