# Slow links in the commit: a model that misled us

On 60 machines, a body took 41 ms from its spreading to its receipt, and 59 where hosts took more CPU time. Its hops and waits add up to about 26. **We tried four changes, and kept none.**

## The guess

An origin sends its body to the leader first, and the leader orders it at once. So each entry might wait for the slowest origin's link, and the leader's entries for its own 59 copies.
We gave `flow_bench` a queue for each direction of each link, stalls that fall mostly on a few machines, and clients that shun slow validators.

    build/flow_bench --validators 60 --rate 10000 --seconds 1 --taken-cores 0.6 --link-mbit 1000 --steal 0.06 --seed 30

That gave 57 ms for `order` and 26 for the leader's commit, where the bad machines had 59 and 24. We took the match for evidence. The good machines below have `--steal 0.01 --seed 1`.
Each cell is one run, and has the mean of `order` and then a record's p50 and p99, in ms.

| Design | The model's good machines | Its bad ones | A record's mean [on real machines](ten-times-on-many-machines.md#the-settings-of-the-commit) |
| --- | --- | --- | --- |
| **The leader gets a body first, and spreads its own** | 25; 40, 77 | 57; 57, 131 | |
| It gets a body last | 26; 44, 82 | 36; 57, 148 | 2.2 ms more |
| A courier spreads its bodies | 23; 39, 87 | 39; 49, 125 | 3.6 ms more |
| Both | 23; 41, 82 | 27; 43, 118 | |
| The courier, and it gets a body after three fifths of the rest | 21; 38, 87 | 26; 45, 126 | Not run |

The real differences are within the noise, and those machines were good ones, for which the model had promised little. But the model's cause was absent even beside their worst, four of which lost 0.6 to 1 core.
The mean follower fetched under 0.2 overtaken bodies a second, where the model's fetch 1 to 4. So we kept the simpler code. The last design is in [a patch](slow-links-in-the-commit.patch), with its tests.

Our first model had clients choose blindly, and links of 600 Mbit/s. Both changes together then took the median from 124 ms to 67, since its slowest links were full.

## Choosing quick co-signers

An origin could remember how late each co-signer has been, and ask the better of two ([the patch](slow-links-cosigners.patch), on top of the other). In the model, with 30 validators at 5,000 a second, `check` fell from 8.5 to 7.9 ms on good machines, and from 10.5 to 10.3 on bad ones.
The p99 went from 57 to 51, and from 88 to 99. Declines and hedges already do most of that work.

## What the real machines showed

| Question | Answer |
| --- | --- |
| Is the leader overworked? | No. It used 2.5 to 2.9 cores in most windows, and the mean validator 2.7. So we took no work off it |
| Why was it replaced five times? | By the logs' times, each leader stood down first, so we infer [lost trials](slow-leader.md#a-leader-that-waits-for-a-cpu). Its host had been taking 0.3 to 0.8 of a core. The next led within about 30 ms. A leader now logs its reason |
| What is the tunnel's floor? | A transaction has about 3 kB, so bodies are about 260 of the 293 Mbit/s that a validator receives. The own box and the request keys are three quarters of that, so only a new format could halve it |
| Are bare acknowledgements a large part? | No. In a probe on loopback with such bodies there were 13 for 100 packets with data, whatever `TCP_QUICKACK` or the congestion control |
