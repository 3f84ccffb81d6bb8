# REC-62: a single payment that waits for its draw loses its turn on the line

**Fixed** by [one judge](../one-judge.md), where a payment that waits for its draw keeps its place in its lane. The rest of this entry is from before that.

Each answer is true, and the returned cash can be paid again.

**Found by** the trials of the fix of [REC-60](REC-60-a-files-payment-ignored-a-pending-draw.md) and of its undoing. It is older than both.

**How it shows.** A line has room for one of two payments. One clerk enters `draw A`, `pay A` and `pay B` without waiting. A is returned and B awaits the bank, though a clerk's requests should get the outcomes of running them in order.

**Cause.** The line's queue takes any payment that is linked to a draw to have claimed the line through that draw. Only the draw of a draw-and-pay does so. `LineQueue::count` leaves the payment out of its lane's unclaimed rows, and `Admission::on_entered` gives it no turn once it is funded.

**Why it stays.** No fix was built. Both places should probably ask whether the link has a bank. But a funded payment that waits for its turn keeps its cash, and refusals wait for that cash to go, so the change could make them wait for each other.

**Test.** `TwoSinglePayments.TakeItInTheirOrderThoughTheFirstWaitsForItsDraw` is expected to fail. `TakeTheLineInTheirOrder` is its control.
