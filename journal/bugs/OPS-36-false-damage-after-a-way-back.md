# OPS-36: a sound store is called damaged after a forbidden return to 0.3

**Found by** the trial of the operator's tools.

**How it showed.** Release 0.3 is killed. The first start of 0.4 is killed in its checkpoint. Release 0.3 is run again on that store, and stopped. Then 0.4 refuses the store as half copied. With no run of 0.3 in between, none of 118 such kills showed it.

**Cause.** The mark says that a checkpoint has begun. Release 0.3 finishes that checkpoint and removes the log, but knows of no mark. If the log lacked the first page, nothing shows that the mark is outdated.

**Why it breaks no promise.** The changelog says that no part can go back to an earlier release once 0.4 has opened its data. Nothing is lost and nobody gets a wrong answer: the wallet refuses to start, and a backup or the seed restores it. Whoever is sure that 0.3 stopped cleanly may remove `wallet.db-mark`.

**Why it is left.** The files then show just what they would if the log had been lost in the middle of that checkpoint: the same mark, the same first page and no log. That store is a mix of old and new pages, and must be refused.
To make no mark for such a log, or to ignore it, would accept that store, and so trade a refusal after a forbidden step for wrong data after a fault that the store promises to notice. No change was built.
