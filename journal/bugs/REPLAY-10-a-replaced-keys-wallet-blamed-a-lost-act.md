# REPLAY-10: a replaced key's wallet said that the ledger had lost the new key

**Found by** the tester of the fixes of spreadsheets and recoveries. It came with REPLAY-9's message, so no release has it.

**How it showed.** A firm was locked, and the banks gave it a new key. There was no recovery. `member lock` at the old seed's wallet then said that the ledger lacked the act, and that the new key should be proposed again.

**Cause.** The message was given whenever the wallet's key had no membership, and a replaced key has none either.

**Fix.** It is given only if the registry does not know the key's address at all. A replaced key is told that the banks have given the member a new one, as in release 0.7. That costs one more look-up for each lock.

**Test.** `Replaying.ALockBlamesALostActOnlyIfTheLedgerLacksTheWalletsKey` checks both messages.
