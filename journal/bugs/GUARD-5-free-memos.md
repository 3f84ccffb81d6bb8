# GUARD-5: a thief's memo stopped the new key's wallet, and a decline could record a repayment

**Found by** the review of the relations, in unit tests, since both need an altered wallet.

**How it showed.** The old key listed an invoice with the memo `0xFF`. The member's wallet under its new key then stopped with `unreadable_row`, also after a restore. A decline under the pool's id
put "repay 300.00" in a member's history, and its receipt checked.

**Cause.** The auction, the pledge and a decline leave the memo free, and a wallet stops at an own row that it cannot read. The decline's relation took any contract's id.

**Fix.** For a row of a replaced key, such a contract applies the notes and leaves out the request if the memo does not name a sound one. That covers a memo that decodes but has an unknown member, operation or outcome,
or a bad reference. A row of the present key still stops the wallet, since a later release may have written it. The decline's relation refuses the pool's id, which no wallet ever used it under.
Proofs do not name their relation's version, so old ledgers verify as before.

**Tests.** `Auctions.NoMemoOfAStolenKeyStopsTheWalletOfTheNewOne` and `KeyControl.ADeclineCannotRecordARequestOfThePool` failed before.
