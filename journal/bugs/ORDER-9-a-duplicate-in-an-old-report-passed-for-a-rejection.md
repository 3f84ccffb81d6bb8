# ORDER-9: a duplicate in an old report passed for a rejection

**Found by** the tester of the hub's fixes. Release 0.7 has it too.

**Steps.** Have the hub take an order. Read a pain.002.001.02 that has `RJCT` for it, with `DUPLICATE` in `StsRsnInf/StsRsn/Prtry`, or with `NARR` and "Duplicate payment, already executed" in `StsRsnInf/AddtlStsRsnInf`. The order became `rejected`, and its loan could be cancelled. Version 3 with the same reasons gave `unknown`.

**Cause.** `status_in` read only one of the three places where version 2 gives a reason. A rejection with no reason is plain.

**Fix.** It reads all three. The names are those of `StatusReasonInformation1` in that version's schema.

**Cost.** None. An order that 0.7 has rejected by such a report stays so until the report is read again.

**Test.** `hub/old_reports_test.cpp`, which fails without the fix.
