# LAG-28: a far light wallet never got past empty seals

**Fixed.** Its test is `LightWallet.GetsPastSuchEmptySealsFromADistance`, which fails without the fix.

In [the first start across regions at full size](../where-the-time-goes.md#the-start-that-failed), 19 of 20 drivers of exporters were not ready after three minutes. Their light wallets logged "reads the full feed" and "reads the light feed" in turn, up to 10,000 times on one machine.

Validators serve no summaries of seals from before their start. A light wallet that is stuck there reads scan files until it reaches the position from which they do serve. If the seals between are empty and no transaction has come since, it is at that position already. So it turned back at its next review, a second later.
Near a relay it read all those seals within that second, which hid the bug. At a distance no reply came in time, and each turn threw the request away.

| Option | Result in the test |
| --- | --- |
| Read scan files until the wallet is past the seal at which it was stuck | It moved four seals in each round of about six seconds, and did not pass 100 seals in two minutes |
| **Read them until the position has moved, or the wallet has reached the newest seal that it knew** | Chosen. It passes |

The fix has not been run on many machines.
