# ANSWER-86: a lifted refusal takes what another file's passed row needed

**Open.** The judge's model found it twice in the last 200,000 histories: `judge_sim_tiny 800098786 --shrink`, and `judge_sim 800073001 --format-3 --shrink`, in which the row loses its cash. The answer is true, and trying again gives the right outcome.

One file has a draw-and-pay and then a draw, which passes it. Another file has a payment on the same line, which lacks its cash, and which a later row passes too. The draw's cash then lets that payment commit. It takes the line, and the draw-and-pay ends as `overtaken`, though nobody outside has acted.

**Cause, from reading the code.** A refusal that is passed gets its turn without holding any amount. If a later gain lifts it, it stands ahead of a request that was bound without it. Both histories passed before [ANSWER-81](ANSWER-81-passed-requests-that-were-refused.md)'s third fix, which gives such turns earlier. That fix traded a false refusal for this withdrawal.

**Fix to try.** Let no request be passed unless it would also fit once every refusal with an earlier turn were lifted.

**Test.** `Judge.WithdrawsNothingForARefusalThatAnotherFileLifts` is expected to fail.

**It can fail a fault tour.** On a machine with four times its usual load, `faults_of_validators` once broke `rejections_are_asked_for`. A firm with one wallet and two clerks had a draw of 100.00 overtaken while validators were failing, with no cut, no restart of the wallet and no second copy. Two later payments of its clerk had passed it. Meanwhile a release and two payments came back, and a colleague drew 0.01. The cause was not traced, and the check was left as it is.
