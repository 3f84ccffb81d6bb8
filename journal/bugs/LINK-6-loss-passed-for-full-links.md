# LINK-6: packet loss passed for full links

**Found by** the tester of the operators' fixes. It came with the fix of [LINK-1](LINK-1-a-peak-beyond-the-links.md), and no release has it.

**How it showed.** Three validators were in three regions, on links of unlimited width, with 100 requests a second. Once the links lost 3% of their packets, commits sank steadily to a seventh, and the slowest 1% waited over 10 s. No answer was wrong.

**Cause.** Two late pings of four counted as a queue. Resent packets give those, and make records late too, so loss alone gave both signs of full links. The window shrank to its least, which cures no loss, and so it stayed there.

**Fix.** The window still begins on those signs. But it shrinks further only while the least of the last eight round trips is 20 ms too long, or the pings wait 600 ms, which is more than a resending takes. Otherwise it grows until it is hardly used.

The figures are transactions a second, and the wait of the slowest 1%, on real processes on a busy machine. The tester measured 0.7, and the loss before the fix.

| Case | 0.7 | Before | After |
| --- | --- | --- | --- |
| 3% loss, at the end | 47 to 81, 3.6 to 4.2 s | 12 to 14, 11 to 14 s | 77 and 77, 2.2 and 5.3 s (two runs) |
| 1% loss, at the end | 89, 1.1 s | 39 and 53, 6.3 s | 93, 1.3 s |
| LINK-1's peak | 0 | 85 to 87, under 0.9 s | 85 to 91, under 0.6 s |
| The same, with a router's queue of 40 ms | Not run | 45 to 53, 6 to 9 s | 61 to 67, 2.5 to 3.4 s |

**How we chose the sign.** We logged every round trip in one run of each case. This is the share of the time that each sign showed, in spans of five seconds, once the loss or the peak was under way.

| Sign | 3% loss | Full links, queue of 300 ms |
| --- | --- | --- |
| Two of four pings wait 40 ms | 34 to 100% | 94 to 100% |
| All of four wait 40 ms | 0 to 6% | 8 to 21% |
| All of six wait 20 ms | 0 to 5% | 36 to 64% |
| All of eight wait 20 ms | 0% | 30 to 52% |

**What failed.**

- No window at all until the queue stands. Both scripts passed, but on virtual time a threefold peak stopped all commits, since the sign came too late.
- The standing queue alone as the sign for shrinking. The first backlog of that peak drained too slowly. Any limit from 300 ms to 1 s for a wait that counts by itself mended that.
- Believing the old sign for the window's first two or three seconds. That mended it too, but loss then still had records refused 8 s later.

**Cost, and what is left.** When loss begins, the window is cut once: commits were about 60 a second in the first 8 s. While loss lasts, validators and relays still take their links for full in other respects, so they wait longer before they ask twice, and wallets keep to their region. Loss so heavy that all eight pings wait still shrinks the window. We did not try more than 3%, or loss at the peak load.

**Test.** `FullLinks.LostPacketsOnWideOnesHoldNothingBack`. Without the fix, 35 of its 800 records are refused.

**Not traced.** Before this fix, on a machine with four times its usual load, `faults_across_regions` took 208 s to settle and broke `requests_end_soon`. Pings that are late for want of a core may pass for full links too.
