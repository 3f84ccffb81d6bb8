# An archive that nobody need trust

## The problem

History existed only on the validators. One bad release, or one attack on all of them, ended the ledger: with five disks blank, a draft kept the genesis and nothing else ([EPOCH-38](bugs/EPOCH-38-an-act-lost-what-it-did-not-declare.md)).
A lesser disaster could leave too few shards of old history, and then no wallet could be restored from its seed, and some could not go on at all ([EPOCH-5](bugs/EPOCH-5-notes-erased-for-a-history-that-is-gone.md)).
A study had shown that release 0.6 could already recover from a copy of one validator's seals and certificates. So the task was to keep such a copy, and to make every recovery use it.

## The decision

`pledger archive run` reads certified seals from the validators' feed, judges them with the audit's code, and writes them once. It serves the same feed. [The manual](../docs/operators/archive.md) says how to run it, and [storage](../docs/developers/storage.md#an-archives-objects) has its objects.

One class, `chain::Reader`, checks seals for all five users: the archive as it follows, its own mending, a recovery's draft, a validator that has lost history, and the audit. It reads headers as far as a certificate, and only then the files.
We first meant to gather seals until a certificate came. But an aged test ledger has gigabytes before its first certificate, and so has a validator that began from a snapshot. Hashes cost 32 bytes a seal.

### What it writes

| Option | Outcome |
| --- | --- |
| A validator's folder, kept by a validator that does not vote | It needs the mesh and a place in the set, and such a folder is rewritten in place, which S3 cannot do. Not built |
| A small object each second, replaced later by one large one, as the study proposed | It needs the right to delete, so whoever takes the machine can erase the history. A reader must also cope with both forms. Not built |
| One kind of object, never deleted | Chosen. The key needs no right to delete, and the bucket can be locked |

The price is the number of objects. A ledger that is never idle makes up to 63 million a year, and reading old history from S3 then takes a round trip for each half second of it. Large objects could be added as further copies, with no change to what is there.

Seals alone are not enough. The ledger records only the hash of each coded segment's description, and a validator without the descriptions never becomes ready. Making them again would mean guessing who the holders were, and which release coded it.
So validators have a new route for descriptions, and the archive writes each before the seal that records it. Validators on 0.6 lack the route, and the archive fetches the descriptions once one of them is upgraded.

### After a recovery

A recovery can leave out seals that the archive has, and give their numbers to others. Our first sketch named objects by their seals' epoch. That fails when the banks choose the other side of a fork, since both sides then have one epoch, and no act says where they part.
So the archive begins a *branch*, whose name says from which seal it replaces the earlier ones. It steps back by doubling until the new chain links to its own.

A certified seal that fails the audit stops the archive, since writing it would pass it off as judged. But the banks may keep such a seal, and an archive that stopped for good would leave the ledger with no protection. It therefore takes the seal once a recovery has kept it.

### In a recovery

The drafter fetches the longest certified chain into its own disk, and then goes on as before. So the act has its old form, and the other validators fetch the ledger from the drafter as they would from a lone survivor.
The study's design, in which validators take a snapshot of the archive's own nullifiers, would spare the drafter a disk for the whole history. At five years that is 36 TB and 31 hours of adding nullifiers (extrapolated), so **it is still needed** before a ledger is that old.

- An archive that does not answer stops the draft, until `--without` names it. A warning would be missed on just the day when it matters.
- The draft asks again after it has fetched, since an archive may still be writing its last seals. If an archive or a relay keeps getting further, the ledger lives on elsewhere, and the act declares the newest seal lost.
- Rival chains stop the draft if an archive or a relay has one. Between validators alone we kept the old rule, by which the act keeps the drafter's side and declares the other lost, since the runbook's steps for a fork rely on it.
- Witnesses serve their seals to the drafter from their disks, since their feed is closed while they have no quorum.
- A relay keeps no proofs, so it can give seals only while it reaches a validator. Its certificate counts either way. Relays are asked only with `--relays`, since a validator's operator has no member's certificate as a rule.

A draft counts an archive as a holder of old history only after it has read those seals from it. Validators then serve them from the archive, and code their shards from it.

### The newest seals are never coded

A wallet that undoes lost seals reads on from a point up to 100 seals earlier. At ten times the peak, the whole history of 1 GiB is about 128 seals, so a recovery could lose those with the coded ones.
The triage proposed to pin the seals before each recovery's end. But by then they may be gone, and a pin would be a second kind of whole seal that snapshots must carry. Instead the leader codes no seal among the newest 128.
They are then whole on every validator when a disaster comes, and are coded among the new validators like any others. A later recovery may lose them, but a wallet that has slept through both needs all the seals between, too.
The cost falls on tests that wait for coding with a tiny `whole_history_mib`, which now takes half a minute more. `bug_EPOCH_28_*` first draws its way to seal 128, and then waits as it did. `TheNewestSealsOutlastARecoveryThatLosesAllCodedHistory` tests the rule.

### S3

The client is libcurl with its SigV4, and Expat for listings. Linking libcurl took `pledger --version` from 16 to 22 ms, in 50 runs of each, and every clerk's command would have paid that. It is now loaded only by a process that uses S3.
The tests run against MinIO on the loopback interface, over TLS and without. No other storage was tried.

## Measurements

`bench/ten_years.py` makes these, on a folder. Each is one run on a quiet machine of 32 cores, which also ran the validators and the load.

| What | Result |
| --- | --- |
| `lag_seconds` at 2,000 requests a second, which were 1,330 transactions, sampled 150 times in 15 s | Median 0.31 s, worst 0.67 s |
| Catching up after 15 s without its storage, while the load went on for 15 s more | 22 s |
| A new archive on an aged ledger of 5 million notes and 1.6 GB, beside two wallets that read it too | 24 s |
| All seven disks erased at that size: the draft, the signatures and seven installations | 27 s |
| From the start that follows until a quorum serves | Over 65 s, when the run was ended |

On a machine at a load of 55 to 90, with 600,000 notes and eight clerks drawing at the erasure, that last step took 44 to 76 s in four runs, and every answered draw stood afterwards.

Two of these were too slow.

- **The catching up** made about 1,800 transactions a second, so an hour's outage at the peak would have taken hours more. The archive waits for each seal's proofs before it takes the next seal, and checked them in lots of 32, which take 64 ms each. Lots now have 4, so that one seal can use every core.
- **The start** used hardly any CPU. A validator sends old seals at 16 MB/s in all, to leave its link to votes and clients, and the drafter kept to that pace although nothing could commit without those seals. At 50 million notes, which are 16 GB, that would have taken 50 to 100 minutes (extrapolated), beside five for the draft. Until its epoch has a third seal, a validator now sends as fast as the links' queues drain.

| Seven validators in virtual time, from the installation until all are ready | 19 MB | 144 MB |
| --- | --- | --- |
| Before | 8.7 s | |
| With no pace | 1.2 s | 2.2 s |
| With the pace, but asking the leader at once when only it has a seal | 3.7 s | |
| Both | 1.2 s | |

We first blamed the rule that spares the leader, which the drafter is. That change gains nothing once the pace is gone, and was dropped. `ARecovery.DoesNotHoldTheDrafterToItsUsualPace` has the first column.
The drafter's link is now the limit: six copies of 16 GB take 13 minutes at 1 Gbit/s (calculated).

### After those two changes

Seven validators with coded history had 50 million notes, which are 16.7 million transactions. All their disks were erased while eight clerks drew. This is one run, on 32 cores that all parts shared, over loopback, and with the archive's objects in memory for want of disk.

| Step | Time |
| --- | --- |
| The draft, the signatures and seven installations | 345 s |
| From the start until a wallet had read the new epoch's first seal | 76 s |
| **In all, against the two hours that a payment system is allowed** | **7 minutes** |

That leaves out the time that people need. The drafter's disk held 21 GB, and another's 4.1 GB, since they took the snapshot and had yet to make their shards. A new archive had needed 414 s to read that ledger, beside two wallets.
The script then stopped at a passing `catching_up` from `confirm-recovery`, which it did not ask again. So at this size it did not go on to check the clerks' answers, as it has at 1.2 million notes.
The draft takes 21 µs for each transaction, so two hours are enough for about 280 million, or seven weeks at 70 a second (extrapolated).

**Catching up beside the full load was not shown at first.** The four runs at 2,000 requests a second were all disturbed, since the machine waited from 380 to 1,600 s of CPU for its host.
In the least disturbed, the lag had a median of 0.95 s and was 3.75 s at worst, and the archive needed 23 s to catch up from 19 s behind. After an outage of 30 s it had not caught up when the run was ended, under a minute later. An outage of an hour has not been run.

By itself, a new archive read a backlog of 21,000 real transactions, in seals of 350, at about 4,900 a second in two runs, on ten cores of a shared machine. In a third it got half as many cores and half that rate.
At 4,900, an hour's outage at the peak would take 22 minutes to make up (calculated). So we now think that the slow runs above lacked cores, which they shared with the validators and the load.
Fetching, verifying, replaying and writing still take turns, and overlapping them is the next gain.

With coded history, the others fetch a snapshot instead. In an earlier run on a busy machine, one gave up on the drafter's after nine seconds, since three seconds of silence end such a fetch. A giver that has failed is then shunned for four times as long as the fetch had run, even if it is the only one. That would cost hours on a large ledger.

### On a quiet machine

These are three runs of `bench/ten_years.py lag 2000 15` on 56b4fe89, with five validators. Its 32 cores also ran the validators, the relays and 3,040 wallets. Every answer was right, and each archive read back whole.

| | First run | Second | Third |
| --- | --- | --- | --- |
| The lag's median and its worst, against a target of 2 s | 0.26, 0.75 s | 0.30, 0.72 s | 0.21, 0.68 s |
| Catching up from 15 s behind, all of it under the full load | 19.3 s | 22.5 s | 16.6 s |
| The clerks' p99 | 1.236 s | 1.252 s | 1.190 s |
| Seconds that the cores waited for their host | 36 | 30 | 4 |

So the earlier runs were only disturbed, and we changed nothing in the archive. It reads 1.7 to 1.9 times as fast as that ledger grows. An hour's outage would then take 66 to 90 minutes to make up, if the peak went on throughout (calculated).

The recovery at 50 million notes ran again on that machine, with the ledger laid out beforehand. The draft, the signatures and the installations took 310 s, and the start 68 s. The last 64 answered draws stood, and a new one had committed, 378 s after the erasure.
The script now checks the rest without trusting the firm's wallet: the bank checks the firm's extract against the new ledger. In this run the firm's wallet refused that extract, and we did not keep its message. An extract holds at most 200 transactions, which eight clerks exceed on a quiet machine, so the script now asks for it in parts.

A third recovery at that size and a longer outage then ran side by side on one such machine, whose cores waited 180 s for their host. Each is one run.

| | Result |
| --- | --- |
| The recovery: the draft and the installations; the start; in all | 396 s; 75 s; 472 s |
| Its answers | **All 329 draws that clerks had been told of were on the new ledger, each once,** by the bank's check of the firm's extracts. The firm's balance agreed with those |
| `lag 2000 50`, with seven validators that keep only 64 MiB or 128 seals whole: the lag's median and its worst | 0.22 s and 0.64 s |
| Catching up from 51 s behind | 99 s, which ended with the load |

That is 1.5 times the ledger's rate, at which an hour's outage would take two hours of peak to make up (calculated). The outage was longer than the 32 s after which validators may code seals, but we did not look at how many they had coded. The run was ended before the new validators had all their shards.

## Tests

`archive_test` has the stories, on validators in memory that it reads through their real routes. They cover outages, power cuts, a lying validator, altered, lost and repeated objects, forks, recoveries, and a power cut at each step of a draft.
`tests/archive` uses real processes, on a folder and on MinIO. `disaster_every_disk_is_lost_*` erases seven validators with coded history and the archive's own state, while clerks draw, and follows only the manual's blocks. A wallet from the seed must then find just the draws that the clerks were told of.

`pledger_sim --archive` has the real follower read the validators' routes among all the simulator's faults. Its storage fails and loses replies, and its own disk loses power or is wiped. It must refuse no seal, never go back, and in the end serve the whole ledger.
`scripts/faults --archive` runs a real archive, which is killed, cut off, wiped, and has its storage filled and its objects damaged. In the end it must be whole, and the promise check holds the audit of what it serves against the clients' record.

## What is left

- An outage of an hour has not been run. At the peak it is 22 GB of seals.
- The archive's snapshot, as above. Pruning, receipts and the removal of coded history were left out on purpose.
- An archive cannot begin on a ledger with a gap in its history, nor on a test ledger whose filler is its members' own, which the audit refuses too.
- A validator asks the archives when it installs an act, but not again at each start.
