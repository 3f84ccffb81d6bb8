# REC-29: at another copy, the payment's receipt did not try a pair again

**Found by** the trial of the record of requests.

**How it showed.** A pair's payment was rejected before its draw was refused. After a restore, `try_again` with the payment's receipt got `conflict`, and left a withdrawn payment behind.

**Cause.** Since REC-16's fix, the call first withdraws a payment in the next round. Both halves were then later than the receipt that it named.

**Fix.** The call works out which attempt the receipt names before it withdraws anything, and keeps that while it waits.

**Cost.** None. A call that is cut off after its withdrawal, and is sent again, finds that its payment has had another round. It gets the failed halves or `conflict`, and either present receipt then serves.

**Test.** `PairedAtTwoCopies.ThePaymentsReceiptServesThoughThePaymentEndedFirst` failed before.
The trial's script expects a draw that waits in a file to be refused after its payment was rejected. Since MONEY-8's fix that draw is withdrawn, so the script stops at that step.
