# TOOL-12: this release's command cannot confirm a restore at a wallet of 0.5

**Ended by a step of the upgrade:** restart the wallet on 0.6 first. Found by the tester of the operator's tools.

**How it shows.** `pledger wallet confirm-restore --yes` of 0.6, at a running wallet of 0.5, exits 1 with `"repay_unasked" is not known here`. The command of 0.5 confirms. The runbook has the package installed before the wallets restart, and the changelog did not mention this.

**Cause.** The command, in `wallet_clerk_verbs.cpp`, now restates `repay_unasked`, and a wallet of 0.5 refuses that field.

**Test.** It has none, since `tests/bugs` has no build of 0.5.
