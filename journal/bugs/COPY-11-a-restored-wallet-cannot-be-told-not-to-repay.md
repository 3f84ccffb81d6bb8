# COPY-11: a restored wallet cannot be told not to repay unasked

**Found by** the tester of the runbook.

**How it showed.** A borrower has `repay-unasked` on at its last backup, and then turns it off. Its bank pays back 400.00, which it keeps as cash. After a restore, `confirm-restore` shows the old setting, and says to correct it with `repay-unasked` before confirming.
That command gets 409 `restored`, and so does `import-policy`. The administrator can only confirm what is wrong. Within seconds the wallet then repays the 400.00, as it would any unspent payback since the setting was turned on.

**Cause.** `check_can_change` in the service's `router.cpp` lets through only the routes of `kPuttingRight`. That list has `/v1/policy`, but neither `/v1/loan-policy` nor `/v1/import-policy`. So [the fix of COPY-5](COPY-5-what-a-confirmation-did-unseen.md) shows the setting, and gives no way to change it.

**Fix.** A restored wallet takes a change of any policy, a contract's too. The consent that such a change needs is still asked for.

**Test.** `bug_COPY_11_*` was expected to fail, and now passes. `Unconfirmed.EveryRouteThatWrites…` had required both routes to be refused, and now lists them among those that put a wallet right.

**The tester of the fix** changed another policy first, and the wallet still repaid nothing before its confirmation. The change to `Unconfirmed.EveryRouteThatWrites…` is right: the confirmation restates both settings, so they belong with `PUT /v1/policy`. Turning a safeguard off still needs consent, and every other route is checked as before.
