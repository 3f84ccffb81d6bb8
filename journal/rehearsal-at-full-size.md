# A rehearsal of the hour's run, at full size

## The question for many machines

Since [the run of release 0.6](where-the-time-goes.md), commits take two crossings, bodies go by couriers, the lead places itself, and the ledger has format 4. All of that has run on real processes with 15 validators at most, and with 60 only in the simulator.
One machine cannot hold 60 validators with 30,200 wallets and 50 million notes. With 15 it is nearly out of cores, and a tenth of the parties send all the traffic, so its tail may have other causes than the target's.

**Does this release work at full size at all, and what is its bottleneck there?** The answer decides what is still changed before the hour's run, which can be afforded only once.
The smallest cluster that answers it is the target's own, since the number of validators in a region decides couriers and co-signers. The run is the case `world`, of six minutes.
