# REC-61: a file counted a row as refused while its result said `conflict`

**Found by** the trial of the record of requests.

**How it showed.** A corrected file took the reference of a refused row, and awaited approval. Until that was decided, the first file's counts disagreed with its result.

**Cause.** Earlier files' rows were counted again when a single request began a new round, but not when a file's row did.

**Fix.** Both do so. It costs one more read of the store for each row that is tried again.

**Test.** `Retrying.ARowIsAConflictAsSoonAsACorrectedFileTakesItsReference` fails without the fix.
