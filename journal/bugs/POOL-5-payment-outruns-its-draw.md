# POOL-5: the wallet aborted when a payment outran its draw

**Found by** the trial of the wallet.

**How it showed.** Within one seal, a pair's draw was rejected and tried again, and its payment approved. The wallet stopped on a broken invariant of the planner.

**Cause.** At its approval the payment looked its draw up by reference again, found the newer round, and went ahead. When the rejected draw's seal came, an older note in memory
withdrew the payment, which was in a proof by then.

**Fix.** A payment has one saved link, and stays behind that draw until it is in a seal. See [draw-and-pay.md](../draw-and-pay.md).

**Cost.** None. After a draw has failed, both halves are tried again.

**Test.** `DrawAndPay.APaymentStaysBehindItsOwnDrawWhenThatIsRejectedAndTriedAgain` aborts without the link.
