# A light wallet is a queue in front of the same applier

## The problem

Every wallet read 240 bytes for every transaction: 3 Mbit/s at 1,500 a second, and 28 at 14,000. A weekend of 17 million rows took 57 minutes on 10 Mbit/s.
[An earlier entry](no-private-retrieval.md) refused to read less, because of three leaks. A design study then answered them with hints, anonymous fetches in steady slots, and two cursors.
It had been modelled, and never built. This entry has what changed when it was. [The hints](hints-and-whole-leaves.md) have an entry of their own.

| The old leak | Its answer |
| --- | --- |
| A wallet that waits for a row names an older root | Proofs name the newest certified summary, whatever is waiting |
| A relay drops fetches, and watches who tries again | Slots have a clock of their own, and decoys are tried again as hits are |
| A relay and a validator collude | It remains, statistically. So light is a choice, and relays for calls have operators without a validator |

## What is simpler than the first design

| The first design | Built | Why |
| --- | --- | --- |
| A second follower, with a tree and contracts that know both cursors | One applier with one cursor. Summaries queue in front of it, and only paths and the anchor look ahead | A light wallet's books are a full one's by construction, and changing mode needs no conversion |
| Summaries, and aligned stretches of 1,024 seals | One summary of any number of seals | One route, one check, and the same `FileStream` with its hedging. A fixed stretch is 29 MB at 14,000 rows a second, or 23 s of one request on a slow line |
| A path under the validator's newest root | Only complete siblings, checked against the wallet's own frontier | A wallet that is catching up knows no recent root. This lets it fetch while it reads, where 70 hits would otherwise add 52 s to a weekend |
| A receipt explains an own hit | Only the row's path does | A receipt is one validator's word, and exactly once rested on it. The path comes before the summary, so waiting for it costs nothing |
| The fetch after a verdict gets both rows | It gets 16 siblings | Every wallet sends it, so it is on the ledger's critical path |
| A request that waited for a fetch pauses at random | Every fetched row is used after a pause of up to 0.4 s | It also covers a clerk's program that reacts to the event, and needs nothing in the outbox |
| Change is spendable once its path is known | Change arrives in the ledger's order | See below |
| A transaction's validator is drawn evenly too | Only a slot's is | Transactions keep to quick validators, which failover needs. A relay that steers them to a partner learns only whose they are, as it did before |
| An old backup reads in full until its next start | Until it has caught up | The line may be too slow to stay level in full. A second copy does keep a wallet full, since each change would show when that copy sent |

## Change behind mail

Spending change early would put notes into the planner that the judge's books lack, and they would have to be taken back at a recovery or a change of source.
Before building that, we measured what it could gain. One exporter with four notes ran on virtual time, with proofs of 1 s, and got grants as often as it drew. Each figure is over 1,551 draws.

| Draws a second | Full wallet's p99 | Light wallet's |
| --- | --- | --- |
| 0.05 | 1,024 ms | 1,024 |
| 0.2 | 1,126 | 1,129 |
| 0.5 | 1,163 | 1,163 |

So it gains nothing in ordinary use. It would matter in a flood, where a wallet can now spend each note once and then waits for its change.
A lender with a relay could see that pause, as it could already see that of a request which lacks funds.

On the same rig, 1,000 draws that each came 1 s after their grant was final had a median of 1,024 ms, a p99 of 1,371 and a worst of 1,452. None was refused.

## What was wrong at first

- **A slot drew among all waiting hits**, as in the first design. Rows apply in order, so in a flood the oldest was passed over and the books hardly moved. Hits now go in shuffled batches.
- **Any change to a field of the ledger's own stopped proofs** while mail was waiting. The first running sum makes such a change. Only [some acts](how-fast-slots-go.md) do now.
- **A merge counted as committed on its receipt.** If a recovery then lost it, its notes stayed taken until the next start. A full wallet had the same fault for a quarter of a second, and a flooded one for minutes.
- **A later certificate does not vouch for all of an earlier summary's header**, since the headers between them are left out. One validator could have planted a cursor that a full feed would later contradict. So the cursor stops only at summaries with a certificate of their own.

- **Slots followed summaries that had no certificate yet, and took the relay that calls took.** [A review](privacy-of-light-wallets.md) showed how one bank could use each. A sampled certificate could also pass on two validators of one operator.

## Measured

One run of each case of `bench/one-machine`, with seed 4601, five validators and proofs that wait out their second, on a quiet 32-core machine. Every answer was right.

| What | Case | Target | Light | Full |
| --- | --- | --- | --- | --- |
| The line at 1,491 transactions a second, by the kernel's count: the median and the most of 1,000 wallets | `light`, `light-full` | 0.2 Mbit/s | 0.172, 0.180 | 2.85, 2.92 |
| 200 draws 1 s after their grants, of which none was refused: the p99 and the worst | | 1.6 s | 1.432, 1.785 | 1.061, 1.069 |
| Other draws' p99 | | Within 3% | 1.156 s | 1.150 |
| The first answer after 2 million rows, on 10 Mbit/s: the worst of three wallets | `asleep-2m` | | 16.1 s | |
| The same after 8 million | `asleep-8m` | | 59.0 s | |

The hints of 8 million rows alone take 51.2 s on that line. The straight line through the two wakings gives 123 s for 17 million rows, against a target of 150.
Filler has no certificates, so these wallets fetched their chance hits only after reading. On a real ledger the two overlap.

