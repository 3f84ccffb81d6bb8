# ANSWER-56: a colleague takes what a passed payback needed

**Fixed.** The judge's model found it once in 12,000 histories: `judge_sim 23009814 --races --shrink`.

A bank's file has a cut, an acceptance, a payback and a resumption. The resumption passes the two in the middle and commits. A second file's payback then takes all that the acceptance paid out, and the first payback is refused. That refusal is true, but no order explains it beside the resumption, which had ended before the second file came.

**Cause.** The acceptance had no outcome until the cut was sealed, so it and the payback were parked. A parked request holds up only its own lane, and holds nothing against colleagues.

**Fix.** When a transaction passes parked requests of its lane, they get their turns too (`Judge::admit_those_passed`). Whatever is entered later then comes behind them. That stops at the first one that waits for a person, for its draw or for another clerk's stop, since such a wait may be long.

Binding them instead would have withdrawn a request that simply lacked its balance. Forbidding the passing would have cost a bank's file a seal for each cut.

**Tests.** `Judge.BindsAPaybackThatWasPassedBehindACut`, which lost its mark. The same cause made the needless withdrawal of [ANSWER-54's sweep](ANSWER-54-a-passed-refusal-rested-on-overtaken-rows.md), which is now `Judge.KeepsAPassedPaymentsLineFromLaterFiles`.

The same sweep found another needless withdrawal, which is [ANSWER-59](ANSWER-59-needless-withdrawals.md).
