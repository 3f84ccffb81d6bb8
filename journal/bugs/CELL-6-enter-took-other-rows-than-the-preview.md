# CELL-6: Enter took other requests than the preview showed

**Found by** the tester of the page.

**How it showed.** A clerk answered Repay and saw three repayments. A colleague entered a file of the same layout with the proposed answers, and her Enter then committed three draws.
A preview of 800.00 drew 51,500.00 once a saved `skip` had changed. Typing an expected figure also put her answers back to the proposals.

**Cause.** An upload reads the file afresh, with the profiles of that moment. Nothing tied it to the preview. If the profile left no question open, the answers that came with the call were ignored.
The page drew the questions anew for each preview.

**Fix.** A preview returns `reading`, the hash of its requests and left-out rows. The page and the command send it back, and the upload fails with `reading_changed` if its own differs.
That does not cover two runs of the command, since the second makes its own preview. So a profile also notes each reply that it was built from, and a confirmation that finds no question open passes only if it is one of those.
A call that is sent again after a lost answer therefore still passes. The page keeps each choice by its question's text.

**Not chosen.** The call's answers could override the saved ones. Their numbers refer to a list of questions that can no longer be made, since the profile decides which are raised.

**Cost.** Two clerks who give the same answers in other words get one refusal, and preview again. A program that sends no `reading` has no such check, as before.

**Tests.** Three in `tests/browser/exports_test.py` failed with 0.5: `test_a_colleagues_answers_never_take_the_place_of_those_previewed`, `test_a_row_that_the_preview_skipped_is_not_entered` and `test_answers_outlast_a_figure_or_a_setting_that_is_typed_after_them`.

**The tester of the fix** sent about 500 uploads twice, each with its `reading` and confirmation, and got the same import both times. If a colleague changes the saved answers between the tries, the second is refused, and said "nothing is entered" of rows that the first had entered.
It now speaks only for itself, and points to the preview, which shows them. `Importing.AnUploadThatIsSentAgainUnderOtherAnswersDoesNotDenyItsFirstTry` failed first.
Answering with the import that `reading` names was not chosen: a program that sent an old `reading` with a new file would be told that all is well.
