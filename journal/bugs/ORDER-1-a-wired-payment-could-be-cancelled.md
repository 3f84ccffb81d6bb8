# ORDER-1: a wired payment could be cancelled

**Found by** the testers of the payment hub and of the guards, on release 0.7.

**How it showed.** A cancellation waited for approval while the bank's debit confirmed the order, and then committed. The borrower tried its payment again, and 18,000 went out for a loan of 9,000. A file's retry, the last row of a long file, and a call just after a restore or a recovery did the same.

**Cause.** `check_hub_allows` ran only when a call or an upload arrived. It read a table that was filled only when somebody called a route of the hub, and took a missing row for permission.

**Fix.** `CancellationGate` stands between the judge and the sending of a transaction, so every way in passes it. It asks `Hub::check_may_cancel`, which first makes or rebinds that one payment's order. If the order may have been wired, the cancellation is withdrawn, with its reason. In the other direction, an open cancellation has always kept its order out of files.
A cancellation that had committed before a recovery is not barred, since its clerk has been told. If the bank pays after all, the cancelled order becomes `unknown`, and so does the order of the borrower's retry.
[The decision](../wire-orders.md#where-a-cancellation-is-checked-against-its-wire-order) has the options.

**Cost.** A few reads for each cancellation. A cancellation that is approved too late ends as `withdrawn`, and not with a 409.

**What no wallet can do.** A bank may reject a transfer, and pay it after the cancellation has left. The order then says to recall the money.

**Tests.** `hub/cancellations_test.cpp`, of which nine stories fail on 0.7. Another guards the replay. `hub/cancellations_model_test.cpp` plays cancellations, approvals, files, a second copy, restores, recoveries, and a bank that rejects, returns and repeats. On 0.7, 7 of its 12 histories fail. With the fix, 108 passed.
Its first version failed once for a fault of its own: its administrator did not confirm a recovery after a restore.

**What failed.** We first withheld a file if any of its orders had an open cancellation. A long file's row then took the hub's file back, though that row was about to be withdrawn. Only a cancellation that has committed does so now.
