# The feed when a quiet ledger turns busy

## The problem

The [first full-size trial](ten-times-on-many-machines.md) went from no seals to 2,500 rows in each at one moment. For 16 s each relay for the feed then spent 0.2 to 0.4 of its two cores
on handshakes, against 0.02 later. The median wallet fell 4.9 s behind, and the relays for calls sent 270 Mbit/s of feed. The same relays carried the steady load on one core.

`FeedSurge` is a model on virtual time: 320 real streams and 16 relays. The feed takes 70% of a relay's time, and a handshake as much as six replies. It showed the same storm, and two causes.

- **The trigger.** A lane lasts up to four minutes, and is drawn afresh when it is next used. On a quiet ledger the polls stayed where they were, so four lanes in ten ran out unseen, and all moved at the first seal.
- **The loop.** A slow reply moved a lane to another relay, and a late request went to each relay in turn. Every such move took a handshake, which made that relay slower.

Our first guess was that the second lane's connection had closed while idle. It had not: a quiet wallet keeps a poll out at two relays. Letting one poll take the lanes in turn changed nothing.

## Each change

Each cell has the handshakes for a wallet in 20 s, and the worst lag, over three seeds.

| Design | The ledger turns busy | Every relay stalls for a second |
| --- | --- | --- |
| Neither | 12; 17 to 18 s | The first storm had not ended |
| Quiet polls follow the lanes | 0.2 to 0.4; 0.5 to 0.7 s | 9; 13 to 14 s |
| A wallet that gets seals at all joins one new relay in 10 s, unless one is gone | 1.5; 5.8 to 6.7 s | The first had not ended |
| **Both, and a relay that has been mute counts as new** | 0.2 to 0.3; 0.5 to 0.7 s | 1.5; 4.6 to 5.0 s |

Joining less often slows the escape from a lost site, which `FeedCrowd` models. So each variant ran there too, on 48 seeds.

| Variant | Lag after the stall, s | Seeds over 5 s after a lost site |
| --- | --- | --- |
| No limit on joining | 13 to 14 | 0 |
| One in 10 s | 4.4 to 5.0 | 8 |
| One in 5 s | 5.2 to 5.7 | 6 |
| One in 10 s, but two at first | 6.8 to 7.0 | 0 |
| **One in 10 s, and a mute relay counts as new** | 4.6 to 5.0 | 0 |
| The same, and the first join waits a random 0 to 5 s | 2.2 to 3.2 | 3 |

The last is better at the stall and worse at a lost site, and needs one more rule, so we left it. We had first hoped for 4 s at the stall, and the test allows 7.

An answer of "not yet" now also shows that a relay is alive. Before, a quiet ledger made all relays for the feed look dead, which opened those for calls to the feed.

## Large seals at a relay

At ten times the peak a scan file has 0.7 MB, and a detail file 5 MB. These changes were reasoned from the code and the trial. Each has a test on virtual time, and none was timed alone on machines.

| Before | Now |
| --- | --- |
| A validator spaced its replies at 20 MB/s. After one detail file, the next relay waited 250 ms | The rate rises until one reply takes 50 ms. Nothing changes below 1 MB |
| A relay published a seal once it had both files | The scan file and the summary go first. Requests for the detail file are held |
| A relay asked up to three more validators for a detail file that took over 100 ms | It does so only if the file has stopped, or has taken a second |
| Both files shared 256 MB, or 11 s. A wallet that was further behind read from validators' disks. On one stalled machine, full wallets waited 60 s | Scan files and summaries have 128 MB of their own, or 45 s |

## The second trial

With all of that, the handshakes took 0.12 core for two seconds, and no feed came from the relays for calls. The median wallet's worst lag was 1.2 s, in a run in which the leader and a quarter of the relays died.

Calls had a loop of the same kind. An idle validator confirms at once and names no usual wait, so a wallet hedged its first transaction after 50 ms, while commits took 67 or more. For a second and a half the verifiers
had 70% more work, and there were about 10,000 more verdicts than transactions. We take the hedges for the cause. A wallet that has neither seen nor been told a commit's time now waits 250 ms.