Sixty validators on that one machine could not keep up with 1,500 a second, with full wallets either. On many machines with 60, the median of 9,700 light wallets took 0.764 Mbit/s at 9,932 transactions a second, and 0.801 at 10,555.
Both are the hints and 0.127 Mbit/s, where five validators need 0.077. So 14,000 a second would take 1.02, against a target of 1.05. But **1,500 would take 0.22 among 60 validators, which misses the target of 0.2.**
The certificate is the cause. Packets of 1,500 bytes would add about 3% to all of these (arithmetic).

A restore from the seed of 2 million rows read 4.15 GB in 22.3, 21.9 and 21.8 s, with 16 to 18 s of CPU on two cores. That is `PLEDGER_FEED=light bench/long-ledger-wallets FOLDER 3 6000000 restore`, on a loaded machine.
After 5 s the wallet said that about 20 s were left, and after 15 s, about 10. On 10 Mbit/s it would take 55 minutes (arithmetic).

`bench/wallet-start` restarts a real wallet of each kind for a member that sends nothing, among 30,000 members. These are Mbit/s by the kernel's count, from one run of each on a loaded machine.

| Transactions a second | Validators | Wallet | First 5 s | Next 5 | Next 5 | Next 5 | Last 15 of 40 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,512 | 5 | Light | 0.461 | 0.250 | 0.214 | 0.157 | 0.160 |
| | | Full | 59.3 | 24.7 | 24.3 | 18.7 | 2.92 |
| 223 | 60 | Light | 0.337 | 0.217 | 0.144 | 0.124 | 0.123 |

So a light wallet's start reads no details. Its extra 0.3 MB are the summaries since its waypoint, and 48 hurried slots.
Among 60 validators, all but the hints take 0.109 Mbit/s. Even this idle wallet would therefore need about 0.21 at 1,500 a second (arithmetic).

At 70a8de36, all 56 test programs of the API and the page passed with `PLEDGER_FEED=light`, and all 57 did after [slots got their slack](how-fast-slots-go.md#far-above-the-mean). `catching_up_page_test` checks a restore's progress and time left, on the page and in the commands.

## In the simulator

`pledger_sim --light --validators 3-6 --seeds 4600001-4620000` failed three seeds, and none had a wrong answer. In one, [a start was too slow](how-fast-slots-go.md). The other two were the simulator's own:
it built a lock in format 1, and it did not allow a cut to count on a grant in flight.

After those fixes, at 15ca1336, seeds 4700001 to 4720000 failed three more:

| Seed | What | State |
| --- | --- | --- |
| 4705103 | The simulator proved under a root from before a late switch of formats | Fixed |
| 4719140 | A light wallet had some 60 requests to send after an outage, with mail in between. Four were still open after 30 s | Fixed. [One validator got every slot](how-fast-slots-go.md#after-an-outage) |
| 4708629 | A bank wrote off more than another bank owed it, just after accepting its payment. Both wallets read in full | The simulator's books were wrong, and are fixed |

In the last, the exposure was 0.705, in units of 10^15 cents. The bank sent an acceptance of 2.017 and a write-off of 1.756 in one transaction, which fits. Meanwhile the other bank accepted a payment of 1.452 the other way.
That set-off committed two positions earlier, and both verdicts came in the same instant. A transaction cannot be called back, and the books write off only the 1.270 that is left, as if the set-off had come second.
The simulator allowed that race for a lone write-off, but did not count the acceptance before it. We first blamed the judge, because netting the acceptance seemed to change nothing. But on the ledger an acceptance names only its payment.
With the payment's amount, the seed passes at 15ca1336 with no change to the product. The books now also count the transaction's earlier write-offs and paybacks against a write-off.
A new test in `LineOrder` shows that the judge counts, to the cent, a set-off that it has read.

Once slots had their slack, seeds 5200001 to 5220000 all passed, on 89e975b1 with [a patch that was later taken back](relays-for-a-crowd-queue.patch). So did 5300001 to 5301500 at 2f039e4c.

## What was left as it is

A certificate is most of a summary's overhead: 2 kB among 60 validators. Asking for one with every other seal would save 0.03 Mbit/s.
But light wallets would then name roots that are half a seal older than others', in public. Naming the uncertified root would let a bank's relay and validator spoil a chosen member's proofs.
Sending only some signatures would let fewer than a majority forge a seal. Leaving the detail row out of slots would save 0.02, but a restarted wallet needs it, and a second kind of Fetch would need decoys of its own.
Among 60 validators, about 720 bytes of each seal must go. A bitmap of signers, and leaving out the single signature and all that a wallet can work out, would save about 350 (arithmetic).
What would remove the cost is a signature that aggregates, such as BLS, for all certificates.

## What stays proportional to the ledger

| Cost | What would remove it |
| --- | --- |
| Waking reads 8 bytes for each row that was missed | A provider that holds the member's hint keys and lists its hits. It would learn the member's transactions and lenders, and could hide mail. A host does this already, with all the keys |
| A restore from the seed reads everything since the member's admission | Private retrieval from independent servers, so that a run of old fetches shows nothing. Or each bank could serve its own mail, which needs a server at every bank. Until then, a backup carries a restore home from a faster line |
