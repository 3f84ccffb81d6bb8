# SHEET-10, 11 and 19: `pledger import` printed wrong totals, never ended, or claimed a repeat

**Found by** the trial of files, after the fix of REC-28.

**How it showed.** During a restart the command read the file without the wallet's remembered columns, so it refused a sound file, or printed 3,000.00 and drew 2,400.00 (SHEET-10).
It never ended if a result workbook did not fit `/dev/shm` (SHEET-11). A first upload whose answer was lost said "These rows were imported before" (SHEET-19).
And `--try-again` exited 1 though its call had never reached the wallet.

**Cause.** The preview was sent once, and fell back on the command's own reading. The workbook's error had the code `storage`, which callers wait out.
The second sending of an upload is a repeat to the wallet. The retry was never sent again, whatever its error.

**Fix.** Only `--preview` may read the file itself. Otherwise the command waits for the wallet's reading. The workbook's error is `too_large`.
After a lost answer, an import is no repeat if the preview did not know it and the caller entered it. The retry is sent again after an error that shows that it was not taken.

**What lost.** The command could name its call in `Pledger-Call`, and the wallet would then know its second sending exactly. But a group's member puts its own value in that header.

**Tests.** In `tests/api/import_command_test.py`, `test_it_prints_the_wallets_reading_though_the_wallet_was_away`, `test_an_upload_whose_answer_was_lost_is_not_called_a_repeat`
and `test_a_retry_that_did_not_reach_the_wallet_is_sent_again` failed before. `writer_test.cpp` pins the workbook's code, and the trial's script ran the command with a small `/dev/shm`.

**Cost.** With no wallet, `import` says so before it lists a file's bad rows, which `--preview` still does. The workbook's error has the status 413, and had 503.
If one clerk uploads one new file twice at the same moment, and an answer is lost, both commands may call it new.
