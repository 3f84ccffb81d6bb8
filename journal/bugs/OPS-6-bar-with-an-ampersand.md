# OPS-6: barring a name with `&` barred nobody, and a name without quotes stopped the relay (also OPS-11)

**Found by** the runbook trial.

**How it showed.** `sed` put the old line in place of the `&`. With `BARRED=mill` the file was no longer TOML, and the block restarted each relay in turn all the same.

**Cause.** The names passed through a shell variable and a `sed` replacement, and nothing checked the result.

**Fix.** The names come from a file, one on each line. The block writes a new configuration, checks it, and only then puts it in place and restarts.

**Tried.** The first version took names exactly as issued. The test showed that the log escapes quotes and backslashes, so a name that was copied from it would have barred nobody. The file now has them as the log does.

**Tests.** `runbook_test.py` bars `Mill & "Loom" a/s, \1`, and checks that a bad list leaves the relay serving with its old one.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if the block puts the names into a `sed` command, as the old one did.
