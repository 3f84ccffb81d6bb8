# COPY-8: an upgraded store gives other outcomes than one from the seed

**Fixed. Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** A party's first copy was upgraded and had a draw-and-pay refused, while its second still ran 0.4. Once both were upgraded, the first said `refused` with `no_room`, and the second `rejected` with `withdrawn`. And a store from 0.2 showed no `undone` for a release that the bank had returned, so the command exited 0. No money moved wrongly in either case.

**Cause.** The ledger has a refused pair's payment as withdrawn. Release 0.5 gives it the draw's outcome as it reads, and 0.4 stored it as written. `add_reason_of_draw` mended that only in entries of history. The first guess, that `declined_by` was to blame, was wrong. In the second case, `releases_not_kept.1` is written only as a release is read, and no upgrade fills it.

**Fix.** A withdrawn payment shows its draw's outcome whenever the two have one receipt. What a bank did not keep of a release follows from the release's posting where the table has no row. Filling the table during the upgrade would have missed the stores that 0.5 has upgraded.

**Cost.** One more read for the view of a release.

**Tests.** `RetriedPair.ARefusalThatRelease04ReadAsAWithdrawalIsShownAsARefusal` and `Loans.AStoreOfRelease02ShowsAReleaseThatTheBankDidNotKeep`.

**The tester of the fix.** The fix was read, and no upgrade was run. The test only lost its mark.
