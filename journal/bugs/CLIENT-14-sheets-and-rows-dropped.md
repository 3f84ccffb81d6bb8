# CLIENT-14: sheets and pasted rows were still dropped in silence

**Found by** the trial of clients, in trying to break the fix of FILE-3.

**How it showed.** Beside a sheet with Drawdown and Repayment columns, another was passed over if its headings were missing or differed. `2027-03-02 draw B-2 700.00` in one cell was taken for a remark.

**Cause.** Another sheet was judged only by its own headings and by words for operations. A row in one cell had to read as reference, operation and amount, in that order.

**Fix.** `OtherSheets` also judges a sheet's first 1,000 rows by the columns of the one that is read, and looks for a number beside a cell that is written like its references.
Under the headings, a text with a reference and an amount in any order is a bad row, if it also has an operation, a sum of money, a date in front, or nothing else.

**Not chosen.** Any two words with digits would refuse `Page 1 of 2` and phone numbers. Asking about every second sheet would ask about summaries and instructions.

**Cost.** The wallet asks which sheet to read if a second one lists references with amounts, as a sheet of details does. It could as well be a sheet of repayments.
A remark on a row of its own, such as `Limit 500000.00 under facility F-12`, must be deleted or left out. Reading 200,000 remarks takes 3.1 s, where it took 1.5 s.

**Tests.** `Strays.ACellWithAReferenceAndAnAmountIsNoRemark`, `Workbook.ASheetWithNoOperationsIsJudgedByTheOneThatIsRead`, and `paste_as_words` in `changed_files_test`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). Both unit tests fail with the reader from before the fix.
