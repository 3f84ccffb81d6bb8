# CELL-5: rows whose remark said "already paid" were financed with no question

**Found by** the tester of the known issues.

**How it showed.** Among remarks such as Cloth and Rice, one said "already paid" or "disputed". All rows were drawn.

**Cause.** A column of remarks, names or figures was ignored unless a cell had one of a list of words, or stood out.

**Fix.** One question names every filled column that is neither read nor asked about by its values, with a few of its cells. The answer is saved for each column, so one that is first filled later asks then. A known column for which the clerk stated another is not named. No list of words has grown.

**Not chosen.** A question for each remark would let the clerk skip that row. But an unchanged layout would then ask every month.

**Cost.** A file with any such column asks once, so a program that uploads one must confirm it once.
That outdates two scripts, `earlier/public/sound_files_are_refused` and `earlier/reports/memo_of_two_lines_is_refused`. They expect a file with an unused column of remarks to be entered with no question, which is this bug. Their files have no bad row, and are read once the question is confirmed.

**What is left.** Once a clerk has said that the column may be ignored, a later remark in it is caught only if it stands out or has a known word.
No rule can close that within the issue's terms. `Cloth, already paid, Tea` and `Cloth, carded wool, Tea` differ only in the sense of two words, so a reader with no list of words asks about both or neither. The issue forbids more words, and says that an unchanged layout asks only once.

**Test.** `Profiles.EveryFilledColumnThatIsNotUsedIsAskedAboutOnce` failed with the reader of 0.5. The reader's older tests now confirm this one question, and no other.

**The tester of the fix** put `disputed` under twelve headings, and each file asked. But a column of free text that is headed Reference asked nothing once a clerk had stated another column of references. Now only its figures are spared the question.
`Profiles.AColumnThatAClerkPassedOverIsAskedAboutIfItHasWords` failed first. `Profiles.ARemarkInALaterFileKeepsItsRowOut` is expected to fail, for what is left. The question also shows only the first eight remarks.

No sound rule passes the two outdated scripts as well. Their files have `rest` and `Balance payment` among the remarks of plain draws, and the same files with `disputed` and `already paid` differ only in the sense of a word.
Asking only where a row names a bank, or only from three rows on, would satisfy all three scripts, and draw those twins with no question.
The scripts' own bugs were false refusals, and stay fixed: `Profiles.ASoundFileWithAnUnusedColumnGetsThatOneQuestionOnce` has their five files.

As second reader: the tests that go through `sheet_of`, and `changed_files_test.py`, are as strict about every other doubt, since they confirm nothing if one is open. They no longer show that a file with an unused column asks nothing, as intended.
`sheet_of` also confirms the question whether the operation lasts, which is never asked alone. The helper of the lookalikes' tests now takes any proposal, and their assertions are unchanged. So are those of the browser's upload test, whose first file lost a customer's name.

## In 0.7

**What is fixed.** A profile now keeps the remarks that its clerks have confirmed. If at least two thirds of a file's remarks are known, each new one is asked about, and a `skip` holds from then on. So `already paid` among last month's `Cloth` and `Tea` keeps its row out. `Profiles.ARemarkInALaterFileKeepsItsRowOut` has lost its mark.

**What is left, and why.** Where most remarks are new each month, nothing is asked. Take two later files whose remarks are `Jute, already paid, Rice` and `Jute, carded wool, Rice`. To a reader that does not know the words, they are the same file with other letters, so it treats them alike. It has two choices.

- It asks about both. Then it asks about every row with a new remark, each month. The clerk reads the whole column, which she can do in the spreadsheet as well, and no program can upload unattended.
- It asks about neither, and draws the first.

A longer list of words only moves the pair to the next wording or language. We chose the second, because the clerk has said that the column may be ignored, and an expected total catches the row. So a fix exists, but only by ending unattended uploads of any file with free text. `Profiles.ARemarkAmongOthersThatAreAllNewKeepsItsRowOut` is expected to fail.

## In 0.8

**Fixed, by the first of those two choices.** Once a clerk has vouched for a column of remarks, every remark that no earlier file had is asked about. More than 12 are one question, whose answer holds for that file alone. The same goes for free text under a heading that the wallet does not know, but for names with a legal form.
The clerk, and not the wallet, now chooses unattended uploads: `ignore-column` ends the questions. After that answer, and under a heading of names such as Customer, a remark is caught only if it stands out or has a known word.

**Cost.** A file with new remarks needs an answer until a clerk has said `ignore-column`, also where 0.7 asked nothing.

**Tests.** `Profiles.ARemarkAmongOthersThatAreAllNewKeepsItsRowOut` has lost its mark, and `ScopeOfAnswers.ManyNewRemarksAreOneQuestionThatHoldsForItsFileAlone` is new. Six tests of other doubts had new remarks in a later file and expected no question. They now reuse known remarks, or expect exactly this question.
