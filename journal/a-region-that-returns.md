# A region that returns

## The problem

A region that comes back from an outage must slow nobody else. Frankfurt's return did, in two different ways.

| Where | What happened |
| --- | --- |
| One quiet machine, with 15 validators at 2,000 requests a second, after 18 s away | Hong Kong was at its peak, and its p99 was over 5 s for six seconds. Validators answered `busy` 17,175 times, and a batch's check took about 600 ms at the p99 in every other region |
| [At full size](rehearsal-at-full-size.md), after 110 s away | The others' p99 rose from 1.5 to 2.15 s for four seconds, and stayed above 1.5. Origins were hardly slower, but the median way through a relay in Hong Kong went from 12 to 130 ms |

The first is the region's backlog of transactions. Its own validators are still catching up, which took 22 to 41 s at full size, so all of it goes to validators abroad.

The second is its wallets. During the outage each tries every relay in turn. When the links come back, relays abroad answer a second before those at home, which must first find a validator. Each relay abroad that we looked at then spent over a core on handshakes for three seconds. For half a minute more they sent two to three and a half times their usual feed.

## The backlog gets only what is left

A relay marks each call that it passes to a validator outside its nearest site. The validator takes such a record only while its queue of proofs is under 15 ms, and keeps room for 128 or more pending records of its own region. It also keeps a second pace for its own region, which leaves the marked load out.

