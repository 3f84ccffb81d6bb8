# HUB-1 to HUB-9: what a second reader found in the payment hub

The hub had only met files that its author wrote, and samples that name none of its orders. We wrote files as other banks send them, with the help of the trackers of programs that import camt.053. Several of those report references that are not unique, and a batch that is booked both as a sum and in its parts.
All are fixed. Each test, in `credits_test.cpp` or `orders_test.cpp`, failed before its fix.

| Id | What happened | Now | Test |
| --- | --- | --- | --- |
| HUB-1 | **A restored wallet called an order `rejected` that had since been sent again and paid.** So did one that read the rejection again. An administrator would have sent it a third time, or a clerk cancelled it | A change of tenure puts rejected orders in doubt, and a rejection of an order from an earlier tenure makes it `unknown` | `ARestoredWalletTakesNoRejectionForTheLastWord` |
| HUB-2 | A rejection as a duplicate passed for proof that nothing went, if its reason stood at the group, or was given in words. So did a rejection after `ACSC`, and that of an earlier file with the same ids | A transfer inherits the reasons around it. The first three make the order `unknown`, and the last changes nothing | `ADuplicateIsKnownWhereverAndHoweverTheBankSaysSo`, `ARejectionOfAnEarlierFileSaysNothingOfALaterOne` |
| HUB-3 | **A wire was dropped as a repeat** if another had the same bank reference and amount, though its payer, invoice or order differed | Whatever contradicts the known entry is another entry. A debit confirms its own order, and a credit waits for a clerk | `AnotherWireWithTheSameReferenceAndAmountIsNotLost`, `DebitsThatShareAReferenceAndAnAmountEachConfirmTheirOwn` |
| HUB-4 | **A credit could be booked twice,** as a statement's sum by a clerk and as a notification's parts by the wallet | Parts know their sum. Whichever is booked first bars the other | `Lumps.*` |
| HUB-5 | **It guessed.** A credit for "INV-7 and INV-12" went wholly to INV-7 if INV-12 was no loan. So did one that stated a smaller amount for INV-7, or named another invoice in its text | These wait. The first is booked only if it is just what INV-7 owes | `MoneyThatMayBeMeantForAnotherInvoiceIsNotPutOnTheOneThatIsFound` |
| HUB-6 | A credit was booked though its own file reversed it | Both wait | `ACreditThatItsOwnFileTakesBackIsNotBooked` |
| HUB-7 | The debit of a batch from which the bank had rejected one transfer confirmed nothing | It confirms the rest, if they add up to it | `ABatchsDebitLacksWhatTheBankHasRejected` |
| HUB-8 | A debit that names only the file's `MsgId` confirmed nothing | It names the whole file | The same |
| HUB-9 | A credit with no details stayed waiting when its notification brought them | It is matched again | `DetailsThatComeLaterAreUsed` |

## Choices

**A second credit under a shared reference waits,** even if it has a reference of its own as well. Booking it would be kinder. But a restored wallet knows a credit only by its paybacks, and cannot tell which of the two those were for.

**Two texts may be one wire's if one contains the other,** since a statement often cuts a notification's text short or wraps it in codes. A cut within a number counts only from 16 characters on, or INV-1 would pass for INV-12. A wrong "differs" costs a clerk a look, and a wrong "same" loses a credit, so every doubt goes the first way.

**A contested id is replaced by a hash of the entry's particulars.** We first thought of numbering the rivals. That depends on the order of the files, and takes quadratic time at a bank that gives every entry one reference.
