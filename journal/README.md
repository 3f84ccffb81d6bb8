# The journal

Each entry records a decision: the problem, the options that were tried, and their numbers. An entry is true of
the code of its day. The last column says whether it still holds, and [the docs](../docs/architecture.md) describe today's product.

## The ledger and its contracts

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [kachina-and-notes](kachina-and-notes.md) | Take Kachina's transcripts, keep private state in notes, and spend only sealed ones | Yes. The sizes are now those of format 2 |
| [pool-model](pool-model.md) | The pool is conserved notes of room, debt and cash, so draws never compete | Yes |
| [root-sealing](root-sealing.md) | Seal a root at most every 250 ms, and remember refusals while their root is valid | Yes |
| [ledger-time](ledger-time.md) | A majority of the validators' clocks dates each seal | Yes |
| [exactly-once](exactly-once.md) | Only the ledger gives outcomes, refusals included | Yes, but request keys replaced its markers, and attempts are no longer saved |
| [request-keys](request-keys.md) | A request uses a short key that the ledger keeps only for the window of roots | Yes |
| [request-keys-in-the-ledger](request-keys-in-the-ledger.md) | One ledger holds both formats, and validators keep the keys in memory | Yes |
| [transaction-shape](transaction-shape.md) | One shape carries 64 requests, with a scan row of 240 bytes | Yes |
| [reference-identity](reference-identity.md) | A reference's normal form is fixed at Unicode 15.0, without guards or kinds of dash | Yes |
| [one-codec](one-codec.md) | One codec by reflection, and no Protocol Buffers | Yes |
| [contracts-as-plugins](contracts-as-plugins.md) | A contract is one folder, and its requests take the common path | Yes |
| [lenders-lines](lenders-lines.md) | A lender's line is a function of the ledger's history alone | Yes |
| [judging-lines](judging-lines.md) | Judge a line's request again on a confirmed view, and say when a committed request is undone | Yes |
| [draw-and-pay](draw-and-pay.md) | Save the link from a payment to its draw once, and let everything else read it | Yes |
| [partial-disclosure](partial-disclosure.md) | An extract proves some lines of each transaction, without the viewing key | Yes |

## Governance

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [acts-held-to-proposals](acts-held-to-proposals.md) | Readers build each act again from its proposal | Yes |
| [proposals-that-pass-each-other](proposals-that-pass-each-other.md) | A proposal names the version of what it changes, so an act voids only its rivals | Yes |
| [a-new-key-for-a-member](a-new-key-for-a-member.md) | The act carries the old viewing key, encrypted under the new one | Yes |
| [the-total-after-banks-change](the-total-after-banks-change.md) | New banks start a new sum, and the total is the sum of the parts | Yes |

## Validators

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [own-consensus-core](own-consensus-core.md) | Write our own core, which allows for disks that come back old | Yes |
| [elections](elections.md) | Candidates take turns, and give way to a better one | Yes |
| [slow-leader](slow-leader.md) | Followers replace a punctual leader as soon as it is late, and trials catch the rest | Yes |
| [changing-voters](changing-voters.md) | Change the voters in two entries, since one is unsafe with old disks | Yes |
| [validators-in-the-ledger](validators-in-the-ledger.md) | Each change of the validators is an update that the earlier voters sign | Yes, apart from how a relay steered HAProxy |
| [bodies-around-the-leader](bodies-around-the-leader.md) | Each origin sends its batches to all, and the log holds only ids | Yes |
| [shared-proof-checks](shared-proof-checks.md) | The origin and one co-signer of another operator verify each proof | Yes |
| [checks-as-records-come](checks-as-records-come.md) | Check each proof as it comes, and sign when the batch is cut | Yes |
| [cheap-bodies](cheap-bodies.md) | Receivers check a body by tags, and decode its points by hints | The tags do. Batch sums replaced the hints |
| [batch-sums](batch-sums.md) | A batch's signers add up its ciphertexts | Yes |
| [couriers](couriers.md) | Size batches and broadcasts to the machine, and let validators take turns to spread small bodies | Yes |
| [validator-cpu](validator-cpu.md) | Index request keys by short prints, and write the log around the page cache | Yes. The target of 30 µs is missed |
| [second-opinion](second-opinion.md) | No answer leaves until a second validator's replay agrees | Yes |
| [replay-without-stalls](replay-without-stalls.md) | Encode and hash each record as it commits, so that closing a seal is quick | Yes |
| [seals-are-the-ledger](seals-are-the-ledger.md) | The chain of seals is the feed, the archive and the state transfer | Yes, but with coded history a blank validator starts from a snapshot |
| [nullifier-store](nullifier-store.md) | Keep nullifiers in our own sorted files, with a fixed budget for filters | Yes |
| [coded-history](coded-history.md) | Erasure-code old seals, so that any third of the validators can rebuild them | Yes |
| [stuck-nodes](stuck-nodes.md) | A node whose disk makes no progress gives up the lead, and counts in no margin | Yes |

