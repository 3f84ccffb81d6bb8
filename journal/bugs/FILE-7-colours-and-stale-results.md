# FILE-7: a workbook was not read as it is shown

**Found by** the trial of files. Both were known gaps.

**How it showed.** A row in a theme's colour, on the same colour given as RGB, was drawn. So was a formula's old result of 800, in a workbook that asked to be recalculated and would then show 16,000.

**Cause.** Colours were compared by name. In such a workbook only a result of zero was doubted.

**Fix.** `Palette` turns themes, indexes and tints into RGB, and colours that barely differ count as one. In a workbook that asks to be recalculated, a result counts only if the formula is
plain arithmetic on constants and its row's own numbers, and still gives it.

**Not chosen.** Refusing every formula in such a workbook is simpler. But XlsxWriter always asks for recalculation, so the sound workbooks that programs write with it would be refused.

**Cost.** Such a workbook with any other formula in a cell that is read must be recalculated and saved in a spreadsheet.

**Tests.** `Workbook.AColourHidesTextHoweverEachIsNamed` and `Workbook.AResultCountsInAWorkbookToBeRecalculatedOnlyIfItIsCurrent` failed on 0.3.

**Later.** The trial of clients found that text of the automatic colour was drawn from a black fill. LibreOffice turns such text white, but Excel does not, so it now counts as black.
A gradient or a pattern of one colour counts as a fill, under a conditional format too. `Workbook.AFillHidesTextOfTheAutomaticColourHoweverItIsPainted` failed before that.
