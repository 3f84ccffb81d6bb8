# CELL-1: a saved answer outranked the file

**Found by** the testers of files, of upgrades and of the wallet.

**How it showed.** "Amounts in dollars" was drawn in thousands, a fee of 0.5 became 50%, day and month swapped, invoices from 10000 on were skipped, and so was an equal instalment.
A sheet named Repayments and a report of Open Bills were drawn. A profile of 0.4 answered questions that no clerk saw. None of these asked anything.

**Cause.** An answer was saved under a topic that named only part of its evidence, such as a title's unknown words or a column's heading.

**Fix.** Each topic now names its evidence. [answers-and-their-evidence.md](../answers-and-their-evidence.md) lists it for each kind. An inherited profile gives only its columns.

**Cost.** More questions. A profile of 0.5 is asked once more about its titles, its unit, the order of its dates, its fractions, its skipped numbers and the lines of its invoices.

**What is left.** A change that leaves no trace in the file cannot be seen, such as a swap of day and month among dates that are all written alike and all under 13.
Answers that 0.5 made up for an inherited profile look like a clerk's, and stay until `--ask-again`.

**Tests.** These failed with the reader of 0.5: `Months.AFileGivesTheSameRequestsWithAProfileAsWithATruthfulClerkAndNone`, `Profiles.AUnitDoesNotOutliveAnyTitleThatItWasGivenWith`, `Profiles.ANewTitleOfKnownWordsAsksWhereTheOperationIsSaved`,
`Profiles.AnEqualInstalmentIsNoLineOfAnInvoice`, `Profiles.AnInheritedOneAnswersNothingThatNoClerkSaw`, `OddRows.ASavedSkipHoldsOnlyNearItsNumbers`, `Rates.AnAnswerHoldsOnlyForLikeNumbersUnderLikeHeadings` and `DueDates.ASavedOrderEndsOnceAFileContradictsIt`.

**The tester of the fix** upgraded wallets in which the real 0.5 and 0.4 had entered files, and gave a wallet 720 made-up files of changing months. None ended it, and none asked again once entered. Four things were wrong, and are repaired.

- The fix saved an answer for each neighbourhood of plain numbers. With 6,000 scattered references the profile passed 32 KiB and lost all its answers, so next month's credit notes were drawn with no question. Scattered numbers are now one neighbourhood, and a profile that is too large gives up its skips and units last. Tests: `OddRows.AProfileDoesNotGrowWithTheNumbersOfItsFile` and `ImportProfilesTest.OneThatIsTooLargeStillKeepsRowsOut`.
- A skip of 150 cheques' numbers became over 100 questions next month, which refused the file. Test: `OddRows.ASkipOfScatteredNumbersHoldsForTheirSeries`. Such a skip now holds for the whole series, as in 0.5.
- An order that was saved for `08-04-2028` read `28-04-08` as a day in 2008. The year's length is evidence now, and no saved order gives a day before 2020. Test: `DueDates.ASavedOrderHoldsNeitherForAShorterYearNorForADayLongPast`.
- A sheet named `Refunds 1` passed for a spreadsheet's own name, and was drawn. Now only `Sheet1` does, so a change to `Hoja 1` asks once. Test: `Workbook.ASheetWithAWordAndAOneMayBeAnotherReport`.

Each test failed first.
As second reader: `Profiles.AnInheritedOneAnswersNothingThatNoClerkSaw` is stricter than the test that it replaced, which expected this bug.

**The tester of the repairs** found that the repair for scattered numbers reopened a part of the bug, which 0.5 has too.
A clerk skips 13 cheques numbered 70001 to 82001. The next file's invoices from 20270001 on are then skipped with no question, so 2 of its 11 rows are entered. With 12 cheques this does not happen.
That skip covered numbers of every length. It now holds for a region, which is a length and a first digit. Numbers that follow each other are a region apart, since a new series of invoices may begin amid the cheques. A profile so has at most 18 such answers for each length.
`OddRows.ASkipOfScatteredNumbersSparesOtherLengthsRegionsAndRuns` failed first. Two tests changed with the rule: a skip of 100000 to 400000 no longer answers for 500000, and a profile grows by one answer for each first digit.

**The tester of the fix** of the regions found that they made it worse, since any answer held for a whole region. A clerk skipped scattered cheques, and later entered the invoices 85001 to 85009. The cheques 89120 and 89121 were then drawn with no question, which the code before the regions had skipped. One entered invoice, 90001, did the same for the cheque 97345.
Two cases were older. The lone invoice 85010 was skipped unasked, and so was any new run once two cheques had followed each other.

Now only a skip of lone numbers holds for a region. An answer about a run, and any answer to enter, holds for the neighbourhoods that the clerk saw. A lone number near an entered run is asked about once. The cost is a question, and a saved answer, whenever two cheques follow each other in a new neighbourhood. A lone invoice among skipped cheques still looks like one of them.
The last three tests of `OddRows` failed first. As second reader: the two tests that changed with the regions allow more questions and saved answers than before, and no more skipped rows. The staged test that was deleted has its case in `OddRows`.
