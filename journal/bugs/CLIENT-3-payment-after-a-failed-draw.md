# CLIENT-3: a pair's payment went ahead after its draw had failed

**Found by** the trial of the clients' record. Only one line of the report survived, so its exact steps are not known.

**How it showed.** The payment of a draw-and-pay committed out of older cash, though its draw had come to nothing.

**Cause.** The code had three ways to it: a payment looked its draw up again at its approval ([POOL-5](POOL-5-payment-outruns-its-draw.md)), a stale pair hid a corrected one
([POOL-1](POOL-1-new-try-judged-as-the-old.md)), and a result came back unpaired ([POOL-3](POOL-3-result-splits-a-pair.md)).

**Fix.** Those rows' fixes. See [draw-and-pay.md](../draw-and-pay.md).

**Test.** `Paired.NoPaymentCommitsWithoutItsDrawWhateverIsDecidedOrTriedAgain` takes 60 pairs through random approvals, rejections, withdrawals, retries and restarts, with older cash that would
cover each payment. Without the link it stops at the abort of POOL-5, so the reported symptom itself was not seen again there.
