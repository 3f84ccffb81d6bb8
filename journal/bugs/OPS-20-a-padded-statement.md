# OPS-20: a padded statement stalled its check

**Found by** the trial of the operator's tools.

**How it showed.** `check-statement` had not ended after 20 s on a file of 1.8 MB, and took 789 MiB for one of 33 MB.

**Cause.** A statement may have any number of entries, so the limit on values was lifted for the whole file. With a callback, the JSON library also searches an object's parent at each object's end.

**Fix.** The first pass now knows which list is long. All that is outside it, with any one entry, may have 200 values, and a true statement has under 50.

**Test.** `FullStatement.PaddingBesideTheEntriesOrInOneIsRefused` failed before, and the trial's script passes.
