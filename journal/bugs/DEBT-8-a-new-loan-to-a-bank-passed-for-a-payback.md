# DEBT-8: a new loan to another bank passed for a payback

**Fixed. Found by** the tester of the core, on release 0.7.

**How it showed.** A bank that had borrowed 9,000 had `repay-unasked` on, and lent 6,000 to a third bank. Its wallet repaid 6,000, though nobody had paid anything back. Its later request for that loan was refused with `no_cash`.

**Cause.** Between banks, every acceptance is also posted in full as a payback on the other line. `Lending::apply` took that whole amount for a payback's cash.

**Fix.** It takes only the part that sets off a debt, which `Posting::change_of_loans` already gives. On an exporter's line that is the whole amount, as before.

**Cost.** None. Cash that a store of 0.7 has already counted in that way stays counted until it is spent.

**Test.** `Loans.ABankRepaysUnaskedOnlyWhatAnotherBankHasSetOffAgainstItsDebt` failed before the fix.
