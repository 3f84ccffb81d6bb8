# STALL-16: a ledger that was founded by the manual never started, and the checks passed useless certificates

**Found by** the trial of the operator's tools.

**How it showed.** With validators `alder` and `alder-2`, the draft printed one order and the genesis had another. `validator check` passed another validator's certificate, and `relay run --check` a member's.

**Cause.** The list was printed from a sorted map. The checks read only the expiry.

**Fix.** Validators are printed in the charter's order. Both checks want a server's certificate, and the validator's must be from the authority that the ledger names.

**Tried.** Checking the issuer at every start stopped the kept data of earlier releases, whose fixtures run one validator under a new authority. So only `validator check` does it.

**Tests.** `test_validators_are_shown_in_the_order_of_the_genesis` and `CheckTest` in `commands_test.py` failed before.
