# LAG-25: reviewing hundreds of waiting proofs kept a wallet from reading its seals

**Fixed. Found by** storm 604494, and explained by the tester of the fix of [LAG-3](LAG-3-requests-starved-behind-mail.md).

**How it showed.** The bench's busiest exporter has a full wallet with 1,024 cores, and sends each request alone. In three runs it stopped answering, with 1,500 to 2,000 requests open, until the bench's patience of 120 s ended.
In the last of them it had one pause of 70 s before that. Its worst lag was 68 s, where the other wallets' was 10 s.

**Cause.** In an outage, proofs pile up that must be sent in turn. Every seal and every reply had the outbox review all of them, and each review weighs all the others. With about 750, the rounds left the loop too little time to read seals.
The wallet fell further behind than a root lasts, so each new proof was stale, and the pile never shrank.
A build that logs the outbox's state showed it under the storm's bench, with one validator that was paused now and then. It held back over 700 proofs, was 40 to 200 seals behind, and committed about 20 requests in six minutes on an idle ledger.

Neither the changes for light wallets nor the busy lanes' new turn caused it, since 96657a46 is older than both and stalls too. It takes a large pile, and a loaded machine lowers the size. Three runs of the storm with that log had piles of under 300, and their benches ended.

**Fix.** After a round of reviews the outbox rests three times as long as the round took, and for at most three seconds, before the next. A proof that has just been made is still reviewed at once.

**What it gains.** The busiest exporter's 2,433 requests were entered five times as fast, through pauses of the validator and then one of 20 s of the wallet. That left over 1,000 proofs held back. The load was 60 to 170.

| Code | Last answer | Longest time with none |
| --- | --- | --- |
| 96657a46 | The bench gave up on 1,817 | 120 s |
| 0af28091 | After 380 s | 99 s |
| With the rest, twice | After 126 and 118 s | 26 and 20 s |

With the rest, storms 604494 and 913203 each ran once, unchanged, and kept every promise. Both have passed without it too.

**Cost.** A proof that is held back can wait up to three rounds' time longer. With a few of them a round takes microseconds. A proof whose root has gone stale in the pile is still sent, refused and made again in its turn, so a pile drains slowly.

**What failed.** At first the rest had no limit. A pause of the process for 20 s in the middle of a round then stopped the wallet for a minute more.

**Test.** `SlowReviews.LeaveMostOfTheTimeForReadingSealsAndNoneIsForgotten` failed without the rest.

**The tester of the repair** read it, and found nothing. A real wallet committed 1,600 draws once each through three pauses of the validator and one of its own. It made only three proofs at once, so that run probably held few back, and says little about the rest.
