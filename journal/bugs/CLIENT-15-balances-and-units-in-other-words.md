# CLIENT-15: balances and units in other words were drawn

**Found by** the trial of clients, in trying to break the fix of FILE-6.

**How it showed.** Rows described as `Balance` or `Outstanding at 1 March` were drawn. Amounts were drawn as plain dollars under `Amounts in USD k`, `Euro account` and `Amounts in Rs.`.

**Cause.** Both checks refused only the phrases that they listed.

**Fix.** A word for a balance counts if only a date follows it, or if it is on the first row and no other. A short ending of "amounts in" is taken for a unit unless it is known to be dollars or no unit, so an unknown word now refuses the file.
A currency's sign or short name counts beside a word for money. Signs of letters, such as `zł`, come from ICU.

**Cost.** A first row that is described only as `Balance` needs the clerk's word, since it may be either an opening balance or the rest of a price. A title such as `Amounts in escrow` must be reworded.

**What no check can see.** A balance with an ordinary reference, and no word for a balance that the wallet knows, looks like any request. The preview's totals show it.

**Tests.** `Balances.OneIsKnownByItsDateOrByStandingFirst`, `Currencies.AUnitNeedNotBeKnownToRefuseAFile`, and two changes in `changed_files_test`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). Both unit tests fail with the reader from before the fix.
