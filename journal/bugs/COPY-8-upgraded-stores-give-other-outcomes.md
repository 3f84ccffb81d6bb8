# COPY-8: an upgraded store gives other outcomes than one from the seed

**Open. Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** A party's first copy was upgraded and had a draw-and-pay refused, while its second still ran 0.4. Once both were upgraded, the first said `refused` with `no_room`, and the second `rejected` with `withdrawn`. And a store from 0.2 showed no `undone` for a release that the bank had returned, so the command exited 0. No money moved wrongly in either case.

**Cause.** The first was not fully traced. Release 0.4 stores the payment as withdrawn, and `add_reason_of_draw` returns early, probably because of `declined_by`. In the second, `releases_not_kept.1` is written only as a release is read, and no upgrade fills it.

**Fix to try.** Give the draw's outcome whenever both halves have one receipt. Fill that table in the pass that works out the loans.

**Test.** `Loans.AStoreOfRelease02ShowsAReleaseThatTheBankDidNotKeep`, which is expected to fail. The first case has no test, since it needs release 0.4 running.
