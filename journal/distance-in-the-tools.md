# Distance in the benchmark, the fault harness and the simulator

Every figure up to release 0.6 was taken with machines 2 ms apart, and the consortium's are up to 236 ms apart. A study with a rig of its own had found waits of 15 to 20 s there. So all three tools now take one file of regions. [Where the time goes](where-the-time-goes.md) has what they first showed.

## How the benchmark delays packets

| Option | Why, or why not |
| --- | --- |
| The kernel's `netem` | Our kernels lack it |
| Delay messages inside the programs | It would miss handshakes, windows, retransmissions and the blocking of votes behind bodies, and would put test code in the product |
| A proxy for each connection | TCP would end at the proxy, so a lost packet would cost nothing |
| **A network namespace for each region, with TUN devices between them** | Chosen. The kernel's TCP runs from end to end |
| A namespace for each process | It would give the 2 ms inside a region too. But every wallet's feed would then pass through our threads |

Each direction between two regions has its own pair of devices and its own thread, so it needs no routing and keeps its order. The kernel hands over a run of segments as one packet. That is turned off while a link loses packets, so that each segment is lost by itself.
The threads ask for real-time priority. With 2,000 requests a second they carried 5.8 million packets in a minute, and the latest was 8 to 12 ms late. When the machine lost its cores to other tenants, 2 to 33% were over 5 ms late, so that count does tell a bad run.
It counts from when a thread reads a packet, and so misses time in the device's own queue.

The study's rig had measured 54 kB between regions for each transaction among 15 validators. A similar small load gives 52 here.

- **The first leader** is placed before the links are slowed, by pausing the leader and those next in turn. At a distance, we expected central regions to win most elections. The links then slow down over a second, so that nobody misses a heartbeat.
- **The benchmark's own process** is in no region, and reaches each with no delay. It hosts the drivers' meetings, since driver 0 could be cut off.
- **A far driver could miss the start.** Driver 0 answered for one second, and an ask across the world takes longer. It now stays until it has told everyone.
- **A lost region's processes run on.** That is a cut and not a power loss. To measure how a region catches up from its disks, a later option must stop them too.
- **Congestion control is set on the routes,** since some of our machines default to BBR and Debian to CUBIC. A route's choice may override one that a program makes before it connects, so check that when the product first chooses its own.

## Phases

A wallet already told the benchmark how long a transaction took to make and to commit. A validator's reply already said how long it had held the call. The product gained only an observer of that reply, and more buckets between 0.1 and 0.5 s in the validator's histograms. Nothing new is sent or logged.

Co-signing and ordering are known only from those histograms, and not for each request. Putting them in the reply would change its format for a figure that only the benchmark reads.
At first the wait after a proof counted as part of it, and "proofs" took 23 s. It is now the phase `turn`, which turned out to be the largest.

## Timing release 0.6

Its validators and relays could be started by any benchmark. Its wallets run inside its drivers, which share parties out by traffic and know no regions.

| Option | Why, or why not |
| --- | --- |
| Today's drivers with 0.6's servers | Most of the work ahead is in the wallet, which this would not compare |
| Make 0.6's drivers play one region, by telling each that all other parties are served elsewhere | It needs code that only an old program uses, and gives no phases |
| Build today's benchmark against 0.6's product | It breaks as soon as the wallet's interface changes |
| **Apply the commits that added regions to 43f3483d** | Chosen. `bench/release-0.6` makes that commit. Outside the benchmark it differs from 0.6 by nine lines |

Both builds read the same workload files and print the same report. If the report later gains a figure that 0.6 must show too, add that commit to the script's list.

## The fault harness

Its router already had a delay line for one fault. With regions every machine has one, which takes each packet's delay from its source address, and a fault adds to that. The harness asks `pledger bench place` where machines go, so the file has one reader.

The first tour of its three new faults broke `requests_end_soon`: three of 3,330 requests stayed open for 30 to 37 s with no fault. After c2bae431 it broke again, on one file that took 56 s. We take both for [NET-8](bugs/NET-8-a-busy-party-falls-behind-at-a-distance.md), and left the load and the limit as they were. CI's run loses one region, and marks that one check as known to fail. All the others are strict.
In two runs of that one fault the check held. One of them broke `rejections_are_asked_for`, on a reason for rejections that the wallet had just gained and the check had yet to learn.
A run takes nearly four minutes, of which the fault takes 20 s. Most of the rest is the banks' round of acts, each of which waits for several seals.

## The simulator

Validators, relays and wallets each get a region, and a message is delayed by half of the round trip. Half of the splits then cut one region off. Without a file no draw changes, so old seeds replay as before. The members of a wallet's group stay together.

With seeds 1 to 24 on 5 to 8 validators, the plain and the lying runs kept every promise. Three others broke `all_are_answered`, and we have not found their causes. They may be only the slower commits, since that promise allows 30 s at any distance.

| Options beside `--regions bench/regions.json`, near ed9e2611 | What was left |
| --- | --- |
| `--light --validators 8 --seeds 19` | A second copy of a wallet had 23 requests open |
| `--loans --validators 6 --seeds 5` | A wallet still had requests pending, though no clerk was waiting |
| `--loans --validators 8 --seeds 19` | Requests were still waiting |

At 1155ba92 the first two seeds pass, which may be only because they play otherwise, and the third still fails. CI runs twelve plain seeds across regions.
