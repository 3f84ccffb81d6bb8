# SHEET-32: the result of a file that is not entered whole cannot be uploaded

**Fixed** by [entering files whole](../pairs-and-files-whole.md). The rest of this entry is from before that.

Nothing is entered, and the same result is taken once the file has been entered whole. Release 0.3 has it too.

**Found by** the trial of the fix of [SHEET-29](SHEET-29-a-file-behind-a-long-one.md).

**How it shows.** A long file is stuck behind an approval, or another waits behind it. Its result is refused, with a message that a spreadsheet may have changed the references.

**Cause.** A result shows a row that is not entered yet as `pending`. The reader takes that status to mean that the wallet must have the request.

**Why it stays.** No fix was built. That check is what keeps a reference that a spreadsheet has changed from being drawn twice, so dropping it for `pending` would be worse.
The whole fix is to look such a row up among the rows of unfinished files too, which have no index by reference.

**Test.** `BehindAStuckFile.TheResultOfAFileThatIsNotEnteredWholeCanBeUploaded` is expected to fail.
