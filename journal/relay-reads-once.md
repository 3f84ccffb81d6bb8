# A relay that reads each seal once

## The problem

Release 0.2's relay was HAProxy with a generated configuration and no cache. Each wallet's poll held a connection to a
validator, and every byte passed TLS twice. With 3,040 separate readers the clerks' p99 was 21.6, 22.0 and 24.7 s. The relay took its own
lateness for the validators' and marked hundreds of them down in a minute, and calls shared connections with the feed, so they went down with it.

The baseline is `be87c90`, the first commit whose benchmark gives [each wallet its own feed](own-feeds.md). On 12 relays of 2 cores it
delivered 820 of the 8,400 Mbit/s that were wanted, one relay logged 2,707 validators as down, and 30 s of traffic had not been answered after two minutes.

## The options

| Design | Cores for 3,040 readers on loopback | Verdict |
| --- | --- | --- |
| HAProxy as in 0.2 | 6.6, and it collapsed in two runs of three | The validators also send 10 Gbit/s |
| HAProxy in front of a process that reads each seal once (`fdd013b`) | 6.6, 6.5, 6.0 | It spares the validators, but every byte still crosses two sockets. Members' limits stay in generated configuration, which the simulator cannot run |
| One process on `src/net` (`d2fb7af`) | 3.1, 3.2, 3.2 as first written, and 1.8, 2.1, 2.0 [after tuning](relay-cpu.md) | Chosen |

Those runs shared a busy machine. [On separate machines](own-feeds-on-sixty-machines.md) twelve relays used 4 to 5 cores in all, and the busiest
took in about 50 Mbit/s, calls included.

## How it decides what to publish

A wallet trusts one validator's signature and cross-checks it later. A relay that did the same would hand one validator's false seal to
all of its wallets at once, so it wants two.

- **Headers first, then files.** Polling three validators for whole files would have tripled the bytes that leave them. The relay polls
  for signed headers, and takes each file from one validator once two headers agree. That costs one more round trip to a near validator.
- **Three seals are under way at once.** With one at a time, a relay whose round trips add up to more than the 250 ms between seals could never catch up.
- **Old ranges get a second signature too.** A restore is when a false seal would do most harm. Equal requests that arrive together share one fetch.
- **The genesis is kept**, since every wallet with an empty store asks for it.

The signed header of a seal that does not exist yet is a new request. So validators must be upgraded before relays.

## Who is lost

HAProxy's checks had a fixed timeout, so a busy relay blamed everyone. The relay now sends every validator a small probe on the connection for
calls. Silence counts only if a probe that was sent *later*, to another validator, has been answered, which a relay's own lateness cannot cause.
Two seconds of silence also count, for the case where all are lost. A reply of the feed marks nobody.

## Keeping calls apart

A wallet names an urgent protocol in the TLS handshake of its connection for calls, and the server moves that connection to the thread for calls.
A second port would have been simpler, but it would have changed `relay.toml` and every firewall. A wallet of 0.2 names no such protocol, and
works with both on one connection.

Separate connections and threads do not separate the link. The relay shares the validators' [pacer](pacing-the-feed.md), which keeps the feed under the link's rate, sends
the newest seals first, and answers 429 to what would wait too long. We expected that to be enough. It was not: on virtual machines a call's
reply still waited 8 to 116 ms behind seals, and no setting of the rate helped. What worked was relays that carry only calls, beside relays that
carry only the feed. [The runs](own-feeds-on-sixty-machines.md#calls-and-the-feed-on-one-link) have the figures.

## What is left

One thread carries all of a relay's calls. At 0.7 of a core it was too slow for the peak's 3,500 calls a second, which two relays
carried well. So the peak needs three relays for calls, in order to survive the loss of one.
