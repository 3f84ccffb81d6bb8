# MONEY-4: a draw-and-pay that failed under 0.3 was still split on the page

**Found by** the trial of the fixes of pairs, in a browser after a real upgrade.

**How it showed.** The pair was two rows, and Try again on the draw drew 200,000.00 with no payment.

**Cause.** Release 0.3 saved nothing of a pair that had ended, so the upgrade could link only those under way. A wallet that was rebuilt from its seed, or a second copy, had the same gap.

**Fix.** Where no pair is saved, `Pairs::pair_of` takes a failed draw and a withdrawn or rejected payment for one, if they share reference, amount, round and clerk. The page and a retry's receipts both read that. [MONEY-8](MONEY-8-a-forgotten-pair-of-unequal-rounds.md) eased the rule on rounds.

**Not chosen.** A migration would read every answer at the upgrade, and would not help a wallet that is rebuilt later.

**Cost.** The view of a failed draw or payment with no saved pair reads one more row. Two requests that one clerk entered apart, and that failed in just this way, also show as one row, whose dialog says that it draws and pays.
Only a reference's newest round is looked up, so once such a pair has been tried again, its old attempt is two rows of history.

**Tests.** `Paired.AFailedPairIsOneThingThoughTheStoreHasNoRecordOfIt` failed before the fix, and `Paired.ADrawAndAPaymentThatFailedApartAreNoPair` guards the other side. The trial's script, which needs a build of 0.3, now gets both halves committed.
