# CREDIT-12: a restored wallet booked a returned payout

**Fixed.** **Found by** the tester of the hub's fixes. Release 0.7 books such a return even without a restore.

**Steps.** Accept a loan with interest, back up, and let the hub take its order. Read a statement with the debit and an unmarked credit of the principal, which waits as `returned`. Dismiss it, restore the backup, and read the statement again. The credit repaid the loan. With a backup from after the hub's file, it waited.

**Cause.** The check took an order with no file for one that had never gone out. A restore loses the file, and the order has none even once its debit confirms it.

**Fix.** The check also covers every order that may have been wired: one that is sent, confirmed or unknown. The credit waits again, since the restore has lost its dismissal too. It costs nothing else.

**Test.** `ReturnedPayouts.WaitAtAStoreThatWasRestoredFromBeforeTheirFile` failed before.
