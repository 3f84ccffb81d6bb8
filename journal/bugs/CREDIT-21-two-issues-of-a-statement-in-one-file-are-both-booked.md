# CREDIT-21: two issues of a statement in one file are both booked

**Open. Found by** the tester of the second fixes. Release 0.7 has it too.

**How it showed.** Lend 20,000.00. Read one camt.053 with two `Stmt` of the same `Id` and no page numbers. Each has the credit B1 for that invoice, of 4,000.00 in the first and 3,985.00 in the second. Both were booked, so the loan owed 12,015.00. In two files, the second waits.

**Promise.** A credit is booked once, by the bank's `AcctSvcrRef`, and a corrected entry waits ([CREDIT-8](CREDIT-8-a-corrected-statement-booked-a-wire-twice.md)).

**Cause, from reading.** Within a file, `list_of` and `Recognition::listed_` know a statement only by its `Id` and page. So both issues are one list, whose entries count as different wires.

**Possible fix.** Have the reader number a file's statements, and add that number to both keys where there is no page number.

**Test.** `OpenBugOfStatements.TwoIssuesOfAStatementInOneFileAreNotBothBooked` is expected to fail.
