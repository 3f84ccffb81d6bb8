# TEST-9: the simulator's last probe used a root that had left the window

**Found by** a fresh seed of the simulator, `--validators 7 --seeds 7310248` at 596f154a.

**How it showed.** The seed broke `majority_serves`, though its trace has a commit every second. The last answer was `stale_root`.

**Cause.** The fault was the test's. The probe proved against the last seal of the ledger that had just been checked. Reading that took over eight seconds, in which 34 more seals were made, and the probe's own calls took the root past the window of 64.

**Fix.** The probe takes the newest root as it begins. What it demands is unchanged, and that seed passes.
