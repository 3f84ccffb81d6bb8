# LAG-26: a cut from a bank's copy of 0.5 can pass for a watermark

**Open. Found by** a test of [the watermarks](../floods-and-watermarks.md), and recorded by the tester of that fix.

**How it shows.** A bank runs one copy of its wallet on 0.6 and another on 0.5. The light wallet believes that bank's watermarks, since it has seen five in a row. If the old copy's cut then bears a low code by chance, a draw can commit on the room that it cuts, until its row is read.
By arithmetic, that is about one in 300 cuts of a whole line of 1,000,000.00. It was not seen on real processes, where only 16 of 518 such cuts were still unread at the draw.

**Why the watermarks stay.** On 0.5 a light wallet missed every unread cut, and without watermarks [any lender can silence its borrower](LAG-17-a-flood-silences-a-light-wallet.md). This needs a bank that ignores a step of the upgrade, a backlog of mail, and bad luck. The bank's own wallet still returns a payment that is beyond the line.

**Why it is open.** A copy of 0.5 picks any of the 65,536 counters, so it can make every hint that a newer copy can. No rule that reads only hints tells them apart.

| Option | Why not |
| --- | --- |
| Stop believing a bank once one of its rows has no watermark | It misses the old copy's first cut just as often. A false hit has no watermark either, and would delay draws |
| Fewer codes, or more bits | That only lowers the chance, and 16 bits are all there are |
| A format that copies of 0.5 cannot write | This would end it, but needs a switch of the ledger's format |

**Test.** `LightFlood.OfWatermarksHidesNoCutThatBearsOneByChance` is expected to fail.
