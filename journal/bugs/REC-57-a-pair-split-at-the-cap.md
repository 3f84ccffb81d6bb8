# REC-57: a draw-and-pay was split when the wallet had room for one more request

**Found by** the trial of the record of requests.

**How it showed.** 249,999 requests awaited approval. A draw-and-pay got 503 `too_many_pending`. Sent again once there was room, it got a final `withdrawn`, though nobody had withdrawn it.

**Cause.** The halves are entered one after the other, and each checked the room for itself. The draw went in, the payment failed, and the lone draw was withdrawn.

**Fix.** A call with several requests first checks that there is room for all that are new. That covers a list of acceptances too, and the cap on pending requests.

**Cost.** Each request of such a call is looked up once more.

**Tests.** `Paired.WithOnePlaceLeftToAwaitApprovalNeitherHalfIsEntered` and `NorWithOnePlaceLeftToBePending` failed without the fix. They set the cap to two.
