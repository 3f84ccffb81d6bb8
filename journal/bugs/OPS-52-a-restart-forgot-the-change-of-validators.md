# OPS-52: a restarted wallet forgot a change of validators, and believed founders on old disks

**Found by** the trial of the operator's tools. It undid part of the fix of [NODE-12](NODE-12-a-relay-keeps-the-founders-fork.md), and needs the images that [CORE-14](CORE-14-joiners-that-redial-slowly.md) forbids.

**How it showed.** Three founders grew to seven while a wallet without relays read the feed. The founders were put back while the joiners were away, and the wallet was restarted.
It said that it was ready, and answered `committed` to a draw that the true ledger never had.

**Cause.** The updates of the set were only in memory. A start knew those at its waypoint, which may be fifty seals old, so its calls did not tell the founders of the change.

**Fix.** The follower saves each update in the wallet's store, whether it came in a seal or by asking, and no later than that seal. A start checks them against the charter again, and adopts them before its first call or read.
A group's next leader has them too, since they are in the store.

**Not chosen.** A waypoint at each update would miss those that the wallet has only asked for.

**What is left.** A wallet whose store is empty, or from before the change, knows no more than the founders do. That is CORE-14.
A later trial of the operator's tools showed two more forms of it. A wallet with relays sends no count, so a relay that was down during the change still takes it to the founders. And a wallet that saw the change under 0.3 has saved no update.
The first could be closed if a relay passed on the greater of the two counts. That was not built: a relay would have to tell a member's false count from a validator that is behind, or one member could turn it away from them all.

**Cost.** One row and one sync for each update. The table is new in this release, whose stores 0.3 already refuses.

**Test.** `SavedUpdates.ARestartedWalletNamesThemFromItsFirstCallAndRead` fails without it, and the trial's script passes.
