# GUARD-14: an image from before an unmarked change brings a clerk back

**What is left is [a stated limit](../declared-succession.md#the-limit-that-stays).** The expected failure named below has become a test of what is promised.

**Found by** the trial of the known limits. It has no cure, and now has an alert.

**How it showed.** A clerk was removed while the relay was down, and the answer was 202. The machine was put back from an earlier image, said `ready`, and let that clerk draw.

**Why it has no cure.** In both of these histories the ledger is out of reach, and an image is taken of the running machine:

1. A clerk is removed. The machine fails, and the image is put back.
2. Nobody is removed. The machine loses power at the moment of the image.

The wallet starts at the same time in both, with the same disk and the same ledger, and the same clerk calls first. So it lets her in in both, or in neither.

| Choice | Why not |
| --- | --- |
| Let her in in neither, until an administrator confirms | Every crash becomes a restore. That breaks the promises that a request needs no further call and that a file is answered across a restart, since a restored wallet holds its files and ends every token |
| Rule out the first history, by refusing the removal until it has a mark | It breaks the promise that a removal is in force at once. She would stay in during every outage, and not only after an image |
| Remove her at once, and answer later or with an error | Neither history changes. The answer is true already: 202 with `recorded: false`, and the command exits 3 |
| Send a mark at each start, at each clean stop, or on a timer | It would catch more images and spare a clean restart. But no mark commits in either of these histories |

**What was done.** Prometheus is outside that disk. `PledgerAccessUnrecorded` fires when a change has had no mark for two minutes, and its remedy says to declare any restore with `reset-admin --restored`.

**Tests.** The cases "an unmarked change" and "a mark under way" of `tests/monitoring/rules_test.py`. `PutBack.AnImageFromBeforeAChangeThatHasNoMarkIsNoticed` is expected to fail, and so is the trial's script.
