# Bodies are checked by tags, and decoded by hints

## The problem

Whatever a validator does for another's body is done 59 times over. On 60 machines at 19,400 tx/s,
helper threads took 0.47 of each validator's four cores: 0.19 decoding two curve points a transaction,
and 0.17 checking two signatures a body. At 2,000 tx/s, with 1.09 records a body, they still took 0.4.
And 60 processes on one machine could not carry 2,000 tx/s.

## Who vouches for a body

| Option | State |
| --- | --- |
| Everyone checks both signatures | What we had, until `0cc3a46` |
| Checking signatures in batches | Reasoned only. It saves about half, and libsodium has no such call |
| Tags alone, as in PBFT, with all 60 in the body | Reasoned only. A signer's tags are 960 bytes, on a body of 1,500. And a signer could give a good tag to the leader and bad ones to the rest, which would order a body that nobody else can take |
| **Each receiver gets its own tag from each co-signer, the sender's word stands for the origin's, and the signatures stay in the body** | Chosen |

A tag is a keyed hash of the batch and the whole attestation. Its key comes from the two validators'
envelope keys, so the genesis needed nothing new. Tags are outside the body's id and are not logged. A
body that is read back from the log was checked before it was written, as it always was.

An honest validator sends only bodies that it has verified as their origin, or has accepted. So if the
sender is honest the body is good. If it is not, it counts as one lying operator, and the receiver
still needs a tag or signature from each co-signer, which must be of other operators. If the sender is
of a co-signer's operator, its word would count twice, and all signatures are checked instead.

| One lying operator, as | Can | Cannot |
| --- | --- | --- |
| The origin | Spoil tags or hints, which costs receivers what every body used to. Spoil its own signature, so that the co-signer's operator has to fetch the body from the leader | Make a co-signer's tag or signature. Change the batch, the co-signer's list of bad proofs or its signature, since the tag covers them |
| A co-signer | Give wrong tags to some or all, who then check its signature | Give good tags with a bad signature: the origin checks that signature, and tags that a co-signer's own operator brings are ignored |
| The leader, or any holder | Send a co-signed batch again under a false origin, leaving out more records. Ordering records twice is harmless | Admit a record that no other operator has verified |

So a bad proof needs as many operators as before. Two things are weaker. The origin named in a body is
no longer proved to third parties; only the routing of receipts uses it. And whoever steals a
validator's envelope key can forge tags to that validator, so that key now matters as the signing key
does. The two lie in one folder.

**We got liveness wrong at first.** A validator of the co-signer's operator checks the origin's
signature, so that whatever it holds it can pass on. We reasoned that if the origin spoilt that
signature, such a validator would lag for a few seconds and catch up by seals. A second reading showed
that an origin can do this to one operator after another until a majority is stuck, and then no seal
is ever made. Since `7e4425a` the leader's copy is taken without that check, and a test plays the attack.

One gap remains, by reasoning. If a validator takes such a body from the leader, becomes leader itself,
and no other holder is alive, nobody accepts the body from it, and commits wait for a holder or another
leader. That needs a lying origin and a crash together. The order has never been proof against liars,
who can also stop it with elections.

## Decoding points

| Option | State |
| --- | --- |
| Signers add up the batch's ciphertexts, and others decode one sum | [Built later](batch-sums.md), after first being turned down: it saves nothing at one record a body. A refused transaction, or a query that reads the sum within a batch, needs the single points again. And two liars could then spoil a total with no bad proof |
| Signers attest to decoded coordinates | Reasoned only. It needs the same trust, and twice the bytes of a hint or more |
| **The origin sends each point's inverse square root, and receivers check it** | Chosen |

The root is nearly all of the work, and checking it takes two multiplications. A wrong hint falls back
on libdecaf, so no result depends on it and the ledger's replay is untouched. Hints add 65 bytes to a
transaction's 1,300 or so, which the network must carry.

Neither libdecaf nor libsodium exports field arithmetic, so we wrote it (`crypto/field`). It replaced
Boost's long numbers in `fingerprints` too. We had assumed that libdecaf's coordinates were those of
RFC 9496 times a constant. Forty decoded points showed that it works on an isogenous curve, and gave
the map. Tests compare the two decoders on 8,000 encodings, valid and not, and the first use in each
process checks the map on the generator.

## Measured

