# OPS-14: a period of exactly the opening interval was too soon, at random

**Found by** the trial of the operator's tools.

**How it showed.** With ends named exactly one interval apart, 8 of 24 periods were `too_soon`, and their totals could never be opened. With the default of 28 days, February is such a period.

**Cause.** Wallets compare the dates of the seals that end periods, and such a seal was dated 250 to 420 ms after the named time, or at the end of an outage.

**Fix.** The leader gives that empty seal the named time itself. The date is true of its contents, since nothing is ordered from that time until it closes.

**Not chosen.** Comparing the named times in the wallets would make releases disagree on which periods open, and a time that is named in the past would shorten the interval.

**Test.** The three tests of `PeriodsEnd` now demand the very time, and all failed before. The trial's script of eight periods on real programs passes.
