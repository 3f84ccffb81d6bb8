# SHEET-34: a bad row that is a rejected stop cannot be left out

**Found by** the trial of the record of requests.

**How it shows.** A result has a `rejected` stop, whose counterparty the clerk then mistypes. `--leave-out-bad-rows` enters none of the other rows.

**Cause.** The reader of lines takes a row with no amount and the word `rejected` for a heading over cancelled rows. Leaving such a heading out would enter the rows under it.

**Fix.** The reader of lines has the contract's words for operations, and a row with one is never a heading.

**Test.** `Wording.ARejectedStopThatIsBadMayBeLeftOut`. Its file is now a result, as the one that was reported is, since in any other file `rejected` is a question.
