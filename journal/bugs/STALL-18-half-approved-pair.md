# STALL-18: a half-approved draw-and-pay paged someone

This is STALL-18's part about pairs.

**Found by** the trial that did a quarter of a user's work.

**How it showed.** An approver approved a payment 15 s before its draw, and `PledgerClerksWaiting` said that the wallet needed more cores.

**Cause.** `oldest_request_seconds` counted a payment from its own approval, though it waited for a person.

**Fix.** A contract's plugin says since when a request has waited. A payment's wait begins once its draw has been decided. Merely leaving it out while the draw is held would not do:
the alert takes the largest value of a minute, and the whole wait would show while the two were being proved.

**Cost.** None.

**Test.** `Paired.APaymentThatWaitsForItsDrawsApproverIsNoSlowAnswer` fails without it, both before and after the draw's approval.
