# Internals of coded history, relays and hosts, and operators' rare cases

These details held at release 0.5, when they were moved out of the operators' pages to keep the manual short.

## Coded history

The leader names the oldest uncoded seals as the next segment, so give every validator the same budget. Each validator hashes the segment, computes only its own shard, checks that by decoding it, syncs it, and signs for it.
Once so many have signed that every majority has `k` of them, which is 49 of 60, a seal records the segment. Only then are its whole seals removed.
So whole seals pile up while too few validators are up.

A segment holds all its scan files, then its detail files, its evidence files and a table of their sizes and checksums. That is cut into stripes of `k` blocks, so a range of scan files costs only its own stripes.
Its *description* has the hashes of the first `k` shards, which hold those bytes unchanged, and the hash of the description before it. The ledger keeps only the last hash, so its state does not grow.
A segment keeps its `k` for ever, and a validator that joins later makes one more shard of it.

## Snapshots

A validator that is blank or far behind does not replay coded history. Each seal that records a segment also records the hash
of the ledger's state, nullifiers included. The validator fetches that state from one peer, and changes nothing until certified seals show that it has that hash and follows the disk's own history. It then fetches the later seals. Its shards come last.
One that has a log goes on voting meanwhile, and keeps its standing.

Every validator's nullifiers may be damaged at once. Each is then left before seals that it has dropped. One that stands there for two seconds, and hears from a majority that none has got further, makes its state again.
It reads all history from the shards and replays it, keeping no seal, up to the newest seal that recorded a segment. The result becomes its checkpoint only if it has the hash that this seal recorded, and until then nothing on its disk is replaced.
It then has a snapshot for the others.

