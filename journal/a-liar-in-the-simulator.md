# A liar in the simulator

## The problem

Certificates, signed votes and the recovery act each came with stories of the attacks that their authors had thought of. Nothing showed what a validator's keys could do with any other message, or that the rest could get rid of such a validator.

## Choices

| Choice | Not chosen | Why |
| --- | --- | --- |
| The liar runs the true program, and tricks alter what it sends | Messages made from nothing | Those rarely have the right term, nonce and index, so they test only the first check. One trick still sends them |
| The same | Two true copies with one key | A mandate names one start's nonce, so the second copy could never lead. Rewriting entries for half of the followers does the same job |
| Mutation by reflection, with the liar's signatures made again | A list of lies for each kind | Two changes to the messages arrived during this work, and needed no code |
| Seeds of their own, with validators alone | One more fault in the usual seeds | Those keep their workloads, and their checks assume that a quick answer is never reversed. A seed with a liar takes 0.1 s |
| The oracle takes the liar's signature as given | Judging the certificates that are sent | A liar could make one later, and show it only to a wallet |
| Each trick in a quarter of the seeds | All at once | One that ends the liar's lead hides the others |

The oracle knows every record that a caller made, so "valid" needs no second ledger: a seal has only those records, spends nothing twice, and changes no field that nobody asked to change. The audit then runs on the survivors' disks as well.

## What it found

No message crashed a validator, and no seed certified a bad proof, a second spend or a governor. Every hole but the first two was in going on afterwards, or in the evidence.

| Hole | Seeds | Fix |
| --- | --- | --- |
| A leader recorded a segment that nobody held. The shards could then never be made | 27 of 3,000 | Holders sign, which was being built already |
| A leader switched the format with no act | 3 of 3,000 | Replay ignores that |
| A leader spoiled its own signature of a body. Its co-signer took the leader's word, later led, and could give nobody that body. It had the longest log, so the stall outlived the liar | 1 of 3,000 | A follower verifies such a body from its leader itself |
| Followers were given different entries that changed no seal. Their replays' hashes differed, so none was ready, and no call came to make the seal that would have reset them | 1 of 3,000 | A validator whose cross-check is stuck asks for an empty seal |
| A follower that was given another entry in place of a rejoin could not prove the next one, and waited in silence | 1 of 1,500 | Once that entry has committed, it fetches seals |
| A double vote among five gave a term two leaders. The loser ignored the winner until the next election | 1 of 3,000 | It joins the other leader |
| A fork during a change of voters named nobody. The new voters' certificate of the handover had replaced the old voters', which had the liar's signature | 1 of 3,000 | Both are kept, and the audit reads the earlier |
| A joiner had fetched seals from both sides of a fork. The recovery act kept them, so it halted, and the new epoch could not start without it | 2 of 4,000 | A blank disk with no certificate sets its seals aside |
| A leader that logged everything and committed nothing kept its followers ready, so they refused to testify for a recovery | By reading, then 15 of 1,500 | Only a fresh certificate refuses it |
| A leader could order every body and never log its own removal | By reading | Followers leave it |
| With no liar: seven voters became six while a segment was planned. Replay refused the record, and the leader logged it for ever in place of the seal that ends the change | 13 of 1,200 | The leader drops the plan |

For the spoiled signature we first thought of having everyone check the origin's. That costs every validator a check for each body, to guard against what almost never happens.

## Runs of 20,000 fresh seeds

All had 3 to 8 validators. None certified an invalid seal, made rivals among an even number with sound disks, crashed or erased anything.

Seeds 100001 to 120000 had 11 failures, which led to these fixes:

- Replay recorded an update that had been signed on the other side of a split, with no act on this side. The audit and the recovery then refused that seal. Replay now requires the update to be the one that is due.
- A follower did not see that its leader lacked entries which it had already dropped, and stayed ready.
- A snapshot's seals could come from both sides of a fork. Each must now follow the last.
- Installing an act compared only the numbers of certified seals, so it dropped another history of the same length in silence. It also kept the seals of a validator that lagged on the dropped side.
- Three were the simulated operators' faults. They replaced halted validators only once, accepted a draft that dropped a certified seal, and missed a fork that showed late.

