# The wait over HTTPS

## The problem

The benchmark enters a request by a function call and waits only for its outcome. The API asked to be
told when the request was saved, and then waited through a table of its own. So the published figure did
not describe what a clerk gets, and there were two ways to wait.

## What we tried

Both now make the same call, and the API adds a time limit. What was left to choose is whether that
call starts a sync at once, or lets it wait up to a second for the one that must precede sending.
`bench/service/https_wait.py 12` ran each three times, alternately, on one 32-core machine: a wallet with
the real prover on 8 cores, 200 requests/s, and 1,800 more on the same five validators.

| | p99 in seconds | CPU of the disk threads | Seconds that the machine's cores waited for their host |
| --- | --- | --- | --- |
| A sync at once | 1.191, 1.179, 1.193 | 0.55 to 0.60 s | 11, 30, 22 |
| The sync waits (9245503) | 1.444, 1.683, 1.519 | 0.04 to 0.06 s | 228, 128, 176 |

We expected the second to win by a few milliseconds. It lost every time, but the host was also far
busier in just those runs, so they do not show that the change was the cause. We kept the sync at once
until it proved [dear in a group](wallet-group.md#what-the-measurements-changed). On machines of their own, a single wallet's p99 was then
1.22, 1.23 and 1.27 s with the sync at once, and 1.22, 1.24 and 1.22 s with the sync waiting (883590b). So now it waits.
A look at a pending request starts the sync, so that nobody is told of a request that a crash could still lose.

For each request the wallet's loop takes about 0.3 ms and its HTTPS threads 0.4 ms, handshakes included.
The rest is the pace of proofs, the proof and the commit.

## Beside a flood

With 600 calls at once, each on a new connection, a colleague's slowest wait was 2.5 to 2.8 s on a shared
machine, against a target of 1.5 s. That was the machine's load. On one that ran nothing else, `e8da216` had
1.27, 1.14 and 1.24 s, and 1.15, 1.24 and 1.19 s with the 600 connections opened beforehand.

On virtual time, with no TLS, the colleague waits under 1.5 s if the party's room is in eight notes. With
one note it waits 2.2 s, presumably for the change of the flood's first transaction.
