# REC-50: a draw-and-pay was refused for claims that took nothing of its line

**Found by** the trial of the record of requests. Release 0.3 has it too.

**How it showed.** A file's draw-and-pay got `no_room`, though its line took it before, during and after. It was approved while the wallet's own release of a cut was on its way, or a colleague's later payment that then got `no_cash`.

**Cause.** There were two. A release claimed its whole amount, though what is available already lacks the cut that it pays. And a row never waited for later claims, since those may be waiting for it, so a claim that might fail gave a final refusal.

**Fix.** Releases count only beyond the cut. A draw waits for any claims that are sure to end, and is refused early only if those that may be held up are by themselves in its way.
Those are the claims behind an unclaimed request of their own lane, and for a file also the payments that await approval, whose place on the line is kept.

**Cost.** Such a row gets its answer after the later request's, which is about one proof.

**Tests.** `DrawAndPay.ACutAndItsReleaseCountOnceAgainstARow` and `ARowIsNotRefusedForALaterPaymentThatFails` failed before. `ARowIsRefusedOnceALaterPaymentHasTakenItsLine` has the other side. The trial's two cases pass.

**Later.** This wait could be endless, and [REC-55](REC-55-two-files-waited-for-ever.md) narrowed it.
