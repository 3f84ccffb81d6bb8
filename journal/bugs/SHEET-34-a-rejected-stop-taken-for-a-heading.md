# SHEET-34: a bad row that is a rejected stop cannot be left out

**Open.** Nothing is entered, and the row is named.

**Found by** the tester of the record of requests.

**How it shows.** A result has a `rejected` stop, whose counterparty the clerk then mistypes. `--leave-out-bad-rows` enters none of the other rows.

**Cause.** The reader of lines takes a row with no amount and the word `rejected` for a heading over cancelled rows. Leaving such a heading out would enter the rows under it.

**Why it stays.** No fix was built. That reader does not know the words for operations, so it cannot tell a stop from such a heading. A wrong guess there would draw cancelled rows, where this only refuses a file.

**Test.** `Wording.ARejectedStopThatIsBadMayBeLeftOut` is expected to fail.
