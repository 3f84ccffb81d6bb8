# GUARD-14: an image from before an unmarked change brings a clerk back

**Found by** the tester of the known limits. It has no cure, and now has an alert.

**How it showed.** A clerk was removed while the relay was down, and the answer was 202. The machine was put back from an earlier image, said `ready`, and let that clerk draw.

**Why it has no cure.** The change reached only that machine's disk. After the image is put back, the disk and the ledger are, bit for bit, what they would be if the clerk had never been removed and the machine had only lost power.
A wallet that noticed the one would have to count every restart as a restore, and end every clerk's credentials each time. Refusing the removal during an outage would make the answer true, but would leave
the clerk in, which is worse. The answer is 202 with `recorded: false`, and the command exits 3.

**What was done.** Prometheus is outside that disk. `PledgerAccessUnrecorded` fires when a change has had no mark for two minutes, and its remedy says to declare any restore with `reset-admin --restored`.

**Tests.** The cases "an unmarked change" and "a mark under way" of `tests/monitoring/rules_test.py`. `PutBack.AnImageFromBeforeAChangeThatHasNoMarkIsNoticed` is expected to fail, and so is `known/image_before_an_unmarked_change`.