`bodies_bench`, medians of three on a shared machine at a load of 78. A copy from the co-signer is
checked as every body was before.

| Records | Two signatures, no hints | A tag and hints |
| --- | --- | --- |
| 1 | 105 µs | 7.2 µs |
| 30 | 455 µs | 141 µs |

The co-signer spends 8 µs on 60 tags, and the origin 18 µs on a transaction's hints. A body of up to
16 KiB is now unpacked on the thread that votes, which saves two wakings. None of this has been
measured on 60 machines.

## What is left is waking up

After that the voting thread's profile was flat. The largest entries were switching tasks and waking
others, and functions of one line had as many samples as real work, which points to cold caches. These
were tried as changes of a few lines, one run each on the shared machine at a load of 43 to 74.

| Tried | Result | Kept |
| --- | --- | --- |
| The voting thread sleeps between spells of work; 44 validators, 400 tx/s | 98 ms of CPU a second without, 78 with 4 ms, 66 with 10 ms. Commit p50 was 46, 59 and 83 ms | 8 ms, only for 16 or more validators on fewer cores |
| jemalloc | With 12 validators it halved the allocator's samples, from 4.6% to 2.4%. With 28, the voting thread took 118 ms a second against 120 | No |
| mimalloc | 3.2% of the samples, and three times the time in page faults | No |
| Turning `TCP_QUICKACK` off before each read, since over a quarter of all packets are bare acknowledgements | 36.7 for each 100 with data, against 37.4 | No |
| CUBIC in place of BBR, whose pacing we suspected of the tail. Bare TCP through a user-space tunnel of 1.5 ms each way; messages of 1.5 and 30 KB, packets of 1,500 and 60,000 bytes | p50 and p99 within 0.4 ms in all four. Each had the worse p99.9 in one | No |

Not built: sharing one encoding among a body's 59 copies, which differ in their tags, and removing
copies on the way to the log. By arithmetic each is under a hundredth of a core at 20,000 tx/s. The log
keeps five spare segments instead of two, also by arithmetic: at 28,000 tx/s it drops four at once.

## Sixty processes on one machine

`2f9b57c` and `c4b23ca` alternately, by `bench/one-machine sixty-unshared` (20 s, fresh seeds), on a
32-CPU virtual machine that ran nothing else. Every answer was right. Much else changed between the
two, in batching, replay and the wallets, so this does not isolate the tags.

| | `2f9b57c` | `c4b23ca` |
| --- | --- | --- |
| Ledger tx/s | 1,781, 1,794, 1,842 | 1,992, 1,981, 1,989 |
| Submission to commit, p99 | 6.9, 9.4, 4.7 s | 337, 328, 324 ms |
| Entry to answer, p99 | 12.9, 13.6, 8.3 s | 1.45, 1.41, 1.41 s |
| Cores for `helper` and `vote` | 6.9, 7.3, 7.2 | 3.9, 4.0, 4.0 |
| Idle | 17 to 19% | 27 to 30% |

No queue builds now. The rate reads just under 2,000 because the commits of the last 0.2 s fall outside
the span. Offered 2,200 (`sixty-faster`, at `7e4425a`), it carried 2,152 with a commit p99 of 392 ms in
a quiet run. In two runs in which the host held back the CPUs, for 137 and 231 CPU-seconds, it carried
1,952 and 1,631, and a queue built.

We had hoped that cheaper bodies would allow smaller batches there. In single runs of 12 s, before the
voting thread rested, a gap of 234 ms gave 1,953 tx/s, 117 ms gave 954 to 1,367 and 58 ms gave 536.
The host held back the CPUs in all but the first, and also in a second run at 234 ms, with jemalloc,
which gave 1,568. So that is thin evidence, but the voting threads' CPU rose as the gap fell, and we kept 234.

## The hints were removed

They were a second decoder of consensus data, and wrote libdecaf's private limbs: a release with
another layout would have stopped every validator. They saved about 10 µs a transaction, which is 0.02
core at peak and 0.2 at 20,000 a second. Unpacking a body of 30 records in format 2, which are also
twice as large, now takes 431 µs. Tags stay.

Of what else a library decides for consensus, only the edge cases of Ed25519 were not pinned by a test,
and now are. An origin still encodes its body once for each peer, because the tags differ. Sending
all tags to everyone would add 960 bytes to each copy to save copying it, so that was left.
