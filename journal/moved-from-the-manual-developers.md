# Internals, constants and rare cases from the developers' pages

These passages stood in `docs/developers/` until the manual was shortened for release 0.5. Each is given whole, under its page and heading, though the page may keep a part of it.

## From [bench.md](../docs/developers/bench.md)

### What a run assumes

- `--prover delay` makes the same proof, with the relation checked, and waits out the second instead of burning it. Real proving at the peak takes 1,300 cores. Verifying always burns CPU.
- An exporter has 8 proofs under way at most, and a bank 32, with either prover. With `--cores-by-traffic`, a busier party gets twice the cores that its mean rate needs.
- Each wallet has its own store, and starts as if it had been following the ledger. It reads the feed over its own connections, unless `--hosted` puts it on a host. Wallets in one process share the immutable public state.
- `--hosted` takes the quietest exporters, and `--light` the quietest of the rest. `--asleep` keeps some light wallets off until their first request, and `--wallet-mbit` slows each exporter's line.
- Requests reach a wallet by a function call, so the waits leave out HTTPS. `--real-wallet` includes it for the busiest party.
- A wait counts from the request's time in the workload, so a driver that falls behind hides nothing.

The peak with 3,040 wallets takes about 22 cores and 12 GB, and its p99 rises quickly if anything else uses the machine.

### The workload

`repay` has the form of `draw`, and `pay` and `release` that of `grant`. A bank's `share` includes the limits that it opened, and it accepts each payment that fits its line.
Opening balances are cut into eight equal notes, or `"small_notes":N` for a member's room. The report groups waits by the part of `ref` before its first hyphen,
so `FILE` is a file's rows, and `BESIDE` and `OWN` are single draws beside it by a colleague and by its uploader.

The check fails on a missing answer, a repeat with another outcome, a commit that overdraws, a refusal that was covered throughout its wait, and balances that the
answers do not add up to. What banks sent back is in `returned_room` and `returned_cash`.

### Owned history

`--history-notes N` first ages the ledger with filler, which has real leaves, nullifiers and feed files but no proofs. Only a test ledger takes it.
50 million notes take 19.5 GB whole, or about 4 GB on each of 60 validators once they are coded.
With `--owned-history` those notes are unspent in the parties' wallets, and `pledger audit` refuses the ledger. 50 million notes
give each of 3,040 parties 16,447, cut with no knowledge of the requests. A driver needs about 25 MB of memory and 9 MB of disk for each such wallet.

These wallets begin to merge notes only at the start, so a third of the first minute's transactions are merges, unless the workload begins with `--idle 120`.
Play the workload that the notes were cut for, since another asks quiet parties for most of their notes.

### On many machines

`bench/many-machines` plays a named case for two minutes, and kills the leader and a quarter of the relays after 70 s. `tenfold` is the target, and `tenth` a tenth of it. `rehearse tiny` tries every step on one machine.

Gather every machine's logs under one folder, and `bench/many-machines check BUNDLE FOLDER` reports the waits and each role's load, and checks every answer. The banks on one machine share a relay there, unless `lay-out` is given `--own-feeds`.
For another shape of run, use what the script calls: `pledger bench lay-out`, `play` and `check`, and `pledger age`.

### Smaller benchmarks

Each file in `bench/` says at its top what it measures. `bench/flood/run` plays a workload beside a member that floods the relays, and `bench/wallet-group` times a group's failovers.
`bench/overload` overloads or pauses real processes, and `bench/service` times a wallet's screens and long jobs.
`pledger bench subscribe` times the feed for many more readers, and `bench/etcd` runs etcd under a like load.

## From [consensus.md](../docs/developers/consensus.md)

An entry names batches by their ids, and enters a log only when that disk holds those batches. Nothing is acknowledged, voted or counted before it is synced.
The log is dropped once its entries are durable in seals, so a follower that is far behind fetches seals from any peer.

### Restarts

A restored disk image passes every checksum, so every start is a recovery. The node draws a nonce and is *recovering*, or *blank* if its disk was missing or damaged.
It signs a *rejoin*, which names that nonce and the one that it replaces. It is *trusted* once the rejoin has committed and is on its own disk.

The leader logs the bound, so it holds before any seal is read. A lower bound holds at once. One that is higher by `k` holds once `k` more than a majority have logged it, which is when the status shows that `k` may fail.

An old disk has forgotten its promises, so four more rules are needed:

- A recovering node's vote counts only under the nonce that it gave in that election's pre-vote.
- Its acknowledgements count only from its rejoin on, and a new nonce resets what it had matched.
- A vote is saved with the candidate's nonce, so a rolled-back leader cannot win its term again.
- A commit notice applies only to entries that were matched with that leader.

### Two copies of one node

A frozen machine that was replaced may wake and still believe that it is trusted. So only a node's newest start counts as trusted. Seals and a wallet group's store hold those starts, so a node that skips entries knows them too.
A start that finds a later one in its own log halts for as long as the leader hears that one, and then rejoins as after a restart.

### Signed votes

A term counts only with a majority's signed pre-votes for it, and a leader only with their signed votes. This *mandate* travels with the first message of its term, is saved with the term, and is shown again to whoever asks.
So signatures are checked in elections and for rejoins, and never in between. The members of a wallet group trust one another, and sign nothing.

- A pre-vote is given only for the next term, and only by a node that has lost its leader or sees that leader's signed resignation.
- A follower logs a rejoin only if its node has signed it, and it replaces that node's newest start.
- It logs a change of the voters only to a set that [an update](../docs/developers/consensus.md) names. Voters that were replaced elect nobody afterwards.
- It never gives up an entry that it knows to have committed. If its leader lacks one, it takes no more, and its status says so.

This is not Byzantine consensus. A validator that lies about its log can be elected once the leader fails, or spoil that election. As leader it can stall the ledger, or give followers different entries, and so reverse an answer that is not yet in a certified seal.
Two majorities of an odd number may share only the liar. It can then do that as a follower too, if the others are split, by acknowledging to one side and voting with the other. If it signs both sides' seals, [that is evidence](../docs/developers/validator.md).
A term can thus have two leaders. Once one falls silent, its followers drop what they have not committed and join the other.

