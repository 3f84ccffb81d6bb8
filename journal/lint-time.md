# Making clang-tidy affordable

**Problem.** `scripts/lint` took 87 CPU-minutes for 422 sources, and a run of CI may have two cores
and 90 minutes for everything.

**Cause.** On `src/wallet/attempt.cpp`, parsing took 4.5 s of CPU. `--enable-check-profile` gave the
checks 18 s more, the profile's own cost included, and none of them had over 8%. Each check walks
every header and template instance, so dropping a few would have gained little.

| Option | Result |
| --- | --- |
| Each folder as one file | Tried with parsing only. Nine groups, the largest among them, did not compile: private names such as `kVersion` and `Options` repeat |
| Renaming those | Not built. It would make every later private name a matter for the whole folder |
| Up to eight neighbours as one file, halved whenever anything is found | 50 and 43 CPU-minutes in two runs on a crowded machine. Chosen |
| Only the files that changed | Not built. CI starts from a fresh clone |

A clash of names costs time and never fails the run. The price is that an unused `using` goes
unreported if a later file of its group uses that name.

The private names were renamed after all, to [compile a folder as one unit](less-code.md).
