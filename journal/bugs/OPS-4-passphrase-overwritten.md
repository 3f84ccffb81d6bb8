# OPS-4: configuring a wallet replaced the passphrase in the safe

**Found by** the runbook trial.

**How it showed.** On a new machine, `wallet init` made a new passphrase and the block copied it over `$SAFE/passphrase`, which every backup needs. An earlier fix kept a numbered copy, but the restore still used the wrong one.

**Cause.** The operator had to remember a step from another page first.

**Fix.** The block takes the safe's passphrase if there is one, never overwrites either copy, and stops if they differ. "Starting a member" does the same. Moving to a new seed puts the old passphrase with the old keys.

**Tests.** `runbook_test.py` no longer copies the passphrase by hand before it restores, and checks that the safe's is unchanged. That failed with the old block.
