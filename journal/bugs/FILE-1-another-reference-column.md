# FILE-1: another column was taken for the reference

**Found by** the trial of files, with plain use.

**How it showed.** An export with `Invoice No` gained a column `Ref`, and every invoice was drawn again under its order number, with exit status 0.
The same came of stating one more option, of adding a column of remarks, and of a restore from the seed, since each lost a column that the clerk had stated.

**Cause.** The best-ranked heading won without a question. A remembered layout was dropped whole if any part was stated or any heading differed, and it lived only in the store.

**Fix.** There are three changes. Two columns that could hold the references, the draws or the repayments are asked about if they differ in any row, and a heading that a clerk
once stated counts as a candidate. Stated parts are merged into the remembered ones. And a new row is refused if another of its cells is the reference of a request
with the same operation and amount, until the clerk lists it in `different_rows`. That last check needs no memory of layouts: see [no-guesses-in-files.md](../no-guesses-in-files.md).

**Cost.** A file with both `Reference` and `Invoice No` is asked about once for its headings. Each preview and upload reads the wallet's history, at about 2.5 s for a million entries.

**What no check can see.** If the old column is gone from the file, nothing ties a row to its earlier reference.

**Tests.** `Columns.*` and `Lookalike.AKnownReferenceInAnotherColumnWaitsForTheClerksWord` failed on 0.3, and so did `changed_files_test`. `upload_test` answers the question on the page.
