# REC-5: trying a pair again as soon as its draw was refused got a false conflict

**Found by** the tester of the record of requests.

**How it showed.** A program waited for the draw's refusal and sent `try_again` with its receipt at once. It got 409, which says not to send the call again, though a moment later the same call worked.
At a copy that had not entered the pair, the draw's receipt never served.

**Cause.** The payment's withdrawal was still pending, so the call took it for a rival under the reference. The rule that either receipt will do needed the saved pair.

**Fix.** The call waits for the half that is being withdrawn, and answers `catching_up` if that takes 10 s. A payment of the draw's amount that was withdrawn after the draw had failed belongs to its attempt, saved or not.

**Cost.** Such a call may take a proof's time longer than its `wait`.

**Tests.** `Paired.ItCanBeTriedAgainAsSoonAsOneHalfHasFailed` and `PairedAtTwoCopies.TheDrawsReceiptServesThoughTheHalvesHaveHadOtherRounds`.
