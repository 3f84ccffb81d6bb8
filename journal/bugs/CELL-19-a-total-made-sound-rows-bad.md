# CELL-19: a total made sound rows of terms bad

**Fixed.**

**How it showed.** A file of terms ended with a row that added up the rates. Each sound row above it was listed as bad, for lack of a rate.

**Cause.** A row with a telling word and no amount may speak of the others, so it refuses the whole file. The reader then skipped its questions and dropped all details, but still judged the other rows.

**Fix.** A total that has figures is a bad row by itself, and can be left out. Where a row does refuse the file, as a second row of headings does, rows whose meaning depends on details or answers are not judged at all.

**Test.** `Rates.ARowThatIsNoRequestMakesNoSoundRowBad`.