### Elections

Random timers split the vote among 60. So candidates take turns, and give way to one with a longer log. Turns start
when the leader falls silent, or at once when its connection closes. A node that has been out of touch with a quorum for a second answers `unavailable`.

A leader that is alive but slow is replaced too. Followers elect another as soon as a leader that has been punctual is late. A leader that stays slow
times itself against a follower, and hands over if that one is far quicker, counting each one's waits for a CPU. Where all are as slow, as across distant sites, nothing moves.
A validator whose certificate has expired hands over too, since a peer that restarts could not connect to it. It still stands in elections, and if all have expired the lead goes round ever more slowly.

A follower reminds the leader of a batch that has waited for a second, and offers its body. If two more seconds do not bring it into the log, the follower leaves that leader for long enough to elect another. A liar could send them an old body, so the leader orders one again if half of the voters ask.
It also leaves a leader that still leads ten seconds after an act has removed it, unless the act removes half of the voters. Nothing comes of that unless a quorum does the same.

A disk that hangs reports no error, so a node is *stuck* once a write of its log, or its work on commits, has made no progress for three seconds. A node that cannot save its own vote does not
campaign again until it has, and one whose log is stuck backs no candidate. A leader that cannot apply commits resigns, and then campaigns only after the others. Its patience doubles with each resignation, so a cluster whose disks are
all slow still works. The margin counts a voter only if it has saved what the log held three seconds ago. On an idle ledger nothing is written, so a hung disk shows only at the next commit.

### Time

The leader dates a seal with the latest time that a majority of all the validators have reported, and always after the seal before. So a
minority of wrong clocks can hold the ledger's time back, but cannot move it forward. Nor can the leader: a follower refuses an entry that is dated over two minutes ahead of its own clock and of a majority's, and leaves a leader that sends one.
An idle ledger makes no seals, so a wallet that must know that a period is over asks
for an empty one.

