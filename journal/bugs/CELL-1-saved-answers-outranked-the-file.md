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
