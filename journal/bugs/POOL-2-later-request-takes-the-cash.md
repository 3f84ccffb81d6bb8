# POOL-2: a later request took the cash of a draw-and-pay

**Found by** the trial of the wallet and the review of the code.

**How it showed.** An exporter entered a draw-and-pay of 1,000 and then a repayment of 1,000. The repayment committed, and the payment was refused with `no_cash`.

**Cause.** The planner saw the payment only once its draw was in a seal. Until then the draw's cash was anyone's.

**Fix.** A linked draw's cash is set aside for its payment, from the entry of both until the payment is answered. A payment that awaits approval holds none, or single requests
would wait for its approver. See [draw-and-pay.md](../draw-and-pay.md).

**Cost.** A request that only a pair's cash would cover is now refused, as it would be if the two had run in order.

**Tests.** `DrawAndPay.NoOtherRequestTakesItsCash` and `DrawAndPay.AStreamOfThemDoesNotKeepARefusalWaiting` fail without the link.
`DrawAndPay.APaymentThatAwaitsApprovalHoldsNoCash` holds the exception.
