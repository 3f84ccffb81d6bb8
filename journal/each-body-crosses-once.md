# Each body crosses to each region once

## The problem

At full size, validators sent [295 kB between regions for each transaction](where-the-time-goes.md), against a target of 25. About half was bodies: an origin sent each of 48 far validators a copy of its own.
Followers also waited 45 to 100 ms for bodies at the 90%, and Dubai's origins waited 106 ms for a co-signer abroad.

The limit is one copy for each of four other regions. A body of one transaction has 3.2 kB with its signatures, so that is 12.8 kB.

## Finding the regions

Every validator knows every pair's round trip, so each divides the others for itself. A validator joins the first region whose first member is within 10 ms of it, or within an eighth of the round trip to a majority if that is longer.
Nothing needs two validators to agree, since a parcel lists its receivers. One that reports false distances gets its bodies by a longer way, or is tried as a courier and replaced.

Co-signers, seals and shards now come from the nearest region that has any. The old rule for co-signers took twice the delay of the nearest tenth of the peers, which is abroad wherever a region has under a tenth.
What co-signing promises is unchanged, since the origin always chose its co-signer, and it is still of another operator.

## Options for the route

| Option | State |
| --- | --- |
| **One courier in each far region. In the leader's, the leader gets the copy and hands it to the courier** | Chosen. The leader sends one more message for each body from abroad, and its neighbours get that body a local hop after the entry at worst |
| A courier in the leader's region too, who gives the leader its copy | Reasoned only. It adds a hop to every far commit, and a courier that stalls would cost a reminder and a fetch, which is over 400 ms |
| A copy for the leader, and another for a courier beside it | Reasoned only. It is 2.3 kB more |
| Every body by way of the leader | Reasoned only. Bodies would never be far behind their entries, but never ahead either, and a lost leader would take all that is on its way. It is used where it is quicker than the straight way, and as the second way below |
| Couriers that take turns | Reasoned only. One liar among twelve would then touch every origin, again and again. Each origin keeps its courier, and origins start at different places, so a liar touches four origins once in ten minutes |

A courier needs no new trust, [as before](couriers.md). A follower that has had to ask for a body tells its origin, which then changes that courier.
If the next one is late too, the cause is the link, or a follower that lies to steer the origin to its accomplice. The origin then sends a second copy by way of the leader, for 10 s at first and up to 160. A single hiccup on a busy machine therefore costs no bytes.
We chose to go by lateness, and not by the kernel's count of losses, since it covers dead, slow and lying couriers and bad links alike, and works in the simulator.

## What crosses

`crossings_bench` runs real validators in virtual time. These are 60 in five regions at 1,460 transactions a second, with a moving peak and the leader in Frankfurt. They are bytes for each transaction, with a model of the TCP, IP and TLS headers.
The first column is `--old-links`, which sends as release 0.6 does. Both are from before origins learned of commits from followers.

| Kind | A copy for each validator | Couriers |
| --- | --- | --- |
| Bodies | 164,400 | 14,500 |
| Entries | 1,950 | 1,950 |
| Acknowledgements | 470 | 470 |
| Pings and distances | 190 | 280 |
| Signatures, certificates, marks and the rest | 190 | 190 |
| **All** | **167,200** | **17,400** |

From call to receipt, each region's median, 90% and 99% were the same to the millisecond in both. Followers waited 0.6 ms for a body on average, when they waited at all. Coding and scrubbing send only reports, of 14 bytes for each transaction, and sampling sends nothing.

| Fault, in virtual time | Result |
| --- | --- |
| Three of 60 pass on no body, for the 10 s after they begin | Medians rose by at most 4 ms. The p99 was 229 to 373 ms, against 113 to 310. Each origin pays once, when it first uses a liar |
| Frankfurt's links to Asia and Dubai double and lose 0.5%, with 15 validators at 600 a second and the leader in Virginia | Medians were 103 to 337 ms and the worst p99 536, with the onset. With a copy for each validator they were 147 to 493, and 614 |
| The same at 1,460 a second, with the leader in Frankfurt | Asia's p99 was 1.2 to 1.3 s, since entries cross those links too. So the lead must move |

## The other half of the bytes

Each validator also took in 38 Mbit/s before the first request. It was checking its nullifiers against all the coded seals. A disk does that only if its set may have come from a peer, which it assumes when it has coded history and no record that says otherwise.
A validator writes that record at its first start, but `pledger age` coded history before any start. So **this half was an artefact of the benchmark's disks,** which the ageing tool now marks as a start would. The check is as it was. Since then, 60 validators have sent [16 kB for each transaction in all](rehearsal-at-full-size.md), from their start on aged disks.

A real validator that takes a snapshot still reads all history once. It now takes shards from the nearest regions first. It also no longer asks for each twice, which it did wherever a round trip was over the fixed 200 ms.

## A sudden load meets a closed window

Virtual time hid this, and the first run on real processes showed it: far followers waited about 110 ms for bodies at the 90%. A quiet TCP connection may send ten packets in a round trip, which is three bodies, and doubles that in each.
When the peak moves to a region, its origins' connections are all quiet. Keeping to one courier made that worse, but the connection to the leader always had it.

A program cannot raise the first window, and Linux closes an unused one again. So the bulk lane to a far peer is now several connections, and a frame takes the first that the kernel says has room. A validator has about 480 in all: 8 for each peer among 60, and 32 among 15.
This is `far_link_bench --sudden` at 196 ms for 12 s, as how late bodies were at the 90% / 99% / last, in ms:

