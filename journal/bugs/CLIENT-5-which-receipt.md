# CLIENT-5: trying a pair again with its draw's receipt got 409

**Found by** the trial of the clients' record.

**How it showed.** A program named the refused draw's receipt as `after_receipt`, and got `conflict`.

**Cause.** Each half was compared with that receipt by itself. The payment's withdrawal has a later one, so it passed for an answer that the caller had not seen.

**Fix.** Either receipt of one saved attempt stands for both (`for_both_halves` in `line_routes.cpp`). Sending the call twice still starts one round.

**Cost.** None. A pair that failed before the upgrade has no saved attempt, and needs the later receipt.

**Test.** `Paired.EitherReceiptNamesTheAttemptThatIsTriedAgainOnce` fails without it.
