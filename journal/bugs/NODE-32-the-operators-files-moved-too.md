# NODE-32: the move to `data/renewed` took the operator's own files with it

**Found by** the trial of changes of validators, which also tried the move to `data/renewed`.

**How it showed.** `genesis` was kept on the data volume. The validator mended a damaged inode and served, but its next start exited with "cannot read .../data/genesis: No such file or directory".

**Cause.** After the move, every sound file lost its old name.

**Fix.** Only the names in `store/names.h` are removed from the old folder. A prefix counts only with a number after it, so `log-of-repairs` stays.

**Not chosen.** One option was to move only those names. But the validator and a group's member keep a few files that the store does not name, and one that a list forgot would be lost.
So every file is still linked into the new folder, and a name that the list lacks costs only a second link.

**Cost.** An operator's file is then in both folders, and its space is freed only when both names are removed.

**Tests.** `FileSystem.TheOperatorsFilesKeepTheirPathsWhenAFolderIsRenewedWithin`. `AFolderThatMustStayInItsPlaceIsRenewedWithin` now gives its sound file one of the store's names, and checks all that it did.
