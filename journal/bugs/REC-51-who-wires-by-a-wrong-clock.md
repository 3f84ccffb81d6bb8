# REC-51: who wires went by a clock that can step back

**Found by** the trial of the record of requests.

**How it showed.** A clerk accepted a payment while the wallet's clock was two days ahead. The clock was put right, she was removed, and her namesake was told to wire it too.
And after a restore that was confirmed by such a clock, nobody was told to wire any new acceptance for two days.

**Cause.** [MONEY-3](MONEY-3-a-removed-clerks-name.md) and [MONEY-5](MONEY-5-late-rows-of-a-removed-clerks-file.md) compare the time of an acceptance with that of a removal or a restore.

**Fix.** The audit trail now dates each acceptance and each file, and saves the latest such time. A removal or a restore counts from after that, and an acceptance or a file is dated after the last one that concerns its clerk.
So the times keep the order of the events, whatever the clock does. The trail still shows the clock's own time.

**Not chosen.** A clock that never steps back for any request would give every draw a false `entered_at`, for years if the clock was once years ahead.
Numbering acceptances would change the saved form of every request, and the digest by which two copies tell their entries apart.

**Cost.** One more small row in the write of an acceptance or a file. In the cases above, `entered_at` of acceptances and files is ahead until the clock has caught up. What an earlier release dated is still judged by its clock.

**Tests.** The four of `WiringByAWrongClock` failed before, and the trial's two cases pass.
