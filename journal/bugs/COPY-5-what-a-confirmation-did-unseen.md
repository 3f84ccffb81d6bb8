# COPY-5: a confirmation took back orders to wire, and turned `repay-unasked` on unseen

**Fixed.**

**Found by** the tester of the operator's tools, and the tester of loans.

**How it showed.** `confirm-restore --yes` on a sound wallet turned every earlier `you` into `unknown`. After a real restore, paybacks repaid unasked again, though that had been turned off since the backup.

**Cause.** The route always wrote the trail's entry by which restores are dated. And the confirmation neither showed nor restated the loans' policy.

**Fix.** With no restore to confirm, the call changes nothing, and is answered as a repeat. The command and the page show the setting and restate it, so the confirmation holds only for what was shown.

**Cost.** None.

**Tests.** `PutBack.ConfirmingAWalletThatWasNeverRestoredChangesNothing` and `Unconfirmed.TheConfirmationRestatesWhetherPaybacksRepayUnasked`.

**The tester of the fix** reran both of the row's scripts, which pass, and tried no other form. No older test was altered.