## Relays, the feed and the network

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [relay-reads-once](relay-reads-once.md) | One relay process checks and caches each seal, in place of HAProxy | Yes |
| [relay-cpu](relay-cpu.md) | The relay ends TLS itself, and encrypts each reply from shared buffers | Yes |
| [relay-connections](relay-connections.md) | Calls travel on HTTP/2, on few connections, through HAProxy | HTTP/2 does. relay-reads-once supersedes the HAProxy parts |
| [one-member-against-the-rest](one-member-against-the-rest.md) | The relay limits each member, and validators answer cheaply whatever cannot commit | Yes, though no longer through HAProxy |
| [lost-site](lost-site.md) | The relay finds lost validators for all its wallets, and wallets allow for distance | Yes, though the relay now probes on its connection for calls |
| [signed-feed](signed-feed.md) | A validator signs the last seal of each reply | Yes. A relay now also wants a second validator's word |
| [pacing-the-feed](pacing-the-feed.md) | Spread each seal's replies over time, so that votes do not wait behind them | Yes, and relays now do the same |
| [two-lanes](two-lanes.md) | A wallet reads from two relays in turn | Yes, but feed-on-full-links changed when it asks the other |
| [feed-on-full-links](feed-on-full-links.md) | Wallets keep off the relays for calls, and learn how long to wait from the quicker relay, so that full links are not flooded | Yes |
| [no-private-retrieval](no-private-retrieval.md) | Every wallet reads the whole scan feed, with no private retrieval | Yes |
| [tls-channel](tls-channel.md) | One class drives OpenSSL for the mesh and for HTTP | Yes |

## Wallets

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [wallet-port](wallet-port.md) | One wallet serves every contract, and its outbox pulls drafts from them | Yes |
| [counted-notes](counted-notes.md) | Plan notes so that a party's clerks never wait on each other, given unlimited provers | No. note-choice replaced this planner |
| [note-choice](note-choice.md) | Start full transactions at a steady pace, and choose notes in turn | Yes |
| [pacing-by-the-ledgers-rate](pacing-by-the-ledgers-rate.md) | Wallets start slowly, and widen their gap by the rate in the seals | The slow start does. The pace that servers publish replaced the rest |
| [failover-and-hedging](failover-and-hedging.md) | The wallet ranks validators, hedges late calls and throttles itself | In part. simpler-link took out most of the throttles |
| [simpler-link](simpler-link.md) | One adaptive limit, one retry budget and three ranks of validator | The budget and the ranks do. The published pace and a cap replaced the limit |
| [published-pace](published-pace.md) | Validators and relays publish the pace that they can bear, and wallets believe the median | Yes |
| [finding-notes](finding-notes.md) | Find rows by tags, and resume from waypoints that all wallets share | Yes, but reading-less changed which detail files are read |
| [reading-less](reading-less.md) | Catch up on scan files alone, and start a new member at its admission | Yes |
| [following-cheaply](following-cheaply.md) | Check a seal at the head on the wallet's own loop, with fewer copies | Yes |
| [wallet-store](wallet-store.md) | One SQLCipher file, in which a task of the loop is the transaction | Yes |
| [wallet-group](wallet-group.md) | Three machines replicate the store's writes, and a takeover is a restart | Yes |
| [restored-wallets](restored-wallets.md) | A wallet notices that it was restored, by marks on the ledger too, and awaits an administrator | Yes |
| [scheduled-backups](scheduled-backups.md) | Make whole copies on the wallet's disk, and move them to a mounted folder | Yes |
| [guarding-the-store](guarding-the-store.md) | Put a guard under SQLite, which remembers failed syncs and checks pages, and read its log first | Yes |

