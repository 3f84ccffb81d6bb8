# TEST-7: the simulator's old disks from before a change never struck

**Found by** the second reading of the tests, since thousands of seeds missed the planted bug `lead-from-before-a-change`.

**Cause.** The fault stopped the third founder at time 0. A new ledger starts only once every founder has answered, so nothing committed until the faults were over.

**Wrong guess.** We thought that later guards hid the planted bug. With all of them taken out, 600 seeds still found nothing, and the traces showed why.

**Fix.** The fault waits until the ledger has started.

**Test.** The planted bug now breaks 3 of the first 600 seeds on three validators, and none breaks without it.
