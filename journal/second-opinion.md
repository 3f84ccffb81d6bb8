# No answer on one validator's word

## The problem

Validators compared seal hashes with one peer every 250 ms, and a wallet takes a receipt as final. So
a validator whose ledger had gone wrong could answer for a few hundred milliseconds. In a staged test
one with a verifier that passed everything called a forged transaction committed, confirmed a position
that the others did not have, and served a seal of its own, which a wallet would have built on.

Damage on a disk cannot cause this, since every read has a checksum. What can is faulty memory, a
different build, a faulty verifier under `all`, or a false `max-old-disks`. None of these has been
seen outside a test.

## Options

Only the last was built. The costs of the others are reasoned.

| Option | Cost | What stays wrong |
| --- | --- | --- |
| Compare seals more often | Messages | Everything until the next seal |
| Put a hash of the leader's state in each broadcast | None | The first wrong answer, which leaves before that hash can come |
| The wallet waits for the seal, or asks two validators | Up to 250 ms; or every record checked and ordered twice | With the seal, a wrong feed |
| The co-signer sends its results to the origin | It hears of a commit only with the next paced broadcast, and then needs a hop | Two that are wrong alike |
| **The leader sends its results to the origin** | One small message for each origin in an entry, and the leader's replay runs beside the origin's | Two that are wrong alike |

The hash covers the last seal and every body and receipt since. So it is the same on a validator that
restarted or fetched seals, and agreement on one entry vouches for all before it.

A slow or wrong leader must not hold everyone up, so after 10 ms others are asked. The leader's own
clients always need a follower's hash. That is a round trip, but they are spared the two hops between
an origin and the leader.

## What was measured

The simulator took 5% more steps a seed (30,600 before and 32,200 after, on 5,000 and 3,000 seeds).
The cost in latency on real machines was not measured apart from other changes.

## What is left

A validator that is catching up takes a peer's seal as that peer's opinion, so it can copy a wrong one
and then vouch for its source until the next comparison with a sound peer. Serving only witnessed seals
would close that. It was left, since after a restart of all the only validator that can make a seal
may have no witness until another has fetched it.
