# ANSWER-56: a colleague takes what a passed payback needed

**Open, and not traced.** The judge's model found it once in 12,000 histories: `judge_sim 23009814 --races --shrink`.

A bank's file has a cut, an acceptance, a payback and a resumption. The resumption passes the two in the middle and commits. A second file's payback then takes all that the acceptance paid out, and the first payback is refused. That refusal is true, but no order explains it beside the resumption, which had ended before the second file came.
We infer that the payback was not bound, since it had no outcome until the cut was sealed.

The same sweep found a needless `overtaken`, in `judge_sim 23000003 --shrink`. A repayment that awaited approval, and that a file had repeated, was withdrawn though nobody outside had acted.