| Bodies a second | One connection | 8 | 32 |
| --- | --- | --- | --- |
| 110, as an origin among 60 at its region's peak | 1 / 306 / 361 | 0 / 2 / 131 | 0 / 6 / 144 |
| 600, as one among 15 | 323 / 795 / 888 | 0 / 191 / 273 | 0 / 47 / 179 |

The last two columns are the worse of two runs. We guessed that the few frames which are still late had met the receiver's window, and now count that too, but it changed nothing. A trace of each write then showed the cause: the socket's send buffer was full before its window.
A connection's room now counts that buffer, which is also set to 1 MB. The same benchmark alternated three times without and with that, for 6 s each on a busy machine. These are all the runs, as the 99% / last in ms.

| Bodies a second; connections | Without | With |
| --- | --- | --- |
| 110; 8 | 3 / 85, 2 / 87, 3 / 122 | 3 / 23, 2 / 23, 1 / 12 |
| 600; 32 | 38 / 155, 122 / 181, 94 / 182 | 11 / 110, 1 / 3, 2 / 85 |

`SendRoom.IsNoMoreThanTheSendBufferHolds` fails without the count. Among 15 validators at 2,000 requests a second, a call's p99 from sending to its receipt is still 110 to 210 ms higher in the two seconds after a move of the peak than later. That is a two-hundredth of the target's six minutes.
We rejected padding to keep windows open, which costs the bytes that we set out to save, and `initcwnd` on the routes, which every operator would have to set.

## On real processes

These are 15 validators and 3,040 parties on one quiet machine of 32 cores, for 30 s, with the peak moving every 6 s. Each row is one run on a fresh seed, and they did not alternate. Every answer was right.
The first two rows are of 07fa3bae, in which [no peer got its lanes](lossy-links.md#what-was-chosen), and the rest of c078bd28, which has other changes too. They give the p99 of the whole wait, in seconds.

| Requests a second | Frankfurt | Singapore | Hong Kong | Dubai | Virginia | kB among validators |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000, with one connection to each peer | 1.42 | 1.68 | 1.65 | 1.99 | 1.42 | |
| 2,000, likewise | 2.27 | 2.12 | 2.24 | 2.19 | 1.71 | |
| 1,000 | 1.29 | 1.38 | 1.50 | 1.46 | 1.28 | 17.8 |
| 2,000 | 1.41 | 1.44 | 1.55 | 1.53 | 1.40 | 18.1 |
| 1,000, with Frankfurt's links degraded from the first second | 1.73 | 1.85 | 1.88 | 1.71 | 1.35 | 19.4 |
| 2,000, likewise | 1.79 | 2.17 | 2.05 | 1.76 | 1.49 | 20.1 |

A batch's check took 3 or 4 ms at the median in every region of the sound runs, with Hong Kong and Dubai at two validators each.
**The degraded runs miss their target of 1.75 s.** They include the six seconds before the lead moved to Virginia, which are a fifth of the run. We did not separate those from the rest.
Batches there waited over 100 ms at the p99, since the cadence takes a late commit for overload. Discounting two round trips from that changed no p99 in virtual time, and was dropped.

## A region that returns

After ten minutes at peak each of its validators lacks about 2.9 GB, and each fetched all of that from random peers, mostly abroad and over cold connections.
Validators that are behind now tell their neighbours how far they have come. They form a binary tree by their ids. Its root fetches from the nearest region and keeps to the same peers, and each of the others copies from its parent.
One that is behind sends at six times the usual pace, since no vote waits for its link. One that gains fewer than 24 seals in three seconds asks anyone, as before.

Our first design let the others copy from whichever neighbour had the seal, and we expected a tree to form by itself. Instead all asked the first at once, timed out and went abroad.
This is `crossings_bench --lost frankfurt`, with 1,460 transactions a second going on. Virtual time has the senders' pace, but no TCP windows, and replay takes no time in it.

| Validators; time away | Design | Seals that crossed, over the bytes missed | Caught up in |
| --- | --- | --- | --- |
| 15; 25 s | Each for itself, from the nearest region | 5.2 | 9.9 s |
| | Any neighbour that has it | 1.3 | 7.2 s |
| 39; 15 s | Any neighbour that has it | 11 | 8.9 s |
| | **The tree** | **1.0** | **5.4 s** |

The other regions' p99 stayed within 12 ms of their medians meanwhile. **Ten minutes away has not been run.** The last three seconds come from the log and not from seals, and each validator still fetches those bodies for itself, which was 220 MB among 39.

A disk that has been away for under four million transactions no longer takes a snapshot, while peers still have those seals whole for their caches. The snapshot was hardly smaller, and was followed by the check of all history.

## A follower on a full link

`SlowLink` gives a follower half again the bandwidth that following needs, and expects it to catch up. It passed for its own random stream, and failed for 20 of 80 others.
We first blamed the memory of only 16 asks for bodies, and remembering all of them mended four. A trace then showed three wastes that fed each other:

- Seals that it had asked for were dropped, since it had seemed to catch up while they were on their way. It then fetched the same records as bodies.
- A request for seals timed out while the link was busy with bodies that it had asked for, and the reverse.
- It asked for the same headers four times a second, which took 40% of the link.

Any answer now counts as a sign that the others are only queued. **With that, 3 of 80 streams still fail** (7, 8 and 27 in place of the test's 65).
In those, a request for seals times out behind new bodies that nobody asked for, or the follower asks for a long run of bodies and then for the seals that hold them.
We tried holding back the first ask for a long run while seals arrive, counting late bodies as answers, and asking for a certificate of seals that came after it seemed to catch up. Together they left 4 of 160, on other streams, and were dropped.
We guessed that the cure was one window for all that a validator fetches. [It was another](bugs/NODE-72-a-narrow-link-fills-with-repeats.md).
