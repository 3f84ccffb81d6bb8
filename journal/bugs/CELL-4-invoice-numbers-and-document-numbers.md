# CELL-4: an invoice's number as a payback's reference, and document numbers as amounts

**Found by** the testers of files, of loans and of the wallet.

**How it showed.** Under "Invoice No", a wire for INV-8 repaid INV-7, and the next one counted as imported before. With one amount of three empty, the wallet proposed a column of document numbers as the amounts.
A reversal that restated 0.00 reversed a payback of 90,000.00.

**Cause.** "Invoice No" is a heading of references, and a column had only one use. A column could be proposed for amounts only if over three quarters of its cells had one. An amount of zero meant that none was stated.

**Fix.** The column of references may name the loan as well. The wallet asks whether it does, and whether each invoice only ever gets one such row, with no proposal for either.
A column that is headed like amounts may lack one more. A column of whole numbers is not proposed beside one with decimals, nor if all are long and of one length.
A row is bad if completing it would change its amount.

**Cost.** Two questions, once, for a bank's list under that heading.

**Tests.** `Paybacks.AnInvoicesNumberIsTheReferenceOnlyIfAClerkSaysSoAndNamesItsLoan` and `Profiles.AnEmptyAmountNeverMakesDocumentNumbersTheAmounts` failed with the reader of 0.5. So did the reversal of 0.00 in `tests/api/loans_test.py`.

**The tester of the fix** found more forms of the wrong proposal. With two of four cells under Total empty the wallet proposed Tax, and with one of three under Betrag it proposed the numbers of orders.
A column whose heading says nothing is now not proposed if a likelier one, or one as likely, lost only by its gaps. The clerk then states the column, also where a sound column with an unknown heading stands beside a half-filled one.
`Profiles.EmptyAmountsNeverMakeAnotherColumnTheAmounts` failed first. Reversals with an empty amount, a zero or a dash were refused.
