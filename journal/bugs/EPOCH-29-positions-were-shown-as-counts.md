# EPOCH-29: after a recovery, positions were shown as counts of records

**Fixed. Found by** a trial of a recovery, before release 0.6.

**How it showed.** A wallet said "catching up: 9 of 10000000000 records read" of a ledger with a dozen records.

**Cause.** A recovery skips billions of positions, and the message took a position for a count. The forecast of the time left did so too, as did a host's metrics `records_read` and `past_records_read`.

**Fix.** `ledger::records_before` takes out what each recovery skipped, and all of those use it. The metrics that are named `position` still give positions, and their descriptions now say so. The page shows the wallet's message, and has no count of its own.

**Tests.** `Readiness.AWalletCountsRecordsAndNotPositionsAfterARecovery` fails without the fix. `Recoveries.SkipPositionsThatAreNoRecords` has the arithmetic.

**The tester of the fix** read the change. After a recovery that lost seals, a host's `records_read` was 15, while a wallet's `position` was over ten billion.