## Clerks and operators

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [clerks-service](clerks-service.md) | Nothing is proved before its approval, and the history is the event log | Yes |
| [the-wait-over-https](the-wait-over-https.md) | The API and the benchmark wait in one way, and entry starts no sync of its own | Yes |
| [decisions-on-the-page](decisions-on-the-page.md) | One dialog, which opens on Cancel, comes before each decision that moves money | Yes |
| [spreadsheets](spreadsheets.md) | Refuse a row by name wherever it might be read as another valid row | Yes |
| [workbooks-as-shown](workbooks-as-shown.md) | Read a cell as the sheet shows it, and refuse what is not understood | Yes |
| [no-guesses-in-files](no-guesses-in-files.md) | Compare a file's new rows with the wallet's requests, and ask wherever a guess would decide | Yes |
| [import-storage](import-storage.md) | Store an upload in small chunks, and work its result out from its requests | Yes |
| [long-work](long-work.md) | Run a wallet's long jobs in slices from one queue, and stream long replies as fast as they are read | Yes |
| [alerts](alerts.md) | Ship tested rules that start from `up` and from what clerks wait for | Yes |

## Tests and measurements

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [simulator](simulator.md) | Run the real code on virtual time, cheaply enough for a million seeds | Yes |
| [promise-check](promise-check.md) | Check real processes with code that shares nothing with the product | Yes |
| [tests-of-the-faults-in-0.2](tests-of-the-faults-in-0.2.md) | A fix counts only once its test has been seen to fail on 0.2 | Yes |
| [less-code](less-code.md) | Compile a folder as one unit, keep test ledgers in a second program, and upgrade a store once | Yes |
| [lint-time](lint-time.md) | Run clang-tidy on several neighbouring files as one | Yes, and the build now does the same |
| [owned-history](owned-history.md) | Age the benchmark's ledger with notes that its wallets really own | Yes, but own-feeds changed how wallets get them |
| [own-feeds](own-feeds.md) | Each of the benchmark's wallets reads its own feed, from a prepared store | Yes |
| [own-feeds-on-sixty-machines](own-feeds-on-sixty-machines.md) | Measure 60 machines with every wallet on its own feed | Yes |
| [one-machine](one-machine.md) | Run the whole benchmark with own feeds on 32 cores, with no priorities | Yes |
| [baseline](baseline.md) | The first commit that ran the main job is the baseline | A record |
| [sixty-machines](sixty-machines.md) | Follow the bottleneck on 60 real machines | A record of release 0.1 |
| [figures-of-release-0.1](figures-of-release-0.1.md) | The figures that were published with 0.1, with unlimited provers | A record. [Today's](../docs/performance.md) replace them |
| [figures-of-release-0.2](figures-of-release-0.2.md) | The quarter-end as it was published with 0.2, on a shared feed | A record |
| [twenty-thousand-again](twenty-thousand-again.md) | Win back format 2's rate by batch sums, coding that gives way, and a quicker table of keys | The changes do. The figures are those of 0.2 |

## Bugs
