# COPY-18: a bank that lent to another bank under 0.5 does not start on 0.6

**Fixed. Found by** the tester of the operator's tools.

**How it showed.** A cluster of 0.5 was upgraded under load, with no fault. One bank's wallet then exited, and said that its store was damaged and that a backup should be restored. Its backups passed `wallet check --backup`, and failed in the same way.
In a group each member resigned in turn for that reason, while `/groupz` said that one may fail. One accepted payment between two banks is enough, as long as the bank that accepted it still has its cash.
So it strikes the lender, and the borrower once it has accepted a repayment. Only a wallet from the seed starts, and that lacks the open requests, the clerks and the audit trail.

**Cause.** Release 0.5 did not save which bank a payback's cash came from, so `PaybackCash::load` asks `Lending::bank_of`. That looks for a posting at the payback's position, and calls the store damaged if it finds none.
Between banks every acceptance also posts a payback on the line the other way. Its id is the place of the payment, but it is posted at the later acceptance. No fixture had two banks.

**Fix.** `bank_of` first looks for a payment at that place, and then for a reversal, before it reads the postings. Cash for which it finds no bank counts as plain cash, and no longer as damage. Release 0.5 kept such an entry for any draw whose reference was spelt like a reversal's.

**Test.** `between_banks_test` opens the lender's wallet in the fixture `between-banks/0.5`. It failed before the fix.

**The tester of the fix** upgraded three banks and an exporter from 0.5, with loans both ways, a set-off, a cancellation, a return, a payback that was partly repaid and a reversal. Every wallet started twice with its balances unchanged, and took further requests. The commit only took the mark off its test, and no promise became weaker.
