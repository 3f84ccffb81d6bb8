# ANSWER-54: a passed refusal rested on rows that were then overtaken

**Fixed.** The judge's model found it once in 64,500 histories: `judge_sim 20042926 --overtakes --shrink`.

**How it shows.** A file has seven draw-and-pays to one bank, of which the last does not fit that line, and then one to another bank. That one passes them all and commits. A cut then overtakes two of the six, and the seventh is refused.
Each answer is true by itself, and no money is wrong. But without the two that were withdrawn, the seventh would have fitted ahead of the row that passed it, so no order explains its refusal.

**Cause.** Only a request that is to succeed is [bound](../log-of-outcomes.md) when it is passed. This one's lack rested on bound requests, and fell with them.

**Fix.** When a request is overtaken, the later ones of its lane that have been passed too are bound. So they commit or are overtaken, even if their lack had another cause. The test is `Judge.OvertakesARefusalWithTheRowsThatItRestedOn`.

**A milder find** of the same sweep, which is not fixed, is `judge_sim 20048273 --shrink`. A payment that a later row had passed ended as `overtaken` after other files of the same wallet took its line, though nobody outside had acted. That answer is true, and trying again gives the right one.
