# FILE-4: one cell or row changed other amounts

**Found by** the trial of files.

**How it showed.** Beside one mistyped `1250,000`, the amounts `12,500` and `48,000` were drawn as 12.50 and 48.00. An unquoted `12,500.00` drew 12.00 if another row's memo had a digit.
When a second row of headings was left out, the fees under it were drawn.

**Cause.** One cell settled the number format, even in a bad row. Any digit in the next column turned off the check for a split amount. Only units and cancellations put other rows in doubt.

**Fix.** Only sound rows have a say in the format. No amount is read as having three decimals unless the format is stated. `12,500` is read as thousands only if two cells
have the decimal mark, or one shows the grouping itself, as `1,250.50` does. The tail of a split amount is excused only by numbers of its own shape in that column, and never if all
other amounts have cents. A second row of headings that differs from the first stops the file, in any language.

**Cost.** Some files that were read rightly now get a question, because they are ambiguous. `12,500`, `4,000` and `99.5` could be a list with three decimals and one slip.
`1250.000` could be a slip for 1.250.000. Of 263 saved-again variants of four samples, the two of the first kind were the only ones whose outcome changed.

**Left.** An unquoted `12,500` with no cents cannot be told from 12 beside 500, if the next column holds whole numbers and that row omits its own.

**Tests.** `Amounts.NoOneCellChangesTheOthersAThousandfold`, `Amounts.ATailIsExplainedOnlyByNumbersLikeItInItsColumn` and `Amounts.OtherHeadingsPutTheRowsUnderThemInDoubt` failed on 0.3.
