# CLIENT-13: a file that a spreadsheet had garbled was drawn again

**Found by** the trial of clients, with LibreOffice.

**How it showed.** A UTF-8 file was entered, opened as Windows-1252, saved and uploaded again. `Müller-17` was drawn twice. So were `2027.001`, saved as 2027001, and `INV-2027-0417`, saved as 417.

**Cause.** References were folded before their letters outside ASCII were dropped, and folding makes digits of `¼` and `³`. Grouping was known only with up to three digits in front, and a prefix only if it had no digit.

**Fix.** A row's reference is also compared as it is written, without its bytes outside ASCII. It is also garbled, and repaired, through four code pages, so either form may be entered first.
Each number of three digits or more inside a reference counts as what may be left of it, but for instalments such as `4417-2`. A cell such as `4.50001E+11` is compared with the long references that round to it.

**Not chosen.** Refusing every garbled reference would not help if bytes were lost, and would refuse the files whose garbled references a wallet already has.

**Cost.** `417` needs the clerk's word if `INV-2027-0417` has the same amount.

**Tests.** `Lookalike.AReferenceThatASpreadsheetGarbledOrCutIsNotDrawnAgain`, and `open_in_the_wrong_encoding` in `changed_files_test`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The unit test fails if no other encoding is tried.
