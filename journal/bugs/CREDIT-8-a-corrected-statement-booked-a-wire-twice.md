# CREDIT-8: a corrected statement booked a wire twice

**Fixed.** **Found by** the tester of the hub's fixes. Release 0.7 has it too.

**Steps.** Read a statement with two credits, the second of 4,000.00. Read it again under the same `Id`, with that entry's references unchanged and its amount corrected to 3,985.00. Both amounts were booked, and nothing waited. If the corrected entry stood first, it waited.

**Cause.** Two entries that one statement lists are different wires, so a credit passes over the traces of its own list. A list's id was made of the statement's `Id` and its first entry, so both issues were one list.

**Fix.** A list's id is a hash of all that it lists (`Recognition::note_listed`). The corrected entry now meets the first one's reference, and waits as `maybe_a_repeat`. An entry that the second issue only adds is booked.

**Cost.** One more pass over a file's movements, which reads no row.

**What is left.** If the correction also has a new bank's reference, and no UETR or `TxId`, it counts as another wire, as it would in any other statement.

**Test.** `CreditTraces.AStatementThatIsIssuedAgainBooksOnlyWhatItAdds` failed before.
