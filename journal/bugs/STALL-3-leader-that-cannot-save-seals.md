# STALL-3: a leader that could not save seals kept the lead

**Found by** the trial of the validators' core, which filled the leader's disk after a peak had left it spare segments of log.

**How it showed.** About 21,500 more transactions committed, and then none. `pledger status` said that the cluster could commit.

**Cause.** The log went on in its spare segments, so no write failed. Seals piled up in memory until the leader refused every proposal, and nothing made it stand down.

**Fix.** The host tells the core since when replay has made no progress, or has had no room for more. After three seconds the node is [stuck](../stuck-nodes.md):
it resigns, names the problem in its status, and fails `/readyz`.

**Cost.** Commits stop for those three seconds and one election.

**Tests.** `StuckDisk.ALeaderThatCannotSaveItsSealsMakesWay` and `ALeaderWhoseReplayHangsMakesWay` on whole validators, and the first two `StuckHost` tests on the core, failed before. The trial's script passes.