At the time that an act has named as [a period's end](../docs/members/governance.md), the leader seals what it has ordered, dated just before that time, and then closes an empty seal. It orders nothing meanwhile, for up to half a second.

### Changing the validators

1. An update admits the joiners, which fetch the ledger and make their shards.
2. An update names the new voters, once every joiner is trusted and has its shards, and a majority of the new set answers. Enough of that set must also hold their shards for
   every majority of it to rebuild [old history](../docs/operators/history.md), so a removal can wait for validators that are down or rebuilding.
3. Consensus changes its voters in two entries: the old and new together, and then the new alone. Raft's usual change of one voter at a time loses commits once a disk comes back old.
4. An update drops the leavers, whose keys then count for nothing.

Anyone who has the charter can check the chain of updates, which every validator and relay serves. So a wallet can restore even when every founder is gone.
Lists of addresses in settings go by id, so they keep every founder, and need one address that still answers.

A bank's wallet refuses a change that cannot work, such as one with a used key, a taken address or too few operators. These limits remain:

- The old set must still be able to commit, so a change cannot end an outage. A joiner that never comes holds up later changes until an act removes it.
- A ledger has at most 255 validators in its life, since no id is used again.
- A majority must stay at least a third of the largest set that has voted, so that it can rebuild [old history](../docs/operators/history.md). After 60, that leaves at least 38.
  Joiners that never voted do not count: the leader records a *call-off* of them in a seal.
- A removed validator's keys must be destroyed, and any cache of the feed emptied. The keys of a majority of an earlier set can
  show a false chain to a reader that knows no later one. One founder's key can sign a false feed for a wallet that has not seen its removal.

### Disks from before a change

An old disk counts the voters of its day. So the bound on old disks is never above the largest minority of any set that has voted: three founders who grew to five can bear one old disk.
Every quorum of an earlier set then has an intact disk that holds the change, and that refuses a log without it.

Beyond the bound, earlier voters can be exactly as they were when they had to commit, so nothing can stop them for certain. Two rules make a second history unlikely.
A validator does not lead while it knows of an update that its log lacks, from its peers or from a file beside its keys. A trusted one may lack just the last, which a lying leader may have passed on and never logged.
And a validator takes no call from, and gives no seal to, a relay or a wallet that has seen more updates than it has.
If a second history arises all the same, each side keeps its own.

## From [formats.md](../docs/developers/formats.md)

Every format has a version, and a reader refuses one that it does not know. A validator halts, and a wallet stops, at what only a later release can read,
and each says why. Binary formats use the codec of `base/codec.h`, with little-endian numbers and lists behind a 32-bit count. A message's kind is its place in its variant.

### Versioned in another way

A wallet rewrites an older store once, when it opens it, and only its upgrade files know the old layouts. The benchmark's workloads and results are not kept between releases, and have no version.
Nor has `data/group.forming`, which lasts only until `group form` has finished, so finish that before an upgrade.

Two validators use the newest version of their messages that both speak. So a release that changes a message can join a running cluster,
as long as it translates in [`wire.h`](../src/operator/validator/server/wire.h). Changing what validators write in logs and seals takes a new ledger format,
unless wallets can pass over it, as they do a [call-off](../docs/developers/consensus.md) and the validators' [starts](../docs/developers/consensus.md).
The members of a wallet group link only at one version, which rises with that in `wallet_format`. So no member leads over a store that a later release has written.
Whether a part can go back to an earlier release depends on what it has stored, and the [changelog](../CHANGELOG.md) says so.

### The ledger's format

Format 3 keeps the sizes of a transaction and its rows, and changes these:

| Part | In format 3 | Where |
| --- | --- | --- |
| The peer tag | Is a [hint](../docs/members/pool.md#hints): 6 bits of the anchor's number, and 29 bits each for the sender and the receiver. The ledger takes each of those two parts as a request key | `ledger/hint.h`, `notes/hints.h` |
| The leaf | Covers both rows as well as the notes, so a row that is fetched alone is checked by its path | `ledger/leaf.h` |
| The peer box | Has one hash in place of the sender's two commitments, which leaves room for [loans](../docs/clerks/loans.md) | `notes/records.cpp` |
| The header | Ends with a running hash of the seals' [outlines](../docs/integrators/light-wallets.md#summaries) | `ledger/outline.h` |
| The scan file | Marks the changes that are running sums, which outlines leave out. It repeats a large public state by the count of rows, and not at each act | `ledger/seal.h`, `state_copies.h` |

Whatever was written in an earlier format keeps its bytes and hashes, and can still be read and audited. Its notes are spent under their old leaves. A test ledger's filler is in format 1, unless it is for light wallets.

### Fixtures

A fixture is what a release had on its disks when it was killed at work. Its test starts a copy, compares the answers with `expected.json`, carries on, and audits the ledger. `tests/upgrade` also takes fixtures across the switch.

| `scripts/make-fixture` | Keeps, in `tests/fixtures/` |
| --- | --- |
| `NAME` | A validator with an unsealed commit, a bank's and an exporter's wallets, and a backup |
| `clusters/NAME` | Coded history, changed validators and a wallet group |
| `unfinished/NAME` | Wallets with open requests, pairs that are half approved, and a file that is half entered |

At a release, make all three with its number as `NAME`. `PLEDGER` may name that release's program. Never write an old fixture again. To change a stored format, raise its version, and upgrade the old one when the store is opened.

`scripts/rehearse-upgrade OLD_PLEDGER` tests what fixtures cannot: it runs a cluster of the last release under load, upgrades its parts in the changelog's order, and switches it.

## From [note-choice.md](../docs/developers/note-choice.md)

### The judge

Each operation has one rule in `rules.cpp`, written over *counters* such as the room, the cash and what a line has available.
A rule yields the outcome, the bounds within which each counter gives that outcome, and the most that the request could take and give. Those amounts are in escrow until it is sealed.

One test then keeps every order. A request may pass another, and a transaction may be sent before an earlier one has committed, only if its bounds hold whatever the escrow of the earlier ones does, and it leaves theirs alone.
Far from a limit everything passes. Near one, the proofs still overlap and only the sending is in order. A refusal travels in the transaction of its neighbours.

A request's turn is saved before its transaction is sent. After a restart the admitted requests go first, in that order, since any of them may still be on its way.
One that had passed an earlier request takes its turn again if its result would now differ.
If a cut or another copy takes the balance of a request that a later one of its clerk is passing, it is refused, and does not live off that one.
A start looks at about a thousand waiting requests at most. It reads each file through a cursor, behind which it keeps only the sum of the rows that wait for an approval.
Whatever one clerk has waiting beyond 64 requests is taken up like a file.

### The planner

A spent note comes back as change after a *turnaround* of about 1.3 s: a proof, a commit and a seal.
Most rules exist to keep a request from waiting for one. `planner.h` names the place of each.

- **Sharing and netting.** A transaction takes as many requests as [fit](../docs/members/pool.md), and needs notes only for their net amount.
- **Returns.** The returns of payments and releases get at most every other start while anything else can go.
- **Claim in turn.** A request that cannot go yet claims the notes that it will need, and later requests leave those alone.
  A claim of over six notes starts merges, which leave alone the notes that would cover the first request.
- **Reserved cash.** A bank's [reserve](../docs/clerks/lines.md) is its newest cash, and only a return takes from that. Two copies of its wallet that
  would together spend too much therefore need the same note, and the later request is judged again.
- **Supersede.** If a request needs the notes of a proof that has just begun, one proof for both replaces that.
- **Shape.** Spare inputs merge notes and spare outputs split them, so that each busy core has its own. In a rush an output is cut into [pieces](../docs/members/pool.md), so one turnaround supplies every core.
- **Idle merges.** On a random timer, a wallet without recent requests merges down to the six notes that one transaction can spend. One that has kept over 12 cores busy keeps a note for each, up to 36.

### Limits

- A request takes one turnaround if it needs up to 6 notes, two up to 36, and one more for each factor of six, if it has a core for every six notes.
  With fewer, it takes a proof for every five notes, divided by its cores: 35 s for 1,296 notes on 8.
- A bank sends one transaction for each counterparty, so its file takes a second for each row, divided by its cores.
- A draw-and-pay has its bank as counterparty. So where a file's rows must run in order, each change of bank takes a proof.
- If a bank's payment needs merges, or cash that it has just drawn, the notes of its undecided payments are merged first. That takes a minute for 2,000 of them on 8 cores.
- Merging 16,000 notes takes most of an idle day.

### Trying a policy

`planning_bench` plays a [workload](../docs/developers/bench.md) through the judges and planners alone, on virtual time, and checks every answer.

    build/pledger bench generate --workload day.jsonl --headroom 1.2 --files 4
    build/planning_bench day.jsonl --trace exporter-0001

## From [real-prover.md](../docs/developers/real-prover.md)

`proof/proof.h` has the interfaces to replace. A relation is a function from a witness to the one statement that it allows, so a circuit must compute that function.
A proof has 192 bytes, as in Groth16, and a larger one needs a new ledger format. The pool's relations share one contract id, so they need one verifying key between them.

### The relation is far larger than one second

At its fullest, the pool's relation hashes 1,009 blocks with SHA-256, of which 576 are the six paths through the note tree (`build/notes_bench --benchmark_filter=build_and_check`).
SHA-256 is commonly put at 25,000 to 30,000 constraints a block, and a core proves on the order of 100,000 a second. So a
direct circuit would take minutes. Every wait in [performance.md](../docs/performance.md) assumes one second, and none has been measured with a real prover.

| Today | In its place |
| --- | --- |
| SHA-256 | A hash made for circuits, such as Poseidon, which is slower for validators and wallets |
| X25519 and ristretto255 | A curve over the proof system's own field |
| ChaCha20-Poly1305 for boxes, and AES for tags | A cipher made for circuits. Unproved boxes would let a sender make a note that its receiver cannot find, and make statements incomplete |
| Normalising and packing references | Requests of fixed width. Spelling can be left to the wallet, since a second spelling harms only its own member |

We estimate that this would take seconds, and nothing of it is built. It changes every commitment, and a ledger on which mock proofs were ever valid cannot
show that none was forged. So real money should start on a new ledger.

## From [storage.md](../docs/developers/storage.md)

### The files

| Name | Holds | If it is damaged or lost |
| --- | --- | --- |
| `log-N` | Consensus state and bodies | The disk becomes blank, and the rest of the log is set aside |
| `newest-log-N` | Where `log-N` ends. Its name says that `log-N` must exist | It is made again |
| `seals-N`, `index-N`, `repair-N` | Whole seals, their places, and mended copies | The seal is fetched from a peer. The copy must have the hash that the next seal or the ledger's head gives, so damaged seals in a row are mended from the newest down. A start that meets one after its checkpoint catches up from there, towards the disk's own later seals |
| `certificate`, `certificates-N` | The newest [certificate](../docs/developers/validator.md), and one for about every 64 seals | A later certificate covers the same seals |
| `attesters-N` | Who attested each batch, for the seals that this validator replayed. It is never served, since a relay could match it to callers | Other validators have their own |
| `cache-start-N`, `cache-seals-N`, `cache-rows-N`, `cache-summaries-N` | The [cache of rows](../docs/developers/validator.md), from seal `N` | Light wallets ask another validator |
| `bad-proof` | Where a [bad proof](../docs/developers/validator.md) is. Each start verifies it again | The peers tell it again |
| `rivals` | A certificate that contradicts this disk's seals, and the disk's own side. The validator stays halted while it is there | It halts again when it next sees such a certificate |
| `kept-checkpoint-N` | A checkpoint that was [set aside](../docs/developers/storage.md). The runs below `N` are kept with it | Nothing, if peers are sound |
| `snapshot` | What a blank peer can start from | None is offered until it reads again, or until the next segment |
| `validator-set` | The [updates of the validators' set](../docs/developers/consensus.md). The keys' folder has a copy | It is written again |
| `suspect-runs` | Nothing. It makes the next start read every run, since a read of one has failed | Nothing |
| `address`, `spare-N`, `draft-*` | Hints and scratch files | Nothing |

A blank validator's vote does not count towards an ordinary majority until it has rejoined. Each file has a [version](../docs/developers/formats.md), and what is read back is checked against a CRC-32C.
In these names `N` is twelve digits that begin with a zero. So a validator leaves an operator's file such as `snapshot.tar` or `log-202701071200` alone.

A file whose inode is damaged cannot even be removed, so it counts as a crash of that validator. The validator changes nothing, and exits with the file's name and [the runbook's step](../docs/operators/runbook.md).
If an inode only cannot be read, which may pass, it says the same and keeps trying.

### Reads that fail

A read error may pass, and shared storage may give it to every validator at once. So a validator that cannot read a file as it starts changes nothing, and tries again twice a second. Its status names the file.
The file counts as damaged only after five seconds, and only while the others have a leader, or at least half of the voters are heard from and are not blank. So read errors never make a majority blank.
After a change of the validators, the voters are those of the furthest log that could be elected, and during one, half of the old voters and half of the new must be heard.
With too few peers, the log and `identity` are kept however long the errors last. Any other file then counts as damaged after two minutes.

A validator may be wrong to count on its peers for those other files, so it starts without them but destroys none:

- Seals and indexes stay as they are, and an entry that cannot be read still counts. A peer's copy of a seal goes into a file of its own.
- A checkpoint that cannot be used is renamed to `kept-checkpoint-N`, and its runs stay. Each start takes it back if it is newer than the one in use, and it, its runs and its recent seals can all be read.
  It is removed once a checkpoint that is as new is durable. Until then no whole seal is dropped, no second checkpoint is kept, and the disk needs room for two sets of nullifiers. If it has none, and the other validators are ready, remove that file and restart the validator.
- A validator that lacks seals and gets none from peers tries its own disk every few seconds, and starts again from it once that would get further.

### What is durable, and when

1. The log syncs each group of records, and then its new end in `newest-log-N`, before anything in it is acknowledged. A bad group past that end is a torn write, and is dropped.
   Any other bad or missing group is damage, and so is a missing segment. A copy of a running validator's folder, made file by file, may therefore start as blank.
2. Another thread syncs each seal before it is signed. The log is dropped only behind a certificate that is synced too.
3. A checkpoint is saved now and then, once its seals and runs are synced. A restart loads it, and absorbs the seals after it.

Each sync reads its blocks back around the page cache, since a thin volume that runs out of room may drop part of a write and report success. A sync whose blocks cannot be read has failed.
If the kernel does not promise such reads, as for ext4 with `data=journal`, the log says so and the status has `checks_syncs: false`.

On a full disk nothing unsaved is acknowledged, and the write succeeds once there is space. After a failed sync Linux keeps the bytes in memory and never writes them,
and on ext4 writing them again in place does not save them either. So a write that failed is tried again in another file, and each start drops the cached pages of the newest
segment and index before it reads them. It then builds only on what a reboot would show.

ext4 may also go on listing blocks of a failed write as waiting for a place on the disk, and fail every read of them until it is mounted again. So whoever drops a file's pages in order to write it, as a validator, a group's member and a wallet do,
makes holes of the blocks that still wait after a successful sync and cannot be read. A new mount would show the same holes. A block that has a place on the disk is never touched, whether or not it can be read.

### The nullifier set

An entry has the first 16 bytes of a nullifier, and its position. A transaction's first entry also has part of its id, which is how a resent transaction
finds its receipt at any age. Entries are placed by a secret hash, so nobody can crowd one file.

New nullifiers become a *run*: a file of pages, with a Bloom filter in memory. Runs form a tree of hash ranges. When a range has four runs, they are merged and split
among its four children, so every merge is small, and a lookup probes only the filters on one path.

A whole filter takes three bytes an entry, so the default `filter_memory_mib` holds a billion entries. Beyond that, filters are thinned in memory, down to a quarter, and more lookups read the disk. Each such read starts when the body arrives.
A restart with more memory makes them whole again. Beyond four billion, the fullest ranges lose their filters for good, and a lookup in them costs one more read. Those ranges are rewritten as the set grows, so raise the setting before then. No commit waits for a merge.

### Audit

This judges every record again from the genesis, verifies every proof, and requires each seal to come out as it is stored. It prints the newest certified seal and its digest, or names the first fault and exits 1.
Seals that keep the rules and have no certificate at all make it exit 3. If two folders, or the two sides in a halted validator's `rivals`, are certified and differ, it names everyone who signed both.
It changes nothing, so a running validator's folder will do. Coded seals are rebuilt from the folders' shards, or read from a running validator if there are too few.

Transactions that did not commit are not stored, so they are not judged again. Filler is accepted only on a test ledger.

## From [sync.md](../docs/developers/sync.md)

The [wallet](../docs/developers/wallet.md) stands on three layers under `src/member/wallet/`. `link` gets a call answered, `sync` follows the feed and finds the member's rows, and `store` keeps
tables and history. In `sync`, a *source* fetches, checks and searches seals, and the *applier* tells the wallet of them and keeps its paths. This page has the source that reads every row. [A light wallet](../docs/integrators/light-wallets.md) has another.

### Calls

A call is encrypted to one validator and sent through a near relay, and goes on until it has a final answer. Every copy carries the same record, so at most one takes effect.
If an answer is late, the wallet sends a *hedge*, which is a copy to another validator. After an error it tries others, with growing pauses.

A transaction goes to a random validator among those that have lately answered quickly. The Confirm that is sent beside each proof finds one, even for a quiet wallet.
For its first seconds a call's copies keep to the wallet's [three relays](../docs/operators/relay.md). Then they take every relay in turn, so while any relay works the wallet finds it.

### Overload

Three things keep a wallet from answering overload with more load.

- **The pace** is the least gap between a wallet's transactions that are not full. Validators, and relays that have `feed_mbit`, publish the pace that they can bear, so transactions get fewer and fuller.
  A wallet follows the median of three validators and the lesser of two relays, so one that lies cannot slow it. It also slows down when it falls behind the feed. Every part has the metric `pace_seconds`, which is zero without overload.
- **The cap** limits its transactions in flight, by its own recent commits. What waits is then not yet proved, and cannot go stale.
- **The retry budget** pays for every copy of a call after its first. Answers earn copies, so in an outage a wallet sends only a few a second.

### The feed

A wallet asks two near relays for seals in turn. A late request goes to the other one too, at first only for the header, so that a seal which is late for everyone is not fetched twice.
How long to wait is learnt from the quicker relay, so one relay cannot teach a wallet to wait for it. While seals come at all, it seldom joins a new relay, since handshakes would make slow relays slower.

The wallet checks each file's hash, the link to the seal before, and that the leaves give the root. It applies a seal only once a [certificate](../docs/developers/validator.md) of the present voters covers it.
The certificate comes in the same reply, whatever the seal holds.

Few old seals have a certificate of their own. The others come with one validator's signature, and wait for a later certificate. If that does not cover them, the wallet drops them and reads again.
Only a restore applies them at once, and it shows nothing until a certificate covers them. A wallet stops with `feed_contradicted` if a certificate contradicts a seal that it has applied.
Run `pledger audit`, and then restore that wallet from its seed.

The last seal that a wallet saved often has something in it for that wallet, so no request may depend on it. A restarted wallet therefore reads on from its last *waypoint*, on a
schedule of seals that is the same for every wallet. The waypoint may be from before a change of validators, so the wallet also saves each update of their set as it learns of it.
After a restart, a wallet without relays says in its first call and read how many it has seen, and [founders on old disks](../docs/developers/consensus.md) refuse it. A relay states its own count.

### Which files

| Wallet | Fetches detail files |
| --- | --- |
| An exporter's, with its own store | From its waypoint until a window of roots after the next one. Nothing that it made before it stopped can commit later |
| An exporter's, with an empty store | From the member's admission until a window of roots after the start |
| A bank's | Always, since it reads its payments from them |

An old backup, or a second copy of a wallet, may meet one of its member's transactions outside that span. It goes on fetching as if it had found nothing, and later *turns back* to its waypoint and
reads again with details. Beside a second copy it then reads details until it is restored from the seed. [Who learns what](../docs/privacy.md) lists what this shows.

### The members

A bank and a host keep every member's record. Above 4,096 members, an exporter's own wallet keeps only the banks' and its own, with their paths in the registry's tree. It asks for none of them:
whatever changes a record also publishes the old one with its path, which is enough to check the act and to mend the other paths. Such a wallet lists no other exporters, and cannot propose an act about one that is a member.

### While the ledger is stopped

A wallet goes on taking requests, and they stay `pending`. One that restarts meanwhile does the same after two seconds, and answers about the requests that it knows.
One of two copies waits for the ledger instead, since the other may have answered any request.
Until it has caught up, it cannot tell whether its disk was put back, so some calls get `catching_up`:

| Call | Why |
| --- | --- |
| Approvals, acts, disclosures, and a question about a reference that it does not know | The store may be an old image. If it turns out to be one, what was entered meanwhile waits for the [confirmation](../docs/operators/runbook.md) |
| Balances and history | They could show less than another member or copy has already seen. The Overview, `pledger wallet last-known` and `/v1/history/last-known` show both as of its last seal, with that seal's time |
| A request that was under way when the wallet stopped | Answers are given before they are saved, so it may have had one. This does not apply if the wallet had gone a second without an answer |

Nor does it tell anyone to wire until then.

### After a recovery

A [recovery](../docs/operators/runbook.md) keeps the ledger up to one seal. The wallet learns of it from a relay, and from then on ignores the old validators. It then looks for all that it had shown in the recovered ledger, and `checking` is true until it has done so.
It may restart itself for that, which signs its clerks out. If it finds everything, it goes on by itself. Otherwise it answers `recovered` to new requests until an administrator has gone through the losses, on the page or with:

    pledger wallet recovery                  # Lists them. --all adds those that were confirmed.
    pledger wallet confirm-recovery --yes

A wallet that had read seals which the act leaves out reads the ledger again from its member's admission. That takes as long as a restore, but it keeps its clerks, its requests and who entered what.

### Restoring, and new members

A wallet with an empty store reads the ledger from its member's admission, and so finds every note and every answered request. An interrupted restore goes on from its waypoint.

It can skip what came before because some seals also hold, in their detail file, the whole public state from just before them. While that is under 64 KiB, every act has it. A larger one is copied once in
262,144 rows or more, so that it costs at most 16 bytes a row. The wallet does not check the acts that it skips. It skips none that changes the key of the pool's total, and no stretch
in which a period ends, so it lists every period. Where copies are rare, that can leave most of the ledger to read. Format 1 has no such states, so founders and members from before the switch restore from the genesis.

### Fetching and applying

Applying a seal takes longer for a member that has much in it, so fetching never waits for that. A seal that has been checked and searched waits in a queue, with only its leaves, its public changes and the member's own rows.
Until a wallet has fetched up to where the ledger was at its start, it applies seals only in a pause at the end of every half minute, in which it asks for no new range. Its log says how many records it has fetched, and how many it has read.

The queue overflows into a file in the data folder, which has no name, is encrypted, and goes when the queue is empty or the wallet stops. It takes about 32 bytes for each of the ledger's rows, and the member's own rows, but never more than half of the free room.
If it cannot be written, the wallet logs a warning and fetching waits for applying, which [a relay can see](../docs/privacy.md). If it comes back damaged, the wallet reads again from its waypoint without it.

### The store

| Fault | The wallet | Its operator |
| --- | --- | --- |
| A sync fails, or new pages then read back as zeros, as on a full thin volume | Writes nothing more, since Linux may have dropped the data. Each start drops the cached pages of the store and its log, and keeps the log until it has read back what it copied from there | Mends the disk, and restarts it |
| A read fails | Writes and shows nothing more | Checks the disk, and restarts it. If that lasts, the page is damaged |
| After a crash, a read of `wallet.db-mark` fails | Does not start, and leaves its files as they are | Checks the disk, and restarts it. If that lasts, restores a backup |
| A read or a backup meets a damaged page | Writes and shows nothing more | [Restores a backup](../docs/operators/runbook.md) |
| After a crash, its log `wallet.db-wal` is damaged, cut short or missing, or was written for another `wallet.db` | Starts without those writes, and [counts as restored](../docs/integrators/wallet-service.md). A log that cannot be replayed is kept as `wallet.db-wal.set-aside`. It does not start while it cannot record that in `data.generation` | Confirms the restore |
| The same, if the crash came while the log was being copied into `wallet.db` | Does not start, since the store is damaged, and leaves its files as they are. A member of a group takes a copy | [Restores a backup](../docs/operators/runbook.md) |
| The inode of `wallet.db` or of its log is damaged | Does not start, and leaves its files as they are. A member of a group takes a copy | [Runs `fsck`](../docs/operators/runbook.md) |
| The inode of `wallet.db-mark` is damaged | Uses `wallet.db-mark2`, which stays until the inode is mended. A lone wallet counts as restored once, since nothing says whether its log is whole | Confirms the restore, and runs `fsck` |
| One of those inodes cannot be read, or the file system has turned read-only | Does not start, even in a group | Runs `fsck` |

Its size follows the wallet's own notes and history, and not the ledger's. It keeps about 2 kB for each of the member's transactions, for [receipts](../docs/members/disclosure.md).

## From [testing.md](../docs/developers/testing.md)

| Where | Finds |
| --- | --- |
| `tests/api`, `tests/browser` | What programs and clerks see of real wallets |
| `tests/hosting` | A real host that is joined, killed, lost and left, and what its members can do to each other |

[Known faults](../tests/known-faults.md) of ledgers and of Raft libraries are listed with the test of each. A test of an open bug is marked as expected to fail, by
`testing::expect_known_bug` or `known_bug` in Python. The browser tests drive Chromium, or with `BROWSER=firefox` and a `geckodriver`, Firefox.

### Longer runs

    scripts/properties [ROUND...]     # the property tests with other seeds
    scripts/alerts [STORY...]         # gives each alert its cause on a running cluster: 8 minutes
    scripts/race-check                # real clusters under ThreadSanitizer
    tests/fuzz/run wallet_api 600     # or any other fuzzer in that folder
    build/order_sim 5 1 10000         # random storms of five consensus cores
    build/order_sim 3 1 10000 copies  # the same, with frozen machines that are replaced and then wake
    build/order_sim 5 1 10000 bounds  # the same, while the bound on old disks changes
    build/voters_search ABCD ABC      # every state of a small model of that change of voters
    SEEDS=0:4000 PLEDGER=build/pledger /usr/bin/python3 tests/workbooks/workbooks_test.py
    PLEDGER_FEED=light ctest --test-dir build -R page_test   # a test of the API, the page or faults, with light exporters

### The simulator

In a seed, four parties enter at least 100 orders while the banks govern and [faults](../tests/sim/faults.h) strike networks, disks, clocks and processes. Then the faults end, and every order must be answered.
Last, [one lasting fault](../tests/sim/lone_faults.h) gives a minority of the validators hung disks, bad sectors or poor links. Commits must go on, and no status may hide a hung disk.
[`report.h`](../tests/sim/report.h) lists the promises that are checked. `scripts/planted-bugs` shows that those checks can fail, by planting each of a set of bugs and requiring some seed to find it.

The simulator has no sockets, TLS, HTTP, SQLite or clerks' service, and finds no data race. Its load is light and its proofs cost nothing.
`pledger_sim` also replaces X25519 and Ed25519 with cheap stand-ins, where `simulator_test` uses the real ones.

### A validator that lies

With `--liar` only validators run, and one of them, the leader or a follower, alters what its true program sends. It has its own keys and no others.
It changes or invents any field of any message, by reflection, and plays [tricks](../tests/sim/lying/tricks.cpp) such as giving followers different entries. Meanwhile others are paused, cut off, restarted or wiped, but never so many that they and the liar are half.

[The oracle](../tests/sim/lying/oracle.h) counts the signatures that it overhears, and takes the liar's as given. It judges every seal that a majority could certify, and every seal that was served.
Then the banks remove the liar, which may lie on, and the operators [follow the runbook](../tests/sim/lying/aftermath.cpp) until the rest commit. The liar sends no floods, and lies to no wallet or relay.

### The judge's model

`judge_sim` plays random histories through the API of one party's real wallet, on virtual time. They have approvals, overlapping and retried files, pairs, cuts, stops, freezes, power cuts, late transactions and a second copy.
It then holds the ledger and the answers to [a model of the rules](../tests/judge/books.h), which must explain every outcome by [some allowed order](../tests/judge/one_by_one.h).

A request may pass its line only if it left the wallet before the wallet could know of the cut, the stop or the other copy's request that made it do so. The model has no suspensions, restores or groups.

### The fault harness

| Fault | How it is made |
| --- | --- |
| A disk is full | Its `tmpfs` shrinks |
| A disk hangs, or has a bad sector | Each part preloads [a small library](../tests/faults/bad_disk.c), which the harness compiles with `cc`. It sees reads and writes at an offset, and syncs, but not files that are read through `stdio` |
| A link is cut, thin or long | The router drops packets, throttles them, or passes them through [a delay line](../tests/faults/delay_line.py) |
| A name server is silent | Validators and relays are known by name, and the harness runs [both name servers](../tests/faults/names.py) |

In a tour each fault comes alone. If it leaves a majority sound, commits and answers must go on while it lasts. A hung disk must also show in `ready` and `may_fail`.

    scripts/faults tour                     # each fault once and alone: 4 minutes
    scripts/faults storm --seed 7           # up to four faults at once, for 90 s
    scripts/faults storm --mixed            # also loans, light wallets, and a host with its faults
    scripts/faults soak --rate 300          # 20 storms on 3 to 7 validators: 40 minutes
    scripts/faults edge --validators 60 --rate 500 --seconds 50

A run that breaks a promise keeps its record, logs and disks. One that meets no case of a promise that it was meant to try fails too. A seed fixes the choices but not the
timing, so a failure may take several runs to come back. The promise check can also [watch a cluster on other machines](../tests/promises/README.md).

## From [validator.md](../docs/developers/validator.md)

A validator takes encrypted calls from wallets, has their proofs checked, orders them with the others,
replays that order on its ledger and serves the seals. It knows nothing of any contract, but for the time at which an act has said that a period ends.
[Consensus](../docs/developers/consensus.md) and [storage](../docs/developers/storage.md) have their own pages, and `pledger config validator` explains the settings.

### The way of a transaction

| Step | Under `src/operator/validator/` | What happens |
| --- | --- | --- |
| Take | `intake/` | The validator that was called, the *origin*, opens the envelope. It first asks its own ledger, so that what cannot commit costs the cluster nothing |
| Sign | `batches/` | The origin and a nearby validator of another operator verify each proof as it joins a batch. Both sign the batch, with the sum of its ciphertexts |
| Spread | `batches/` | The signed batch, a *body*, goes to everyone. The origin reminds the leader until it is in the log |
| Order | `commit/` | The leader logs the ids of the bodies that it holds. An entry and its bodies reach each disk in one synced write |
| Replay | `commit/` | The ledger judges the records on its own thread, and adds them to the coming seal |

`replica` connects these jobs on one thread, which makes every decision. `supervisor` makes a new replica whenever the ledger is opened again, while `commit/voter`, with the core and its log, lives on.
A validator with no ledger still votes, but counts in no margin and leads only until another can. Proofs run at a lower priority, and sampling and coding below those, so that votes go first.
The genesis sets how many operators sign. With `all`, every validator verifies every proof.

A co-signer that is further behind than the origin declines, and one that is late is replaced.
Receivers usually check no signature: the TLS connection stands for the sender's, and the co-signer adds a MAC for each receiver.
If the leader brings a body that only its own operator has truly signed, a follower verifies the proofs itself.

Replay keeps the [request keys](../docs/developers/wallet.md) of the window of roots in memory, about 1.3 KB for each transaction, and reads them back from the seals at a start.

### Cadence and couriers

Each body and each broadcast of the leader costs every validator a packet, whatever its size. The *cadence* gives those a share
of the cores, less what the ledger's present rate needs. So batches are larger and rarer on a small or busy machine, and also while they meet queues.

On a small machine at a moderate rate, that would mean long waits for nearly empty batches. Origins then hand their bodies to a *courier*,
a nearby validator whose turn it is, which checks them and sends everyone several in one packet. If it loses one, the origin's reminder has the leader fetch it.

### Answers

[The architecture](../docs/architecture.md) lists them. A validator says `busy` when its disk is below the reserve, its verifiers are behind, or too much is pending.
A `Confirm` call is answered once a quorum has vouched for the commit index and this validator has replayed that far.

No receipt or confirmation leaves a validator until a peer's hash of the same results equals its own. So one validator with faulty memory
or a different build gives no wrong answer. That answer holds against crashes. Only a certificate holds against a liar.

### Certificates

Signatures go to the leader, which sends the certificate back. A validator that waits too long asks everyone and counts for itself, so no leader can withhold one.
Among more than 16 voters, one whose feed nobody reads checks only every second to fourth. After five seconds with no certificate, a validator takes no more calls.

When the voters change, the old ones certify up to the seal that names the new ones. These sign only after they have seen that certificate, and begin with the same seal.
Consensus changes its voters once they have done so.

Each validator compares its seals with one peer's certificates after another. If a certificate contradicts them, it **halts and erases nothing**, and writes both sides to the file `rivals`.
If its own side is certified too, the ledger has forked. That file then names everyone who signed both, and each validator that sees it halts too, unless it has a certificate from later voters.
If the voters have changed on one side, it may name nobody. The outgoing voters' last certificate is kept for good, so an audit of both sides still does.
[The runbook](../docs/operators/runbook.md) has the steps.

### Sampling proofs

The operators who attest a batch may lie together. So each validator verifies a secret sample of the proofs that commit, about 100 a second, on at most a quarter of a core.
With fewer than four cores it uses a sixteenth of them, and validators on one machine share one sample. `sample_chance` shows the share that it draws, and `sampling_cpu_seconds_total` the cost.

### Catching up and repair

| Trouble | What the validator does |
| --- | --- |
| It lags by more than the leader's log | It fetches seals from other peers, at a limited rate, and takes each only if headers link it to a certificate. If that takes long, peers stop sending it new bodies, which the seals will bring |
| Its disk is empty or far behind, and some history is coded | It takes a [snapshot](../docs/operators/history.md), and then rebuilds its shards |
| The log cannot be written | It acknowledges nothing, and keeps trying |
| The log is damaged, or a file of it is lost | It sets the log aside and rejoins as blank |
| A later copy of it has started | It [halts](../docs/developers/consensus.md) while that one runs |
| Every validator's nullifiers are damaged, and some history is coded | It [makes them again](../docs/operators/history.md) from the shards |
| The archive or the nullifiers fail | It opens its ledger again. Meanwhile it votes and stays trusted, unless its log has lost something too |
| A seal is damaged | It fetches a peer's copy. If the seal is in the window of roots, it replays nothing until then |

In each of these states it still gives its peers the seals, headers, certificates and shards that it has.

### The cache of rows

[Light wallets](../docs/integrators/light-wallets.md) need single rows with their paths, and summaries. The *cache* gives those for the seals that the validator has whole, from format 3 on. It is an index of 170 bytes for each row,
written as each seal is made, on threads for which no commit waits. It is not synced, so a start makes its newest part again from the seals.

| A `Fetch` of | Is answered |
| --- | --- |
| A row | 20 ms after it came, and as missing if the disk was slower. So a relay cannot tell the row's age |
| A path | Once the row is sealed, or as missing after a second |

Replies of one kind have one size. `cached_rows` says how many rows' seals stay whole after they are [coded](../docs/operators/history.md). A light wallet that was off for longer reads the older part in full.

| Transactions a second | 70, an ordinary day's mean | 1,500 | 14,000 |
| --- | --- | --- | --- |
| The default of 67 million rows, or 230 GB, lasts | 11 days | 12 hours | 80 minutes |

While the disk has less than eight times `disk_reserve_mib` free, the oldest of those seals go. A validator that has lost its cache, or has taken a snapshot, begins a new one. `pledger_validator_cache_first_position` shows how far back it reaches.

### Routes

| Route | Gives |
| --- | --- |
| `POST /v1/call/ID` | An encrypted reply |
| `GET /v1/seals/FIRST/COUNT/PART` | Certified seals |
| `GET /v1/newest-seal` | That seal's number, or 503 outside a quorum |
| `GET /v1/validators/FIRST` | The signed [updates of the validators' set](../docs/developers/consensus.md#changing-the-validators) |
| `GET /livez`, `/readyz` | 200 while it runs; while it is a trusted voter in a quorum, with all its seals and shards, and a disk that keeps up and has room |
| `GET /v1/status`, `/metrics` | JSON; Prometheus text |
| `POST /v1/testimony` | Its log and certificates, for a [recovery](../docs/operators/runbook.md#recovering-the-ledger) |

| Route | Gives |
| --- | --- |
| `GET /v1/seals/FIRST/COUNT/PART` | Certified seals. A later one is awaited briefly, and then gets 204. For that one a validator outside a quorum, or a crowded leader, says 503 |
| `POST /v1/testimony` | Its log and certificates, to another validator that [drafts a recovery](../docs/operators/runbook.md). It refuses while the ledger commits |

`pledger_validator_stage_seconds` shows where a commit's time goes. Its stages `queue`, `check` and `order` add up to `total`, and `loop_lag` is the wait for a CPU.
Beside the [alerts](../docs/operators/operations.md), watch `restarts_total` for a failing disk and `bad_messages_total` for a faulty peer.

### In tests

A `Node` touches the world only through [`ports.h`](../src/operator/validator/ports.h), so unit tests and the [simulator](../docs/developers/testing.md) run several on one thread in virtual time.
`bench/validator/carry` measures what other validators' transactions cost a real follower, by thread.

## From [wallet.md](../docs/developers/wallet.md)

### Exactly once

Keys are short, so two may match by chance, and the wallet then tries again until the other has expired.
If a wallet cannot open one of its own rows, it cannot tell which requests that answered. It stops with `unreadable_row`, and must be restored from its seed with the newest release.

### Whose request it was

A transaction's salt holds a keyed digest of its entries' clerks and times, and names the store that made it. So a wallet that restarts, takes over or is restored knows which
of its saved requests it got through itself. It names no clerk for another copy's, or if it lacks some of the transaction's entries. An acceptance that may be its own all the same has [`(unknown)`](../docs/clerks/lines.md).
The salt also gives the seal of the transaction's root. An acceptance counts as a running copy's only if the ledger got that root after this wallet had caught up, since a lost attempt can arrive at any time while its root is good.

Entries are durable before they are sent, so a store that finds its own name on requests that it lacks [was put back](../docs/integrators/wallet-service.md).
A group's members share one name, and a restored store takes a new one. Two stores have the same name by a chance of one in 16 million, and one of them then counts as restored once.
Without the spending key, all of the salt looks random.

### Refusals, rejections and withdrawals

A refusal is sent only once the wallet has read up to a position that a quorum confirmed after the
request came. The reason must hold there or later, counting the requests that were admitted before it into its own transaction. A request that must fit a line waits for the same. Every transaction asks for that confirmation, so the calls
do not show which are refusals.

### Long work

Exports, uploads and other long jobs run in *slices*. One `Slicer` gives them all a third of the wallet's loop, in turn, so that clerks' calls get through between them.
A job waits while its client or the disk is behind, and stops when its caller leaves.

### The provers

Proofs start evenly spaced, one for each core in a proof's time, and each takes the requests that have
gathered since the last. When the ledger [is overloaded](../docs/developers/sync.md), the gap widens and transactions get fuller.
If proofs run long, as beside a busy neighbour, the wallet logs it and makes fewer at once, so that none outlasts its root.
