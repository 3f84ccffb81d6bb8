# Carrying calls through the relay

**Decision:** calls travel on HTTP/2, one connection from a wallet to each relay and a few from a
relay to each validator. The feed stays on HTTP/1.1 behind the relay.

## The problem

The first version used HTTP/1.1 with a pool of connections, which is one connection for each
unanswered call. We had reasoned that pools would warm up and stay warm. They do until something
stalls. Then every waiting call dials, each handshake takes milliseconds of the relay's CPU, the
stall grows, and timeouts close the connections that had been made.

We saw it three ways: a load driver against validators timed out on 95% of its calls for good;
`relay_bench` at 2,000 calls/s failed 7,859 of 10,330; and on 60 machines 20,000 tx/s offered gave
about 1,000, with both relays fully busy in handshakes and the validators half idle.

## What we tried

`relay_bench`: one HAProxy 2.6 of four threads, 3,040 members, 60 stand-in validators that answer
after 20 ms. Single runs of 5 to 8 s, on a 32-core machine that was shared and at a load of 50 to
120, so the waits say little. The share that fails says more.

| Step | Commit | 2,000 calls/s | 20,000 calls/s |
| --- | --- | --- | --- |
| HTTP/1.1, dial for each waiting request | 7d5b6c3 | 76% failed | no result |
| Take whichever connection is free first, dial four at once, keep a connection past a timeout | d3df2fc | none failed; 1.1 cores | 91% failed, with only 100 members |
| X25519, fewer health checks, a cap on connections to each validator | 64c7279 | not run | all failed; 14,000 open files at the relay |
| HTTP/2 | ca401b1 | none failed; 0.8 cores | 1.2%, 0% and 0% failed in three runs (the last on eight threads); 2.5 to 3.0 cores; 3,300 open files |

In those last three runs the relay still added 0.3 to 0.9 s at the median. We could not tell how much
of that was the busy machine. On separate machines, at about 16,500 tx/s through two relays of
eight cores, the one that we sampled was over 70% idle.

The pool's three changes stay, since commands and browsers still use HTTP/1.1.

## Wrong guesses

- We blamed OpenSSL 3.0's slow decoders for 5 ms of relay CPU a handshake. A profile put 55% in
  `EC_POINT_mul` and under 10% in decoding: the machine's OpenSSL configuration put P-384 first.
  Our own ends now offer X25519 and P-256 only. HAProxy 2.6 has no such setting towards servers, so
  on such a machine it still makes a P-384 key and is asked to try again. That and checking health
  every 3 s took a nearly idle relay from 0.34 to 0.14 cores. It did not cure the collapse.
- We thought that a cap on back-end connections would break the loop. The 3,040 members' own pools
  were enough to sustain it.

## Reasoned, not measured

- **The feed is not on shared HTTP/2 connections.** HAProxy stops reading a connection when one
  stream's buffer is full, so a member who read a long reply slowly would hold up the others. Replies
  to calls are tiny, so they cannot. The feed's connections follow the number of wallets, not the load.
- **The relay never repeats a call.** The second copy's answer could be `unavailable`, which tells
  a wallet that nothing was taken, when the first copy was.
- **No session resumption.** With connections that last, it would only help a cold start, and a
  resumed session skips the check of the certificate.

## Why a nearly idle relay uses so much CPU

On a machine of 8 cores, a relay took 1.1 cores for 600 calls/s and 2.1 for 5,000. We guessed at idle
connections being closed and made again, and at a thread that spins during a handshake. Neither held.
`relay_bench --members 100 --rate 600`, single runs on a shared machine:

| Case | Cores |
| --- | --- |
| 1, 2 and 8 threads | 0.28, 0.33 and 0.50 |
| 8 threads, and one validator that never ends a handshake | 0.50 |

Once warm, connections were opened at 18 to 26 a second, and the health checks alone make 20. About a
sixth of the samples were in libcrypto, and a fifth in sleeping and waking. A call is four writes and
about nine TCP segments. So the cost is mostly that of waking eight threads for single packets in a
virtual machine, and it grows slowly with load. **We did not lower it.** Fewer threads would, but ten
times the peak needs them. Checking health less often would slow the discovery of a lost site.

What did change:

- Wallets keep an idle connection for 4 minutes rather than 45 s, and their pings open one to every
  relay, so no hedge waits for a handshake.
- After a site was cut off, answers had a p99 of 4.5 s for 10 s. By the settings, a relay needed about
  that long to drop the site's validators from the feed, and a poll whose two sources both met one waited
  2 s. One failed request now drops a validator, checks give up sooner, and a late poll asks further
  sources (cd6cb4d). This is reasoned and tested on a model: the machine had no way to delay packets.
