# TEST-3: tests of the planner, the lines and the pace had become weaker

**Found by** reading the code, from the tests' history.

| Test | What had happened | Now |
| --- | --- | --- |
| `Claims.AStreamOfSmallRepayments…` | Its limit went from 10 s to 20 after a seed took 12.9. One seed in 1,500 passed even 20 | [The planner is fixed](POOL-14-starvation.md), and the limit is 10 s again. The slowest of 1,500 seeds takes 6.2 s |
| `Runs.AFileAtItsLimit…` | Its limit fell, but its one note of debt became eight | The case with one note is back beside it, with its limit of 25 s |
| `LineOrder.TheLastOfSeveralStops…` | Its successor checked the final state, and not the order in history | It is back unchanged, beside the successor |
| `ThinTransactionsStartSlowly…` | It went with the class that it tested | `PacerTest` has it: few thin starts at first, all that the gap allows after some commits, and few again after a pause |

Only the first hid a fault. The other three passed when they were put back. The simulator's `minority_refuses` and `layers_test` were mended in [the second reading](TEST-3-second-reading.md).
