# ANSWER-87: a failed payback is split again over a later acceptance

**Fixed. Found by** the judge's model, once in 200,000 histories (`judge_sim_tiny 800096453`), and then shown on real programs by the tester of known bugs.

**How it showed.** A clerk booked a wire of 1,000.00, and then accepted a payment that was due sooner than the only loan. A second copy of the wallet spent the payback's note. The acceptance committed, and the wire then paid the loan that did not exist when it was entered. Release 0.6 did not do this.

**Cause.** `Completing::awaits_earlier_paybacks` let an acceptance leave as soon as its lane's earlier payback had left. A payback that has left can still fail. It then gets a new job, and `work_out` splits it over the loans as they stand.

The model missed it because of its own excuse: since 4844bff2 it let an acceptance commit before its lane's payback whenever the shares did not name that loan. So it failed only in the rare history where the second split did.

**Fix.** A job with an acceptance waits for the receipt of its lane's earlier payback on that line. This holds for a job that has a payback too, which the notes' version of the fix left out.

The row has a second half: if a payback fails for good, later ones keep shares that skip its loan. Only another copy can cause that, by taking the cash. So while another copy is at work, each payback waits for the receipt of the one before it on its line.

**What was not taken.** Letting a payback keep its split once a later booking has left would need that fact saved, and carried to a new job. It would also commit the two out of order, which no clerk expects.

**Cost.** A lane that alternates paybacks and acceptances on one line gets one transaction for each commit, as in 0.6. A lone wallet's stream of paybacks, or of acceptances, is as before. This has not been timed.

**What is left.** A copy counts as at work only once one of its requests has committed. Its very first transaction can still fail a payback for good. That is the cause of ANSWER-58, and goes with it.

**Tests.** The model's excuse is gone, so an acceptance may never pass its lane's payback. `PaybackBeforeAnAcceptance.CommitsFirstAndNamesTheOldLoan` replaces the scene that demanded some passing. It and `Scene.APaybackWaitsForTheReceiptOfTheOneBeforeItBesideAnotherCopy` failed before the fix. The first history is now `Judge.SplitsNoFailedPaybackOverALaterAcceptance`, with no mark.
