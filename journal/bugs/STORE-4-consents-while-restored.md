# STORE-4: an unconfirmed wallet asked for a consent that it would not take

**Found by** the trial of wallets' stores, which tried to break the fix of [GUARD-1](GUARD-1-unconfirmed-restore.md).

**How it showed.** Before confirming a restore, an administrator gave an approver a new password. The next clerk's then needed that approver's consent, which was refused with `restored`. Confirming would have brought the leaked password back.

**Cause.** Consents were not among the routes that put a restored wallet right.

**Fix.** They are. A consent allows only a change of clerks or policy.

**Test.** `Unconfirmed.AnApproverWithNewCredentialsCanConsentToAColleagues` failed before.
