# CREDIT-20: a corrected batch is booked again

**Open. Found by** the tester of the second fixes. Release 0.7 has it too.

**How it showed.** Lend 40,000.00. Read a statement whose entry B1 lists transfers of 2,100.00 and 3,100.00 for that invoice, with no ids of their own. Read it again under the same `Id`, with B1 corrected to one transfer of 3,085.00. That was booked too, and nothing waited. So were transfers of 1,500.00 and 2,485.00 that corrected a single one of 4,000.00. If the entry stays a batch, or stays single, the correction waits.

**Promise.** A credit is booked once, by the bank's `AcctSvcrRef`. Since [CREDIT-8](CREDIT-8-a-corrected-statement-booked-a-wire-twice.md), the manual also says that a corrected entry waits.

**Cause, from reading.** A transfer's reference is `B1 #1`, and only a debit's transfers leave a trace under `B1`. In the other direction, `Traces::fit_of` passes over a credit that it finds by `id_of_its_entry`, since `Recognition` compares those. But that goes by `id_of_its_sum`, which has the amount in it.

**Possible fix.** Leave a trace of a credit's transfers under their entry's reference. Let a credit wait if it meets that reference in another list, with another sum.

**Tests.** `OpenBugOfStatements.ABatchThatIsCorrectedToOneTransferIsNotBookedAgain` and `ATransferThatIsCorrectedToABatchIsNotBookedAgain` are expected to fail.