| Option | Why, or why not |
| --- | --- |
| **The relay marks the call** | Chosen. The validator already knows which relay called, so it learns nothing. A relay that leaves the mark out gains only what every relay had before |
| The validator times the relay's connection | It needs no new header, but would call every relay far where no relay shares a site with validators |
| Take far records only while a verifier is idle | Reasoned only. In a split all of the peak comes from afar, and with four verifiers about 3% of it would be refused by chance, at a far round trip each |
| Refuse stale transactions before verifying them | Not built at first. It would have saved the checks of up to 5,203 transactions in that run, but the rest of the backlog is larger. [That was a wrong guess](#the-mark-was-not-enough) |

In `FromAfar.AFloodGetsOnlyTheTime…`, a validator's own callers waited at most 30 ms and were told no pace, while those from afar were told 525 ms.

## Wallets come home

In virtual time, 24 s after the return, 2 of 12 wallets still called through a relay abroad, and 7 still read half or all of their feed there. There were two causes.

- A wallet pinged only two of its failed relays at each survey, and once one answered the next survey could be two minutes away.
- It shunned the relays at home for the calls that they had lost, though they had honestly said that they were cut off.

Now the first failed relay that works again makes the wallet ping its nearest failed ones, after half a second and then at doubling gaps. A relay that has failed its ping is not shunned as well. All 12 wallets are then home within 9 s (`Split.AWalletWhoseRegionReturns…`).

## The mark was not enough

In [the second run at full size](rehearsal-at-full-size.md#the-second-run), the return still raised the others' p99 to between 3.0 and 7.7 s for 24 s. We suspected Frankfurt's validators that were behind, and the lead's move back. It was neither: the lead moved two minutes later.

One machine showed the same at 400 requests a second, with 910 parties and Frankfurt away for 58 s. As at full size, Dubai led and was at its peak. Three quarters of its slowest requests lost most on the way, and had an origin abroad. The relays' counters showed two causes.

1. **A wallet that is cut off goes on proving, up to eleven transactions.** All of those have expired when it returns, and all are sent in the first seconds. Each was verified twice, spread to everyone and ordered, only to be refused. At full size 106,971 proofs were made again, which fits.
2. **Hardly any of that load was marked.** A relay marks a call to a far validator, but Frankfurt's wallets called through relays abroad, to whom their validators are near. At first those relays answered sooner. Then each call spent its first three tries on Frankfurt's validators, which were not ready, and took its fourth through another relay. After four such calls the wallet shunned the relay at home.

So Dubai's validators answered `busy` to their own wallets. Those went abroad, where it was they who were marked.

| Change | Why it is safe |
| --- | --- |
| The origin answers `stale root` by itself, if the root has left the window of a cross-checked seal and its ledger does not have the transaction | Replay gives just that verdict for ever after, and records nothing of it. If the origin's own lookup were faulty, the wallet would still read up to the receipt's position before it proved again, and find its row |
| A relay's word on distances leaves out the validators at home that are not ready | It does so only while a majority is ready, which meets [the earlier objection](near-relays-and-origins.md#the-options). At one site the word stays empty |

| Option that we did not take | Why not |
| --- | --- |
| The relay marks a call if its caller is far | A member that is far from every relay would always come second, and validators could tell its calls from the others' |
| The signers skip the proof of an expired transaction, and still order it | They would attest a proof that nobody has checked, and every validator would still get its bytes |
| The wallet holds back what has expired | Wallets of release 0.6 would not, and a wallet that is cut off cannot tell whether the ledger has gone on |

Our first version gave that verdict at once. The simulator then caught a validator that had just been cut off doing so (`--loans --validators 4 --seeds 16`), though a minority must judge nothing. The verdict now waits for a Confirm, as an act's refusal does.
The promise check on real processes then found two more faults. The receipt had the last seal's position, which can be short of a commit that someone was told before, so it now has the Confirm's. And a bad proof must get `invalid` whatever its root. So the origin does verify each of them, but one at a time, with no co-signer, and it answers `busy` once 256 wait.

These are one run of each, with that first version, on the same workload, on a machine with a load of 120 to 190. We did not time the two changes apart.

| | Dubai's p99 in the three spells of 4 s around the return | The longest wait outside Frankfurt | Dubai's origins abroad in those seconds | Answers `busy` |
| --- | --- | --- | --- | --- |
| Before | 4.94, 4.42, 2.23 s | 6.3 s | About half | 5,528 |
| After | 1.45, 1.94, 1.53 s | 2.3 s | None | 577 |

A call that got `busy` three times still changed its relay, and so lost its mark. Such an answer shows that the relay did its job, so the call now stays (`FarRegions.ARecordThatMeetsBusyValidatorsKeepsToItsRelay`). With that Dubai had 1.50, 1.91 and 1.67 s, which is no gain that this machine can show.

The final code, which also verifies the expired proofs, had 1.40, 1.97 and 1.49 s, with 2,299 answers `busy` and none of Dubai's origins abroad.

What is left is one second in which every commit takes 400 ms longer, while the backlog comes at five times the usual rate. We guessed that its bodies met closed TCP windows, and let a validator's load from afar only double with each commit, from 32 records. That gave 1.48, 1.79 and 1.56 s, with four times as many answers `busy`, and was dropped. The machine had no free cores for that burst, which may be all that we saw.

## What is left

**The return still slows the others,** to a p99 of about 2 s for a few seconds on one machine. It has not been run again at full size.

**Banks took 413 s to catch up at full size, and we changed nothing for them.** A bank reads about 25 Mbit/s at that rate. To read 1,013 s of feed in 413, the 35 banks of one machine drew about 2.1 Gbit/s, and [its tunnel carries about 2.5](own-feeds-on-sixty-machines.md). So we infer that the benchmark's machines set that time. To catch up in 300 s, each bank needs a line of three times its usual rate, and so do its relays.

**The rush of handshakes remains.** In that model a wallet makes 3 to 9 abroad in the first three seconds. Its pings, its calls and its feed each search all relays by themselves, so the cure is probably one limit on dialling silent far relays, below all three. It must not slow a wallet that has to find the other side of a split.

The lead's move back costs the others about half a second, once.
Until the new leader has heard from the others, the status says that no validator may fail. `pledger_sim --regions bench/regions.json --validators 3 --seeds 710068` at f3cc2a1c looked just then, and broke `health_is_true`. That was one of 100 seeds. Seed 920250, one of 300 fresh ones, did the same. The status was true, so the check was wrong.
For one second after a leader has left for a better place, the check now requires every 10 ms that no validator claims more than the margin, and that the same ones are ready. It then requires the exact margin, as before. On a later build the old check failed one of 700 seeds, 920453, which the new one passes.

## The simulator, after these changes

| Code | Fresh seeds | Result |
| --- | --- | --- |
| Before the origin verified expired proofs | 600 plain, 300 across regions, 1,700 with a liar (200 of them across regions), 300 with light wallets, 100 with loans and 100 with an archive | One across regions left requests open, which is [ANSWER-83](bugs/ANSWER-83-slow-refusals-in-a-freeze.md) |
| The same | 700 with three validators across regions, of which 300 ran on two builds | The two above |
| Final | 500 plain, 300 across regions, 1,200 with a liar (200 across regions), 200 with light wallets and 80 with loans | None broke a promise |

The core of consensus did not change. `order_sim` with five voters kept every promise in 2,000 fresh seeds, and in 2,000 more with `shared`.
