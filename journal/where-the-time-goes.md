# Where the time goes, across five regions

## The question for many machines

One machine of 32 cores holds 15 validators and 3,000 parties in five regions. There, with the leader in Frankfurt, the p99 was 19 s against a target of 1.26 to 1.38, and all of the slowest hundredth had waited for their turn behind their own party's transactions.
But that machine was itself slow. Its validators took 10 of its cores, a co-signer in the same region took up to 200 ms, and a log's sync took 5 ms on a disk that all shared.

**Which of those waits remain when each of 60 validators has its own four cores and disk, with 30,200 parties and 50 million notes? And what do 60 send between regions?**
Sixty validators with 30,200 wallets do not fit on one machine, and a region's share of the validators decides whether a co-signer is near. So the smallest cluster that answers it is the target's own: 60 validators, and just enough relays and drivers for the parties. That is 107 machines with 448 cores, for one run of six minutes.