Seeds 200001 to 220000 then told 27 million lies. The liar led in 12,761, split the history in 2,601, and left a proven fork in 425. There were 1,850 recoveries. Six failed. Once those were fixed, three of seeds 400001 to 420000 failed, then one of 500001 to 520000, and then **none of 600001 to 620000**, at ce9903c3.
Each was a stall or a needless election. A seed replays only at its own commit, so each fix has a test in `lying_voter_test.cpp` or `order/lying_test.cpp`, which was seen to fail without it.

| Seeds | What happened | Fix |
| --- | --- | --- |
| 201879 and four more | The leader passed on a signed update that it never logged. Nobody would lead, since every log lacked a known update | A trusted validator may lead if it lacks only the last. An old disk is not trusted, so the guard against those stands |
| 212775 | A follower sent others a body whose entry they had dropped. They left the sound leader for not ordering it | The leader orders it again, to no effect, if half of the voters ask |
| 118905 | A misled follower was not ready, and gave no reason | Its status says that no peer's replay agrees |
| 400220 | Such a follower stayed *ready* for 13 s. Nothing committed in its history, so it had nothing to cross-check | Any differing mark is followed up |
| 402708 | Among three, the liar elected a leader whose log ended before a follower's base. It probed below that for ever, and the follower stayed ready | The leader then probes with its own entry there, which shows the difference |
| 412817 | An origin spoiled its own signature, which only its co-signer checks. That was the leader, so followers left it for not ordering the body | It verifies a body that it has asked for itself |
| 504981 | The follower said that it was misled, and the simulated operators did not act on that | They follow the runbook's new step |

Later sweeps found [one more stall](recovery-act.md#a-rival-that-nobody-saw), and one more error of the oracle. After those fixes, **none of 11400001 to 11420000** failed at a4ab5e89, and none of 11600001 to 11620000 shortly before 343d1612.

For release 0.6 the liar also forges snapshots and shards. None of the 16,000 seeds from 33000001 failed with the code of 56db98e6, which lacks only the fix of PEER-7. Nor did 31000001 to 31005000, shortly before.

## Wrong guesses in the oracle

- The cheap stand-in for Ed25519 compared only half of a signature, so a sound validator seemed to pass on a false certificate. It now compares all.
- It missed a signature that the liar had wrapped in a fragment, and called a certified seal uncertified.
- It looked for a split only in seals. Logs can differ under one index and term while the seals agree.
- It then compared only the entries that the logs still had. In seed 10019844, one validator had sealed and dropped the entry that differed, so a true split passed for a stall. It now remembers every entry that has committed.
- It held the survivors to a seal that only the liar had served, and whose certificate only the liar had. A relay would show that one with `--shown`.
- It stopped the liar before removing it, which no bank can do to another's machine. Letting it lie on showed the refused testimony.

## The checks can fail

Eleven planted bugs in `tests/sim/planted` name `--liar`, and each was caught within 200 seeds. Two were missed at first.
Unchecked co-signatures certified nothing, since the sample of proofs stopped the ledger first, so that patch now turns off both.
Unchecked mandates passed because a liar that had led was allowed to stall. The oracle now requires that, with no other fault, a follower ends no term.

## What one liar can still do

- As leader it can stall the ledger, and followers leave it only for an omitted body, a false date or its own removal. The others must [block it](../docs/operators/runbook.md#a-lying-leader), or it must be left out of a recovery act.
- As leader it can mislead a joiner for as long as it leads, so the act that removes it should add nobody.
- Among an odd number it can fork the ledger as a follower too, if the others are split. A recovery then drops one side's certified seals.
- Between a draft and its installation it can help the others to certify more. The installation then says so, and asks for `--accept-loss`.

Floods, several liars, and lies to wallets, relays or the drafter of a recovery were not simulated.
