# REC-10: a pair that was tried again at a second copy drew with no payment

**Found by** the trial of the record of requests.

**How it showed.** One copy's draw was refused, and that copy stopped before it had withdrawn the payment. A second copy tried the pair again. When the first restarted, its withdrawal ended the second's payment,
whose draw was then approved and committed alone. A withdrawal that arrives late after a restore can do the same to one copy.

**Cause.** Each half takes its own next round. The second copy had never heard of the first payment, so its attempt was the draw's round 1 and the payment's round 0, which the withdrawal also used.

**Fix.** Before a pair is tried again, by a call or by a file, `Engine::end_last_attempt` asks whether the failed draw is another copy's and no payment is known to have ended with it.
If so it withdraws a payment in the next round, and the attempt begins once that round has an outcome, from whichever copy. Also, a payment that is settled as anything but its own commit now withdraws a draw that still awaits approval.

**Not chosen.** None of these was built.

| Option | Why not |
| --- | --- |
| Only withdraw the draw when its payment has failed | A draw that needs no approval is on its way by then |
| Give the payment the draw's round | A round that is skipped stays open, so a payment could commit in both |
| Enter the payment again by itself once its round is lost | Its caller has been given a final answer by then |
| Withdraw the payment in the transaction that refuses the draw | The planner has no way to keep two requests together, and release 0.3 may have left such a payment open |

**Cost.** Such a retry takes one more proof. If the other copy's draw had no payment, the history gains a withdrawn payment with no clerk. Its bank is the one that the retry names.

**A draw that has not been sent.** A draw that needed no approval still went ahead after its payment had ended, even if it had waited for hours in a file or behind an outage.
`Pairs` now saves that such a draw is unpaid. It is withdrawn at once, or at the review of the proof that has it, unless it gets another payment first. So is one whose payment a clerk has turned down.
`ADrawThatIsBeingProvedIsWithdrawnIfItsPaymentFailsElsewhere`, `ADrawThatWaitsInAFileIsWithdrawnIfItsPaymentFailsElsewhere` and `ARestartDoesNotForgetThatADrawHasLostItsPayment` failed before.

**A draw that has been sent.** That left the time between the draw's sending and the payment's commit, which no check before sending can close. So a draw now brings its payment along in the same transaction,
which holds both request keys and commits whole or not at all. The planner still judges only the draw, whose cash was never anyone else's. It keeps space for the payment, and cuts no note for the cash.
`ADrawOnItsWayDoesNotCommitAloneIfItsPaymentFailsElsewhere` failed with the first step alone, and `RacingAnotherCopy` tries 26 timings.

Both halves then have one receipt, a proof sooner. A transaction has one counterparty, so pairs for different banks no longer share their draws' transaction. A file that alternates between banks, and needs its rows run in order, takes a proof for each change of bank.
A draw that is approved and sent while its payment still awaits approval goes alone, as the approver asked. That payment can still be rejected, or lose its reference, and the pair then says that the amount was drawn.

**Tests.** `PairedAtTwoCopies.ALateWithdrawalLeavesTheNextAttemptWhole`, `ALateWithdrawalLeavesAFilesNextAttemptWhole` and `ADrawThatAwaitsApprovalIsWithdrawnIfItsPaymentFailsElsewhere`.
The trial's script waits for the late withdrawal to end the new payment, which it no longer does. With that wait moved to the first copy's own payment, both halves commit.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The first two tests fail if no payment stands in for the other copy's, and the third if the held draw is not withdrawn.
