# Long links that lose packets

## The problem

One TCP connection carried everything between two validators, under the machine's default congestion control. When Frankfurt's round trips to Asia doubled and lost 0.5% of their packets, medians there were over 7 s.
A study had measured BBR at sixty times CUBIC on such a link, and proposed to require BBR.

## The measurement

`far_link_bench` sends 170 votes of 300 bytes and 130 bodies of 3,500 a second over the real mesh, through the benchmark's delay line. Each cell is one run of 40 s on a shared machine. It gives how late the frames were in ms, as median / 90% / 99%.

| Link | Design | Votes | Bodies |
| --- | --- | --- | --- |
| 170 ms, no loss | CUBIC, one connection, as before on Debian | 0 / 0 / 0 | 0 / 0 / 0 |
| | BBR, one connection | 0 / 0 / **213** | 0 / 0 / **203** |
| | BBR, lanes | 0 / 0 / 93 | 0 / 1 / 207 |
| | **Chosen,** on a machine whose default is CUBIC; BBR | 0 / 0 / 2; 0 / 0 / 2 | 0 / 0 / 2; 0 / 1 / 2 |
| 340 ms, 0.5% loss | CUBIC, one connection | **27,000 / 32,000 / 34,000,** and most never came | The same |
| | CUBIC, lanes | 12 / 167 / 370 | 16,000 / 24,000 / 28,000 |
| | BBR, one connection | 79 / 332 / 638 | 79 / 337 / 660 |
| | BBR, lanes | 0 / 282 / 528 | 33 / 336 / 688 |
| | **Chosen,** on a machine whose default is CUBIC | 0 / 298 / 522 | 16 / 335 / 625 |

**Our wrong guess was that BBR is simply better.** Every ten seconds it cuts its window to four packets for over 200 ms, to measure the round trip. A download does not notice, but a stream of votes stops.
That is 3 to 4% of the time, and so the whole p99. The leader of 60 has 40 far connections, and one of them is nearly always stopped.
The [run on many machines](where-the-time-goes.md) used BBR, and its followers waited 45 to 100 ms for bodies at the 90%. This probably explains that, but we have not run it again.

## What was chosen

- **Each socket chooses for itself** (`net/detail/congestion`). If its least round trip is 10 ms or more, it asks for BBR once it has retransmitted, and for CUBIC after eight seconds without. So a single loss is over before BBR's first stop. This covers relays, wallets and groups too. A near socket is looked at every ten seconds.
- **A far peer of the mesh gets three lanes:** for votes, for bodies, and for copies of history. Each has its own connection, and that for bodies [has several](each-body-crosses-once.md#a-sudden-load-meets-a-closed-window). Near peers keep one, since they mend a loss in a millisecond, and more connections would mean more packets. The hello could not grow, so the end that dials puts the lane in the mesh's name, and only for a peer of version 6.

**Our second wrong guess was that a route keeps its length.** The benchmark connects the validators first and slows the links afterwards, so every peer passed for near, and the first timings had no lanes at all. Far followers then waited seconds for bodies.
A connection's least round trip is stale for five minutes, and its usual one cannot tell distance from a queue. So the mesh now times a bare new connection to any near peer that seems far.

Linux lets any program ask for BBR once the module `tcp_bbr` is loaded, and only root can load it. The package therefore loads it, and leaves the machine's default alone. Without the module, the lanes still protect the votes, as the table's CUBIC row shows.

The benchmark's routes still start each connection with CUBIC, and do not lock it. That is a Debian machine with the package installed. The kernel that we measured on has BBR built in, and we have not tried the package's file on a machine that needs it.

## What is left

No congestion control mends a loss in less than a round trip, and TCP holds up all that follows meanwhile. At 170 votes a second, a fifth of them wait behind a lost one. So a commit that must cross such a link is about 500 ms late at the p99.
The cure is to go round: the lead moves, and [bodies follow the entries](each-body-crosses-once.md). Sending each vote twice over two connections would square that fifth, and was not built.