This takes as long as replaying all history, and a restart begins it anew. So it is given up as soon as a peer has got further, or the [kept checkpoint](../docs/developers/storage.md#reads-that-fail) can be read. The log says how far it has come.
The validator needs `k` shards of every segment, and room for a second set of nullifiers.

## A relay's routes

| Request | What the relay does |
| --- | --- |
| `POST /v1/call/ID` | Passes the path and the body to that validator, once, on a connection that all members share. Answers 503 at once while that validator is lost, and 413 over 513 KiB |
| `GET /v1/seals/...` | Answers from memory, or holds the request until the seal exists. Older seals come from validators. Answers 429 at once if it has no room |
| `GET /v1/validators/N` | Gives the [changes of the validators](../docs/developers/consensus.md#changing-the-validators) that it knows |
| `GET /v1/newest-seal` | Gives the number of the newest seal that it has published |
| `GET /readyz` | 200 if some validator is in a quorum, and has every change that the relay knows. Wallets use it as a ping |
| A request past a [member's limits](../docs/operators/relay.md#limits-on-a-member) | 429, after a short pause |
| Any request under a `barred` name | 403 |
| Anything else | 404 |

## A relay's feed

The relay polls two near validators for each seal's header and [certificate](../docs/developers/validator.md#certificates). Once a certificate of the present voters covers the seal, it takes the files
from one validator, checks their hashes and their link to the seal before, and publishes each as it comes. So the validators send each seal once for each relay, however many wallets read it. While none does, the relay takes only the headers.

It reads only from validators whose ledger has every change of the validators that it knows. When it learns of a change, it drops the seals that it holds, since they may be from
[disks from before that change](../docs/developers/consensus.md#disks-from-before-a-change). After a recovery it goes back to the seal that the act keeps, and takes nothing more from the old epoch.

It keeps the genesis, and the last 128 MiB of scan files and 256 MiB of detail files. For an older range it asks one validator.
Few old certificates are kept, so if the range ends without one, a second validator must sign its last header, and the wallet waits for a later certificate. The relay asks for a range again only if the reply stops or takes half a minute. A bounded number of those are fetched at once.
It makes the [summaries](../docs/integrators/light-wallets.md#summaries) of the seals that it holds. It checks an older summary against its header, and keeps the last 256 MiB of those.
A validator that must rebuild the seals from shards answers with those that it has after half a second.

Waiting wallets get a new seal in a fresh random order, since one that was always last would name
recognisably older roots. Each thread gets its replies in runs, and so is seldom woken.
The replies are spaced out, so that the link never holds a queue for calls to wait in. The
newest seals go first, and wallets that are catching up get the time that is left.

## A relay's calls

Calls have their own connections and threads, which run ahead of those that send the feed and those that make handshakes.

A wallet keeps a connection to three relays for calls: two near ones and, if it has met one, a far one. It tries others one by one while it lacks two near ones, and three more at once if all three fail.
TLS sessions are not resumed, since that [would save a relay little](../journal/relays-for-a-crowd.md).

All calls to one validator share one connection, so that it cannot sort members by theirs. A Fetch waits up to 20 ms to leave with another call.

The relay probes every validator four times a second, on that connection. A validator is *lost* if its
connection fails, if it is silent while later probes of others are answered, or after two seconds of silence. Its calls then fail at once,
those under way too, so thousands of wallets need not each find out by waiting. A slow reply of the feed marks nobody.

A validator's name is looked up each time that the relay connects, so it follows a move. While DNS fails or is slow, every part dials the last address that a name had.

## A relay's limits

| Limit | Why |
| --- | --- |
| Calls, by `calls_per_second` | A wallet sends about one a second for each core. Raise it for a member with more than 320 |
| Fetches, as many again | One follows each transaction, and a light wallet sends one in each slot |
| Large calls, which only acts are | One may hold hundreds of proofs |
| Invalid calls to each validator | A validator marks its reply to a call that no honest wallet sends. Every other answer looks the same to the relay |
| Feed requests, in a second and at once | Each unread reply holds the relay's memory |
| Feed bytes, by `feed_mib_per_second` | Old seals cost disk reads and the relay's link. It also bounds the speed of a restore |

A member that goes on far past these loses its connections until it has been quiet for some seconds.
An address is turned away while it wastes handshakes, that is, while they prove no member in good
standing.

## A host's limits

| Each member is limited by | Past it |
| --- | --- |
| `member_calls_per_second`, `member_open_calls` | Its calls get `busy` |
| `member_pending` | Its entries get `too_many_pending` |
| `member_store_mib` | Its entries get `not_allowed`. It can still read, manage its clerks and leave |
| `member_provers` | Its requests wait. A free prover goes to the waiting member that has the fewest |

## A host's mail

The host reads each seal once, with all its details, and looks for every member's rows in it. It keeps those in `mail.db`, with the few nodes of the tree that their paths need.
A wallet opens for a clerk or a row, and closes `linger_ms` later unless it has work, such as a cut to obey. When it opens it gets just its own rows and one node for each level of the tree, however long it slept.

A row takes about 4 kB until the member's next backup. `mail.db` is backed up daily, and all of it can be read again from the ledger. The host does so, once for all who need it, when it has lost that file,
after a [recovery](../docs/developers/sync.md#after-a-recovery) that took back seals, and for a member that comes with a past or an older backup. Those wallets answer `catching_up` meanwhile.

## Connections and cores

A validator or a wallet gives one address at most half of its connections.

Above that rate, requests queue. A wallet that jumps from idle to over 400 a second is slower for some seconds.
A transaction has one counterparty, so a bank also needs a core for each grant, payment or decision on a payment that it makes in a second.
When a tenth of the peak is payments, the benchmark's median bank gets 4 a second and its busiest 26. With too few cores its decisions queue, but its draws do not slow.
Keep other heavy work off the machine.

| Cores | Requests a second, with references of 12; 36 characters | p99 to the answer | A file of 2,000 draws and repayments | A bank's 2,000 grants |
| --- | --- | --- | --- | --- |
| 1 | 50; 30 | 2.1 s | 32; 47 s | 33 min |
| 2 | 100; 65 | 1.6 s | 17; 24 s | 17 min |
| 4 | 220; 130 | 1.35 s | 9; 13 s | 8.5 min |
| 8 | 450; 270 | 1.25 s | 5; 7 s | 4.2 min |
| 16 | 900; 550 | 1.15 s | 4; 5 s | 2.1 min |
| 32 | 1,800; 1,100 | 1.15 s | 4; 4 s | 66 s |

A validator takes 1 GiB of memory as it starts, a flood up to 2 more, and filters up to 3. If it has more or less than 8, change `filter_memory_mib` by as much.

## Rare cases in the runbook

After a thin volume has been full, ext4 may fail reads of what it could not write. A part [clears such blocks](../docs/developers/storage.md#what-is-durable-and-when) as it starts, but a tool such as `cp` may meet them until the volume is mounted again. That is no damage, so restore no backup for it.

After a recovery, wallets of release 0.4 stop until they are upgraded.

If `form` fails, run the block again. Until then the wallet is as it was, and can be started, unless only the last small writes were left. It then refuses to start, and the second run finishes them.
If that run says that the wallet is a member already, the first had finished, so move `/var/lib/pledger/members` to the safe if it is still there, and start the wallet.

The same act removes a validator that keeps the others from certifying seals. `pledger status`, the log and an alert say when it is the cure, provided that a majority runs.

It refuses if the validator has certified seals that the drafter never saw, as when the ledger has resumed meanwhile.

The old log, and any seals that the act does not keep, stay in `data` under names that begin `before-epoch-`. Those are the only files there that you may move away.

A validator whose certificate **has already expired** keeps its connections, but can make no new one. It hands the lead on, and `pledger status` shows it as `failing`.
Restart no other validator until those are renewed. Their operators run the block above, without waiting for each other.

A replacement, or an earlier change
   that still waits for a joiner, would leave the key valid until that joiner is ready. The removal can also [wait for validators](../docs/developers/consensus.md#changing-the-validators) that are down or rebuilding, which `pledger status` shows.

A stale mount that is named itself would keep the unit from starting.

If the block fails, remove the `.by-hand-` folder that it leaves in `BACKUPS`, and the backup in the wallet's `data/backups`.
`BACKUPS` needs room for `backups_kept` backups, one more for the next scheduled one, and one for each that you make this way before then.

The seed stands in for a token here, since the thief can [end all of those](../docs/integrators/wallet-service.md#after-a-restore).

The block takes the sum that closed last. For an earlier one, `total list` gives the seal.

It follows the members' names in DNS, and does not read `/etc/hosts`, so give it
IP addresses for names that are only there.

## Options of a recovery draft

| Add | To |
| --- | --- |
| `--returning NAME...` | Keep validators that are only away, such as a site. They vote again once all of them have installed the act, and until then hold up other changes as a joiner does |
| `--without NAME...` | Remove a validator that answers, and ignore its log |
| `--add FILE PEER_ADDRESS CLIENT_ADDRESS` | Admit a validator with new keys. After 60, an act must leave at least 38 |
| `--relays HOST:PORT,... --certificate member.pem`, `--shown FILE...` | Check the act against the relays' newest certificates, and against what wallets print for `pledger wallet recovery --json`. The user `pledger` must be able to read these files |
| `--accept-loss` | Write an act that leaves out a certified seal, or what followed a false proof. If a majority went on without the survivors, the uncertified end of their log goes too, since its positions may have been given out |

## Replacing a member of a group

It refuses if that member still answers, if either of the other two is gone or blank, or if neither has a store from which the other could catch up.

The command says so if the certificate lacks its host, since a client that calls it there will refuse it. Either run the block again with a name that the certificate has,
or wait until the group is whole, and then [give each member](../docs/operators/runbook.md#a-wallets-certificates) the company's own certificate for all three hosts.

If `ADDRESS` was wrong, run it again, which voids the first folder and removes it.

## What the status and readiness mean

A validator that is `recovering` has restarted and does not count yet. One that is `rebuilding` votes, but [counts as a lost disk](../docs/operators/history.md#lost-shards).
One that is `failing` has the problem that its row names, such as a disk that hangs or a certificate that has expired, and does not count either.
A row also names the running validators that it has no link to. The next leader may need that link, so fewer may fail until you mend the firewall, or `peers` at the higher id of the two.

`/readyz` gives 200 at a validator that has rejoined, has a leader, holds its shards, and has a disk that keeps up and has room. It gives 200 at a relay that reaches a validator in a quorum.
A wallet's [says why](../docs/integrators/wallet-service.md#watching-it) it is not ready.

## The bound on old disks

| Bound | Needed of 60 | Needed of 9 | Resumes by itself if |
| --- | --- | --- | --- |
| 0 | 31 | 5 | Any majority is back, but one restored image can lose commits |
| 1 | 31 | 6 | A majority of 60 is back, or all but a site of 9 |
| 10 | 40 | | One site of three stays down |
| The largest minority, which is the default | 59 | 9 | Nearly all are back |

A rise by N holds once N more than a majority of the validators have it.
