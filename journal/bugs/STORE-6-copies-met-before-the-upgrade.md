# STORE-6: a copy that a wallet ran beside under 0.3 counts as never met

**Found by** the trial of wallets' stores, which tried to break the fix of [GUARD-4](GUARD-4-images-that-passed-unnoticed.md).

**How it showed.** Two copies of a wallet were upgraded. One was stopped, the other changed a clerk, and the first then started as `restored`, with every token ended.

**Cause.** Release 0.3 did not save which other stores a wallet had met, so after the upgrade every one is new.

**Why it stays.** It is the cost of that fix, and errs on the safe side. From its store alone, such a wallet cannot tell its old companion from its own successor, and trusting the first stranger would bring GUARD-4 back for every image from before the upgrade.
It happens at most once for each copy. The changelog's upgrade step avoids it: make a change of clerks or policy at each copy while the others run.
