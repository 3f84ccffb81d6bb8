# REC-5: trying a pair again as soon as its draw was refused got a false conflict

**Found by** the trial of the record of requests.

**How it showed.** A program waited for the draw's refusal and sent `try_again` with its receipt at once. It got 409, which says not to send the call again, though a moment later the same call worked.
At a copy that had not entered the pair, the draw's receipt never served.

**Cause.** The payment's withdrawal was still pending, so the call took it for a rival under the reference. The rule that either receipt will do needed the saved pair.

**Fix.** The call waits for the half that is being withdrawn, and answers `catching_up` if that takes 10 s. A payment of the draw's amount that was withdrawn after the draw had failed belongs to its attempt, saved or not.

**Cost.** Such a call may take a proof's time longer than its `wait`.

**Tests.** `Paired.ItCanBeTriedAgainAsSoonAsOneHalfHasFailed` and `PairedAtTwoCopies.TheDrawsReceiptServesThoughTheHalvesHaveHadOtherRounds`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The first test fails if the call does not wait. The second fails only if [MONEY-4](MONEY-4-a-pair-that-failed-under-0.3.md)'s fix is taken out too, since either rule now finds the attempt.
