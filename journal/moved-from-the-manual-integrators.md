# Details of wallets, the API and privacy that the manual no longer has

These passages held at release 0.5. They were moved here when the manual was shortened, and stand under the page that they came from.

## [The wallet's API](../docs/integrators/api.md)

HEAD works wherever GET does.

An acceptance or a file is dated after the last restore and the last removal of its clerk's name. So its `entered_at` can be ahead of a clock that has been put back.

A request may get another outcome before its rejection commits. The answer to the rejection lists such requests under `not_rejected`, and is an error if that is all of them.

| `undone.code` | Of | `try_again` |
| --- | --- | --- |
| `returning`, `returned` | A payment that its bank sends back | Pays afresh, once it is `returned` |
| `not_kept` | A release beyond the line, of which the bank returns some or all | Does nothing |
| `resumed`, `stopped` | A stop or a resumption, when the line is now the other way | Applies it again |
| `reversed`, `cancelled`, `written_back` | A payback, an acceptance or a write-off that was [corrected](../docs/clerks/loans.md#corrections) | Does nothing |

A stream of events resumes after a sequence number. One that is in no entry of this member, as one from a trial ledger, gets 400 once the wallet has caught up.

A statement needs a wallet that has read its period. A wallet that is cut off answers
`catching_up` for time that it has not read, and one whose key was replaced answers `locked`.

A reply over 64 KiB may come in chunks, with no `Content-Length`, as fast as the client reads it. If the wallet fails
midway, it closes the connection before the last chunk, which HTTP clients report as an error. Ask again.

`authority` has the certificate of the root, or of any authority under it that issued the wallet's. Every command exits 1 if its output could not be written.
A request exits 0 if it committed, 2 if it was refused, rejected or undone, 3 if it is not final yet, and 1
on an error, which includes an acceptance that is [not the caller's to wire](../docs/clerks/lines.md#a-payment). `--try-again` makes at most one new attempt. The command waits out a lost quorum or a restart of the wallet, but gives up after 10 s if it
has not reached the wallet at all.

| What | At most |
| --- | --- |
| Open requests, with the rows of a new upload | 400,000 |
| Statements, exports and results being sent | 16 at a time, of any length |
| Searches of the history | Four at a time |

## [Light wallets](../docs/integrators/light-wallets.md)

A summary has one *cover*, which stands for a run of leaves by its largest whole subtrees. Among 200 banks, about three rows in a million match a wallet's keys by chance.

A slot asks for one row. The reply has the row and its path, which the wallet checks against the tree that it has read. Only a row that passes can dismiss a hit, and a decoy that fails is asked for again as a hit is.

Slots *hurry*, at four times that rate, while the wallet owes some. It owes one for every four seals, or as many as the mean exporter would need if half of all rows were mail. It also owes some at each start. So it hurries for between ten seconds and two minutes after an absence, and on a ledger that is busy for its size, whether or not it has hits.

A wallet needs only the path of a transaction that it made itself, and asks the validator that gave the verdict, or another if that fails. Full wallets ask too, so that validators cannot tell the two apart.

| Cursor | Is | What follows it |
| --- | --- | --- |
| The *tip* | The newest certified summary | The roots that proofs name, and waypoints |
| The *head* | The newest up to which every hit has its row | Notes, lines, history and all views, in the ledger's order. Disclosures and the member's own lock wait for it |

In a full wallet they are the same. While a light wallet's differ:

- Requests that its notes cover go on. Their change, like everything else, arrives when the head does.
- A request that would be refused waits for the hits that are known, so a draw just after its grant is proved once. As in any wallet, a refusal is sent only once the head has passed a confirmed position.
- No proof starts while a freeze or an act about the member or a bank lies between the two, or an own hit that is not yet known to be one of this wallet's attempts. That keeps [exactly once](../docs/developers/wallet.md#exactly-once).
- A proof that would have to wait is made again later, since its older root would show the delay.

## [A wallet on three machines](../docs/integrators/wallet-group.md)

A member forwards each call. If its leader falls, the member sends it to the next one, provided that this is safe: it signs in
or out, reads, uploads a file, or enters a request. If that one is still catching up, a call that may have taken effect waits for it for up to 20 s. The answer is as if it had been sent once. An event
stream ends, to be resumed.

`may_fail` is 1 only with all three links, and two members that reach a relay. `/metrics` gains the member's own `pledger_wallet_group_` gauges.

| What fails | What happens |
| --- | --- |
| A store has a damaged page, or a read of it fails | That member stops leading, and takes a copy, unless its store reads whole again first. Each copy is checked before it is used. A store that cannot be opened is kept as `wallet.db.damaged`, or `wallet.db.damaged-2` and so on, which can be removed once the member has caught up |
| The inode of a store or of its `wallet.db-wal` is damaged | The member exits. Once [`fsck` has run](../docs/operators/runbook.md#a-damaged-file-system), it takes a copy of whatever was cleared |
| A member cannot read its log or its store as it starts | It tries again, and after five seconds goes on without it if both others are up and have their logs. A log is then set aside. A store stays in its place until it reads whole again, or a checked copy has come. Otherwise it exits after fifteen with nothing changed, to be started again |
| One disk is put back from an image, or loses its store or its log | The member catches up from the log or a copy of the store. To give a copy, a member needs a little more free disk space than its store takes, and logs it if it has less |
| The member with the longest log has lost its store, and nobody else can be elected | After a few seconds it leads briefly, without running the wallet, to hand on its log. Then it takes a copy |
| That image is from before both others were replaced | The member asks the others for their keys, at the clerks' addresses that it knows. If both have moved, replace it |

While a member is away, the leader sends a mark for requests that await approval,
so that their loss counts as a restore.

A group's links show when the party is busy. `/groupz` shows nothing of that, and `group replace` asks how far a member's log goes under a key from the seed.

A group without relays pings the validators in its list,
and takes an answer under any certificate, since only the leader knows those of joiners.

The members elect a leader with the validators' [consensus core](../docs/developers/consensus.md), and only the leader runs
the [wallet](../docs/developers/wallet.md). Each batch of its writes becomes an entry of the group's log, and is durable once
two members have it on disk. Every member applies those entries to its own store. Nothing goes to the
ledger before the group has saved the request behind it.

A new leader proves afresh whatever is unanswered, and clerks stay signed in. Before any answer leaves, the leader
confirms with another member that it still leads, so a leader that was cut off gives no stale answer.

## [Running a wallet](../docs/integrators/wallet-service.md)

| File | Holds |
| --- | --- |
| `authority-key.pem` | The key that renews that certificate. It can vouch for no other host |
| `data/wallet.db-wal`, `data/wallet.db-mark` | While it runs, and after a crash: its latest writes, and how many those are. Leave them with `wallet.db`, and also any [`wallet.db-mark2`](../docs/developers/sync.md#the-store) |
| `data.group` | Only on a member of a group. It keeps a backup from making that member a wallet of its own |
| `data.generation` | A counter by which the wallet [notices a restore](../docs/integrators/wallet-service.md#after-a-restore). Leave it where it is |

A remote prover may fail. The wallet verifies each proof that it gets. It gives up on one after 2.5 s, has it made elsewhere, and leaves that worker alone for up to a minute. Its log names each worker that it gains or loses.

A wallet makes backups on a schedule. It removes old backups only once every page of a new one has been checked and its copy has been read back from the folder's disk, and never another wallet's.
A backup's `wallet.db` ends with a checksum of the whole file. `pledger wallet check --backup` reads the backup from the disk and verifies it, and so does a wallet that is given the backup as its store.
A plain copy of `data/` is not a backup, and fails the check.
The last name in the folder is always the last backup made: any that a wrong clock dated later is renamed to just before it.
A restored wallet makes none until it is confirmed, so it cannot push the good ones out. In a group the leader makes them, so give every member the setting.
The Clerks screen shows the newest backup's age, and why the last try failed. A try that outlasts the interval counts as failing.

`reset-admin` and `end-approvals` refuse root, since the wallet could not read its files.

A restored wallet takes nothing new. A file that it was entering waits,
and then goes on under the confirmed policy. It still returns payments that it must return, and can lock its member.

A mark has to commit. The Clerks screen shows when it has, and an alert fires if it has not within two minutes.

A wallet counts as restored if the ledger shows that it was replaced, or has a request, approval or mark of its own that it lacks. So it does if its store is a backup, has [lost writes](../docs/developers/sync.md#the-store), or is behind `data.generation`.
The commands that write `admin.toml` ask the ledger how far it has got, and only a later sign ends those credentials. If the ledger does not answer they warn, and `reset-admin` may have to be run again.

`data/seed.sealed` is encrypted with Argon2id and ChaCha20-Poly1305. The store has passwords and tokens only as hashes.

## [Writing a contract](../docs/integrators/writing-a-contract.md)

A ledger that deployed `pledge/1` goes on with it, through the vocabulary's `earlier_ids`. Banks' wallets refuse to deploy both, since neither knows the other's pledges.

A pledge asks only that its sender is a member and that `pledge/1` is absent.

| Query | Holds if | Conflicts with others |
| --- | --- | --- |
| `Equals` | The value is the one given | Whenever anyone changes it |
| `Contains` | The item is, or is not, in the set | Only over that item |
| `BoundedAdd` | The counter stays within the limit | Only at the limit |
| `AddToSum` | Always. It adds a ciphertext | Never |
| `Assign`, `Insert`, `Clear` | Always | With those who read the field |

A marker is a nullifier for something done once. A member's first pledge spends one to open its *book*, a note with the Merkle root of all that it has pledged.
Each later one spends the book, so a member's pledges go one after another. Every pledge makes the next book, and a parcel for the bank.

## [Glossary](../docs/glossary.md)

| Word | Meaning |
| --- | --- |
| order | A request as it was typed, before the wallet knows whether it is new. The folder `order/` is consensus |
| ticket | A request's number in its wallet |
| repeat; conflict | An order for a known request with the same content; with other content |
| round | How often a request has been tried again |
| held | Waiting for a second clerk's approval |
| ruling | An outcome other than committed that the wallet has saved, and has yet to put on the ledger |
| draft; attempt | A transaction that a contract wants to make; the same once its proof has begun |
| opening | A transaction that brings capacity in, at the genesis or a raise |
| marker | A nullifier that stands for something done once, such as a bid |
| abort | A transaction that was judged and did not commit |
| hint; hit; summary; slot | What a [light wallet](../docs/integrators/light-wallets.md) reads of a row; one that matches its keys; what it reads of seals; its turn to fetch one row |
| filler | Seals without proofs, which age a test ledger |
| pace; cadence | The least gap that servers ask of wallets' transactions; a validator's own spacing of its batches |
| hedge | A copy of a late call, sent to another validator |
| origin; co-signer | The validator that took a record from a wallet; one of another operator that verifies it too |
| batch; body | The records that one origin sends together; the same with its signatures |
| trusted; recovering; blank | A validator whose [present start](../docs/developers/consensus.md#restarts) is in the log; one whose start is not yet; one that also lost its disk |
| stuck | A validator or a group's member whose disk makes no progress. It does not lead, and counts in no margin |
| update; joiner; leaver | A signed [change of the validators' set](../docs/developers/consensus.md#changing-the-validators); a validator that it adds; one that it removes |
| run | A sorted file of nullifiers. To the planner, it is rows in order that share a transaction |
| segment; shard | A stretch of old seals that is coded together; one validator's part of it |
| checkpoint; snapshot | The ledger's state at a seal; the same with the nullifiers, sent to a blank validator |
| finding | A row whose tag names the reader |

## [Who learns what](../docs/privacy.md)

A request has the same [key](../docs/developers/wallet.md#exactly-once) in every transaction that carries it. Only one of
those commits, so the ledger alone links nothing. But every validator also sees the transactions that were ordered and failed, as when a root grows too
old, when two copies of a wallet race, or after a freeze or a suspension.

If the wallet proves the same requests again, a validator learns which transaction took the failed one's place, but not how many of its keys or nullifiers are real. A merge or a mark that is proved again looks the same.
If the requests are grouped differently, as after a restart, it learns how many the failed transaction shared with each later one, and so that those are one party's.
It never learns the party, or anything of a request.

A relay sees how many transactions a member sends. The number depends on what the
member does:

- A wallet starts proofs at a steady pace while requests wait, and up to 64 share a transaction. So
  the number shows how many requests a quiet party makes, but only how many cores a busy one has. A repeated `ref`
  sends none.
- A change of clerks or policy sends one, as a request does: its [mark](../docs/integrators/wallet-service.md#after-a-restore). So does forming a group, and a request that awaits approval in one while a member is away.
- A request that needs many small notes, such as a draw of the whole limit after hundreds of
  grants, first sends merges.
- A refusal that depends on requests in flight waits for them, and so may name an older root. If it becomes covered meanwhile, its Confirm has no
  transaction after it. A file that runs into its limit takes more transactions, and longer.
- Requests that need the same notes go one after the other, or [together](../docs/developers/note-choice.md#the-planner) if they came within about
  half a second. Either looks as if they had been entered at those times: an abandoned proof makes no call.
- A wallet with too many notes merges them, on a random timer. A merge from an idle wallet still shows that it has been sent something, or was busy. With hundreds of
  notes, the pace of its merges also shows how evenly its balance is spread.
- Unasked returns, releases and repayments start on the same timer, within about 5 s of their cause. So a relay that carries both members' calls can in time find the borrowers of a bank that seldom sends anything.
  A program that accepts each payment at once likewise shows who pays that bank, so let it work at times of its own.
- A payback's [unasked repayment](../docs/clerks/loans.md#paybacks) and a reversal's refund start on that timer too. After a few, a relay that carries both sides can match a quiet bank to its borrower.

A full wallet fetches every scan file from its member's admission on, and asks nothing about a note. After any
start it reads on from a [waypoint](../docs/developers/sync.md#the-feed), on a schedule that all wallets share. [Which detail files](../docs/developers/sync.md#which-files)
it fetches depends on its role, and on when it stopped or started. So two wallets of one role that were admitted,
stopped and started together ask for the same files, whatever they own, and whether they stopped cleanly or
crashed. An old backup and an empty store begin elsewhere, which shows that there was a restore, and the backup's age.

In these cases, its requests do depend on what a wallet owns or does:

| When | A relay learns |
| --- | --- |
| An exporter starts from an old backup | Whether the member sent any transaction after the backup, since the wallet then reads again with details. Not how many, or in which seals |
| Two copies of an exporter's wallet run at once, or a lost store's last transaction commits late | That the member sent a transaction in the last few seconds, and since the last waypoint. On a quiet ledger that may be one seal. A store shows this once, and the relay that carried the transaction knew as much |
| A wallet crashes between reading a waypoint and syncing it | Whether that sync had finished, which is later in a wallet that was already writing. It resumes from this waypoint or the one before |
| A wallet is busy while it runs | How fast it goes. Applying its own rows takes time, which may delay a request for a moment. Its disk never does |
| A wallet starts, or is rebuilt | Not where its member was busy, since it [fetches apart from applying](../docs/developers/sync.md#fetching-and-applying). But loading notes delays its first request, and it sends no transaction until it has applied everything. If it stops before then, the waypoint that it resumes from hints at how much it had to apply |
| A wallet catches up on a disk that is nearly full, or that fails | Over which stretches its member was busy, since fetching must then wait for applying. The wallet logs this |
| A validator signs a false seal in place of the last that a restarted wallet had applied | Which seal that is, roughly, since the wallet stops there |
| Someone checks another's receipt or extract for a request from before the ledger's format 2 | Which seal it is in |
| A wallet or an auditor reads with a member's new key | Whose key it is, since the reader turns back at that act |

A wallet avoids a validator in its slots only after relays of two operators have failed to reach it, and only while a majority is left. So neither one operator nor an outage steers the slots to one validator.
Each slot's relay is drawn afresh, and slots follow only certified summaries. So a bank that has a validator and a relay for the feed cannot move them either.

A wallet takes
every other seal from a second relay, so on a busy ledger one relay can delay a seal by about 150 ms. That is within the spread
among other wallets, so it marks no transaction, though over many it shifts the average age. After a quiet spell it can delay one
seal by up to 400 ms. For some seconds after both of its relays have been slow, a wallet waits longer for either.

`tests/privacy` plants secrets in a real cluster, and searches every disk, packet, log and metric for them.
