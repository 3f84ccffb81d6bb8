# The journal

Each entry records a decision: the problem, the options that were tried, and their numbers. An entry is true of
the code of its day. The last column says whether it still holds, and [the docs](../docs/architecture.md) describe today's product.

## Bugs

These bugs are open, or fixed only in part, and each one's file says what is left. The others are listed after the decisions, as
[limits that stay](#limits-that-stay) or as [fixed](#fixed-bugs).

| Bug | State |
| --- | --- |
| [ANSWER-8: a draw-and-pay races a cut or a repayment](bugs/ANSWER-8-races-of-a-draw-and-pay.md) | Open. [One fix](bugs/ANSWER-8-repaying-unasked.patch) failed |
| [ANSWER-10: a returned pair's amount, a first upload, and many notes](bugs/ANSWER-10-a-returned-pair-an-upload-and-many-notes.md) | Fixed in part |
| [ANSWER-12: busy clerks starved at a full limit](bugs/ANSWER-12-clerks-starved-at-a-full-limit.md) | Fixed in part |
| [ANSWER-21: checks at entry ignore an earlier acceptance or cancellation](bugs/ANSWER-21-checks-ignore-an-earlier-acceptance-or-cancellation.md) | Fixed in part |
| [ANSWER-30: two copies each refuse what the other's commit covers](bugs/ANSWER-30-two-copies-refuse-crosswise.md) | Fixed in format 4 |
| [ANSWER-53: a file of 200,000 draws had not ended after 160 s](bugs/ANSWER-53-a-long-file-of-uuids.md) | Fixed in part |
| [ANSWER-58: a refusal rests on a draw-and-pay that lost its line to another copy](bugs/ANSWER-58-a-refusal-rests-on-a-pair-that-lost-its-line.md) | Fixed in part |
| [ANSWER-70: a stream of large requests falls behind](bugs/ANSWER-70-a-stream-of-large-requests-falls-behind.md) | Open |
| [ANSWER-83: a freeze's refusals of draws go at one transaction for each commit](bugs/ANSWER-83-slow-refusals-in-a-freeze.md) | Open |
| [ANSWER-86: a lifted refusal takes what another file's passed row needed](bugs/ANSWER-86-a-lifted-refusal-overtakes-a-row.md) | Open |
| [BID-1: an auction's own route takes no bid in an outage](bugs/BID-1-a-bid-is-not-taken-in-an-outage.md) | Open |
| [BOOK-35: a wire repays a loan that is not paid out yet](bugs/BOOK-35-a-wire-repays-a-loan-that-is-not-paid-out.md) | Fixed from format 4, and before it for a clerk's corrections |
| [CLERK-1: one person was two clerks](bugs/CLERK-1-one-person-was-two-clerks.md) | Fixed in part |
| [CLERK-2: one person got round the second clerk](bugs/CLERK-2-an-administrator-got-round-the-second-clerk.md) | Fixed in part |
| [COPY-4: sound copies ended each other's tokens](bugs/COPY-4-sound-copies-ended-each-others-tokens.md) | Fixed in part |
| [CREDIT-1: one wire was booked twice](bugs/CREDIT-1-one-wire-was-booked-twice.md) | Fixed in part |
| [CREDIT-2: money that never came repaid a loan](bugs/CREDIT-2-money-that-never-came-repaid-a-loan.md) | Fixed in part |
| [CREDIT-6: a statement in ISO-8859-15 was refused](bugs/CREDIT-6-a-statement-in-latin-9-was-refused.md) | Fixed in part |
| [CREDIT-8: a corrected statement booked a wire twice](bugs/CREDIT-8-a-corrected-statement-booked-a-wire-twice.md) | Fixed in part |
| [CREDIT-13: an instalment waits after the upgrade](bugs/CREDIT-13-an-instalment-waits-after-the-upgrade.md) | Open |
| [CREDIT-20: a corrected batch is booked again](bugs/CREDIT-20-a-corrected-batch-is-booked-again.md) | Open |
| [CREDIT-21: two issues of a statement in one file are both booked](bugs/CREDIT-21-two-issues-of-a-statement-in-one-file-are-both-booked.md) | Open |
| [CREDIT-22: a payout that was rejected in words repays its loan](bugs/CREDIT-22-a-payout-that-was-rejected-in-words-repays-its-loan.md) | Open |
| [EPOCH-5: a wallet erased its notes to read a history that was gone](bugs/EPOCH-5-notes-erased-for-a-history-that-is-gone.md) | Fixed in part |
| [GROUP-2: damage at one machine asked for a restore](bugs/GROUP-2-damage-at-one-machine-asked-for-a-restore.md) | Fixed in part |
| [GROUP-6: one unwritable store stopped `go-alone`](bugs/GROUP-6-one-unwritable-store-stopped-go-alone.md) | Fixed in part |
| [GUARD-6: a replaced key showed later bids and pledges](bugs/GUARD-6-what-a-replaced-key-shows.md) | Fixed under `pledge/2` |
| [LAG-3: a light wallet threw its proofs away, and requests starved behind mail](bugs/LAG-3-requests-starved-behind-mail.md) | Fixed in part |
| [LAG-17: a lender's flood silences its borrower's light wallet](bugs/LAG-17-a-flood-silences-a-light-wallet.md) | Fixed in part |
| [LINK-1: a peak beyond the links took commits to zero](bugs/LINK-1-a-peak-beyond-the-links.md) | Fixed in part |
| [LINK-4: a brief jump after a step back dated the ledger 20 days ahead](bugs/LINK-4-a-brief-jump-after-a-step-back.md) | Fixed in part |
| [NET-8: a busy party falls behind at a distance](bugs/NET-8-a-busy-party-falls-behind-at-a-distance.md) | Fixed |
| [ORDER-2: another copy cancelled a wired payment](bugs/ORDER-2-another-copy-cancelled-a-wired-payment.md) | Fixed in part |
| [ORDER-3: a duplicate passed for a rejection](bugs/ORDER-3-a-duplicate-passed-for-a-rejection.md) | Fixed in part |
| [ORDER-4: a paid order went to the hub again](bugs/ORDER-4-a-paid-order-went-to-the-hub-again.md) | Fixed in part |
| [ORDER-10: a stale finding let a copy cancel a wired payment](bugs/ORDER-10-a-stale-finding-let-a-copy-cancel.md) | Fixed in part |
| [ORDER-11: an upgraded copy cancelled a wired payment](bugs/ORDER-11-an-upgraded-copy-cancelled-a-wired-payment.md) | Fixed in part |
| [POOL-14: returns starved a bank's clerks, a later file an earlier one, and small repayments a large one](bugs/POOL-14-starvation.md) | Fixed, but for requests that need thousands of notes |
| [REC-52: draw-and-pays overshot a line that had shrunk](bugs/REC-52-pairs-overshot-a-line-that-had-shrunk.md) | Fixed, but for a race with what has been sent |
| [REPLAY-1: commits came back from a recovery as refusals](bugs/REPLAY-1-commits-came-back-as-refusals.md) | Fixed in part |
| [REPLAY-2: one lost request stopped all of a member's requests](bugs/REPLAY-2-one-lost-request-stopped-all.md) | Fixed in part |
| [REPLAY-3: a retry, a clerk's name and an extract did not outlast a recovery](bugs/REPLAY-3-receipts-names-and-extracts-after-a-recovery.md) | Fixed in part |
| [REPLAY-7: a receiver waited for a transfer that its sender had given up](bugs/REPLAY-7-waiting-for-what-was-given-up.md) | Fixed in part |
| [REPLAY-9: a host stayed stopped after a fork, and a new key's wallet could not lock again](bugs/REPLAY-9-a-stopped-host-and-a-second-lock.md) | Fixed in part |
| [REPLAY-11: new terms or a stop reach the loans that a recovery lost](bugs/REPLAY-11-new-terms-or-a-stop-reach-lost-loans.md) | Open |
| [ROW-5: a correction of a row that still waited got no retry](bugs/ROW-5-a-correction-of-a-waiting-row-was-forgotten.md) | Fixed in part |
| [ROW-10: another export's unit made a plain layout ask at every file](bugs/ROW-10-another-exports-unit-stopped-a-plain-layout.md) | Fixed in part |
| [SCREEN-7: a statement's file lacks the pledges that its screen shows](bugs/SCREEN-7-a-statements-file-lacks-the-pledges-of-its-screen.md) | Open |
| [SHOW-1: an edited statement passes for one of release 0.5](bugs/SHOW-1-an-edited-statement-passes-for-an-old-one.md) | Open |
| [TEST-4: checks that could fail for the wrong reason](bugs/TEST-4-fragile-checks.md) | Fixed in part |
| [TEST-10: no test held the guard that a group's new leader applies its log before it serves](bugs/TEST-10-a-guard-that-no-test-held.md) | Fixed in part |
| [TOOL-3: a bar missed a name, and a locked bank kept its vote](bugs/TOOL-3-bars-and-locks-that-missed.md) | Fixed in part |
| [TURN-1: an invoice is financed twice under a reference that is nearly the same](bugs/TURN-1-an-invoice-is-financed-twice.md) | Fixed in part |
| [TURN-5: a committed repayment was answered `rejected`, and a try is not bound to its call](bugs/TURN-5-a-committed-repayment-was-answered-rejected.md) | Fixed in part |
| [VAULT-1: an archive called itself whole or level when it was not, and a recovery lost what it held](bugs/VAULT-1-an-archive-took-silence-for-evidence.md) | Fixed in part |
| [VAULT-2: after a recovery, validators crashed, stayed behind or never voted again](bugs/VAULT-2-validators-after-a-recovery.md) | Fixed in part |
| [VOTE-1: the page hides a corrected raise behind the dead one](bugs/VOTE-1-the-page-hides-a-corrected-raise.md) | Open |
| [VOTE-2: a raise that a freeze has voided is still reviewed and signed](bugs/VOTE-2-a-raise-that-a-freeze-voided-is-still-signed.md) | Open |
| [VOTE-3: governance ignores unknown fields](bugs/VOTE-3-governance-ignores-unknown-fields.md) | Open |
| [VOTE-4: a second copy erases a signature that was confirmed](bugs/VOTE-4-a-second-copy-erases-a-confirmed-signature.md) | Open |
| [VOTE-5: news about another firm voids a vote to lock or suspend](bugs/VOTE-5-an-admission-voids-a-vote-on-another-member.md) | Open |
| [WIRE-16: an acceptance committed after its own wallet's stop was answered](bugs/WIRE-16-acceptance-after-the-stop.md) | Fixed, but for a race with what has been sent |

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
| [loans](loans.md) | A loan is an accepted payment, and a correction books its line again | Yes |
| [large-loan-books](large-loan-books.md) | Keep open loans in memory and index the rest, and let screens lag by a seal | Yes |
| [review-of-loans-and-hosting](review-of-loans-and-hosting.md) | Use the new features from the manual alone, and fix what breaks | Yes |
| [judging-lines](judging-lines.md) | Judge a line's request again on a confirmed view, and say when a committed request is undone | In part. one-judge replaced its queue |
| [lanes-in-turn](lanes-in-turn.md) | Send one clerk's or file's vying requests in turn, until it is busy | No: the log of outcomes replaced it |
| [log-of-outcomes](log-of-outcomes.md) | A request that a later one has passed keeps its outcome, or is withdrawn as overtaken | Yes |
| [what-a-busy-wallet-waits-for](what-a-busy-wallet-waits-for.md) | Pass plain requests without a Confirm, keep refusals that have left, send rare ones apart, and keep notes for every core | Yes |
| [notes-for-a-rush](notes-for-a-rush.md) | The wait for a core is at its bound. Leave a note for each core, and keep a draw with its payment | Yes |
| [giving-up-lost-proofs](giving-up-lost-proofs.md) | Prove again as soon as a grant lifts a refusal, and not when its proof ends | Yes |
| [the-write-path-at-release](the-write-path-at-release.md) | The sweeps of the judge, its targets, and why the write path is not one state machine | Yes |
| [copies-without-clocks](copies-without-clocks.md) | Positions order two copies' switches, and a numbered key their refusals | Yes |
| [draw-and-pay](draw-and-pay.md) | Save the link from a payment to its draw once, and let everything else read it | No. pairs-and-files-whole replaced it |
| [partial-disclosure](partial-disclosure.md) | An extract proves some lines of each transaction, without the viewing key | Yes |
| [format-3](format-3.md) | The first plan for the bytes of format 3 | In part |
| [format-4](format-4.md) | Check only the head of a message, give keys labels of their own, and run beside 0.6 and nothing older | Yes |
| [stated-shares](stated-shares.md) | A payback says which loans it pays, and credits and waivers are paybacks with a cause | Yes |
| [a-window-of-keys](a-window-of-keys.md) | Eight chains of keys let one copy have many bookings of a line on their way | Yes |
| [attachments](attachments.md) | A borrower says whether it reads attachments, and a full wallet fetches all of them or none | Yes |
| [hints-and-whole-leaves](hints-and-whole-leaves.md) | One hint with hidden counters serves banks, hosts and light wallets, and a leaf covers both rows | Yes |
| [dormant-members](dormant-members.md) | A bank still tries every member's key, but with vector AES | Yes |
| [privacy-of-light-wallets](privacy-of-light-wallets.md) | An independent review: the format holds, and five ways of routing calls did not | Yes |
| [remote-provers](remote-provers.md) | Stateless workers with pinned keys, whose proofs the wallet verifies | Yes |
| [pieces-for-a-rush](pieces-for-a-rush.md) | Change is cut into equal pieces, so one turnaround supplies every core, and a backlog starts at once | Yes |
| [many-requests-in-a-call](many-requests-in-a-call.md) | One call enters up to 1,000 requests, and streams a line for each answer | Yes |
| [spending-unsealed-change](spending-unsealed-change.md) | Not built: no design is both private and honest on a mock prover | Yes |
| [wires-in-their-turn](wires-in-their-turn.md) | Wires are split in their turn | Yes, but acceptances now take serials, and a late payback may be booked by a new rule |
| [greeting-a-bank](greeting-a-bank.md) | A borrower tells its bank, in the salt, that it reads paybacks which pass over loans | Yes |

## Governance

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [acts-held-to-proposals](acts-held-to-proposals.md) | Readers build each act again from its proposal | Yes |
| [proposals-that-pass-each-other](proposals-that-pass-each-other.md) | A proposal names the version of what it changes, so an act voids only its rivals | Yes |
| [a-new-key-for-a-member](a-new-key-for-a-member.md) | The act carries the old viewing key, encrypted under the new one | Yes |
| [the-total-after-banks-change](the-total-after-banks-change.md) | New banks start a new sum, and the total is the sum of the parts | Yes |
| [long-lists-of-firms](long-lists-of-firms.md) | One vote admits a long list, and lists do not void each other | Yes |
| [cheap-acts](cheap-acts.md) | An act costs its change, and an exporter keeps only the banks | Yes |

## Validators

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [own-consensus-core](own-consensus-core.md) | Write our own core, which allows for disks that come back old | Yes |
| [a-jump-of-every-clock](a-jump-of-every-clock.md) | A validator reports no jump of its calendar until that has lasted (PEER-27) | Yes |
| [a-leader-that-commits-nothing](a-leader-that-commits-nothing.md) | Followers leave a leader that commits or seals nothing for five seconds (NET-7) | Yes |
| [commits-in-two-crossings](commits-in-two-crossings.md) | A far origin counts acknowledgements for itself, seals keep their interval, and timeouts follow the distance (NET-3) | Yes |
| [where-the-lead-goes](where-the-lead-goes.md) | The leader hands over to where the worst origin's detour is shortest | Yes |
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
| [each-body-crosses-once](each-body-crosses-once.md) | Find regions by measuring, send a body to one courier in each, and let a returning region copy seals among itself | Yes |
| [a-region-that-returns](a-region-that-returns.md) | Give calls from afar only the room that is left, refuse expired transactions unordered, and bring wallets home within seconds | Yes. The rush of handshakes remains |
| [the-order-of-rows](the-order-of-rows.md) | Mix the records of each log entry, and why no order can hide a region that was delayed | Yes |
| [lossy-links](lossy-links.md) | Keep votes, bodies and history on separate connections, and use BBR only while one loses packets | Yes |
| [validator-cpu](validator-cpu.md) | Index request keys by short prints, and write the log around the page cache | Yes. The target of 30 µs is missed |
| [second-opinion](second-opinion.md) | No answer leaves until a second validator's replay agrees | For answers. A seal now needs a certificate |
| [replay-without-stalls](replay-without-stalls.md) | Encode and hash each record as it commits, so that closing a seal is quick | Yes |
| [seals-are-the-ledger](seals-are-the-ledger.md) | The chain of seals is the feed, the archive and the state transfer | Yes, but with coded history a blank validator starts from a snapshot |
| [nullifier-store](nullifier-store.md) | Keep nullifiers in our own sorted files, with a fixed budget for filters | Yes |
| [thinned-filters](thinned-filters.md) | Thin the nullifiers' filters before dropping any, with a plan for ten billion | Yes |
| [a-follower-at-ten-times](a-follower-at-ten-times.md) | Hash once, code only one's own shard, and keep memory warm | Yes. The target of 30 µs is missed |
| [slow-links-in-the-commit](slow-links-in-the-commit.md) | Keep sending a body to the leader first. Other ways gained in a model, and not on real machines | Yes |
| [the-commit-at-ten-times](the-commit-at-ten-times.md) | Publish no pace at an easy load, and take the waits for replay and for a core out of a commit | Yes |
| [coded-history](coded-history.md) | Erasure-code old seals, so that any third of the validators can rebuild them | Yes |
| [stuck-nodes](stuck-nodes.md) | A node whose disk makes no progress gives up the lead, and counts in no margin | Yes |
| [certificates](certificates.md) | A majority signs each seal, and a validator halts in place of erasing itself | Yes |
| [sampling-proofs](sampling-proofs.md) | Each validator verifies a secret sample of what commits, on a fixed share of a core | Yes |
| [signed-clocks](signed-clocks.md) | Voters sign their clocks while the ledger is idle, to prove a date to a slow one | Yes |
| [signed-votes](signed-votes.md) | A term, a leader and a rejoin each need signatures, and seals hold each validator's newest start | Yes |
| [bound-on-old-disks-in-the-core](bound-on-old-disks-in-the-core.md) | The log carries the ledger's bound on old disks, in place of guessing at disks from before a change | Yes |
| [recovery-act](recovery-act.md) | The banks begin a new epoch by an act that anyone with the charter can check, in place of the operators' override | Yes |
| [long-lived-core](long-lived-core.md) | A repair closes only the ledger, and the core goes on voting | Yes |
| [archive](archive.md) | An archive judges certified seals and writes them once, and every recovery takes the longest chain | Yes |
| [disclosures-that-do-not-age](disclosures-that-do-not-age.md) | A disclosure carries its rows, and its reader checks a block of headers against an index of seals | Yes |
| [a-new-key-keeps-the-store](a-new-key-keeps-the-store.md) | The wallet of a new key takes over what the old one had read, and nothing that could still act | Yes |
| [stale-recovery-acts](stale-recovery-acts.md) | An act may be stale by the time that it is signed | Yes |
| [vouching-for-nullifiers](vouching-for-nullifiers.md) | Who vouches for a snapshot's nullifiers | Yes |

## Relays, the feed and the network

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [relay-reads-once](relay-reads-once.md) | One relay process checks and caches each seal, in place of HAProxy | Yes, but certificates replaced its two witnesses |
| [judging-a-path-by-progress](judging-a-path-by-progress.md) | Relays and a group's leader are judged by answers and seals, and not by pings (NET-1, NET-2) | Yes |
| [slow-lines-and-proxies](slow-lines-and-proxies.md) | Timeouts measure standing still, addresses are raced, and `HTTPS_PROXY` is heeded (NET-3, NET-4, NET-5) | Yes |
| [relay-cpu](relay-cpu.md) | The relay ends TLS itself, and encrypts each reply from shared buffers | Yes |
| [relay-connections](relay-connections.md) | Calls travel on HTTP/2, on few connections, through HAProxy | HTTP/2 does. relay-reads-once supersedes the HAProxy parts |
| [one-member-against-the-rest](one-member-against-the-rest.md) | The relay limits each member, and validators answer cheaply whatever cannot commit | Yes, though no longer through HAProxy |
| [lost-site](lost-site.md) | The relay finds lost validators for all its wallets, and wallets allow for distance | Yes, though the relay now probes on its connection for calls |
| [signed-feed](signed-feed.md) | A validator signs the last seal of each reply | Only for old ranges. certificates-at-readers replaced the rest |
| [relays-for-a-crowd](relays-for-a-crowd.md) | A wallet keeps three relays and resumes no session. A relay has several threads for callers, and one connection to each validator | Yes |
| [serving-rows](serving-rows.md) | The cache of rows is an index of whole seals, and a lost path is asked for again | Yes |
| [a-step-in-load](a-step-in-load.md) | Slow relays must not cause handshakes, and a scan file does not wait for its detail file | Yes |
| [pacing-the-feed](pacing-the-feed.md) | Spread each seal's replies over time, so that votes do not wait behind them | Yes, and relays now do the same |
| [two-lanes](two-lanes.md) | A wallet reads from two relays in turn | Yes, but feed-on-full-links changed when it asks the other |
| [feed-on-full-links](feed-on-full-links.md) | Wallets keep off the relays for calls, and learn how long to wait from the quicker relay, so that full links are not flooded | Yes |
| [no-private-retrieval](no-private-retrieval.md) | Every wallet reads the whole scan feed, with no private retrieval | Yes |
| [tls-channel](tls-channel.md) | One class drives OpenSSL for the mesh and for HTTP | Yes |
| [certificates-at-readers](certificates-at-readers.md) | Every reply of the feed carries its certificate. Banks check all of it, and exporters two signatures | Yes |
| [restarting-in-an-outage](restarting-in-an-outage.md) | A wallet notes when answers stop, so that it can restart and serve without taking one back | No. which-copy-replaces-which has it catch up first |
| [turning-back](turning-back.md) | After a recovery a wallet reads the kept seals again, and asks for its lost requests again once confirmed | It now undoes the lost seals first |

## Wallets

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [wallet-port](wallet-port.md) | One wallet serves every contract, and its outbox pulls drafts from them | Yes |
| [ledger-clock](ledger-clock.md) | A bank's wallet corrects its calendar by a fresh seal, and dates each request once, at its entry | Yes |
| [counted-notes](counted-notes.md) | Plan notes so that a party's clerks never wait on each other, given unlimited provers | No. note-choice replaced this planner |
| [note-choice](note-choice.md) | Start full transactions at a steady pace, and choose notes in turn | The rules for notes do. one-judge replaced its line, gate and runs |
| [pacing-by-the-ledgers-rate](pacing-by-the-ledgers-rate.md) | Wallets start slowly, and widen their gap by the rate in the seals | The slow start does. The pace that servers publish replaced the rest |
| [pacing-by-the-links](pacing-by-the-links.md) | Validators hold back at the door what their links cannot carry | Yes |
| [failover-and-hedging](failover-and-hedging.md) | The wallet ranks validators, hedges late calls and throttles itself | In part. simpler-link took out most of the throttles |
| [simpler-link](simpler-link.md) | One adaptive limit, one retry budget and three ranks of validator | The budget and the ranks do. The published pace and a cap replaced the limit |
| [published-pace](published-pace.md) | Validators and relays publish the pace that they can bear, and wallets believe the median | Yes |
| [finding-notes](finding-notes.md) | Find rows by tags, and resume from waypoints that all wallets share | Yes, but reading-less changed which detail files are read |
| [reading-less](reading-less.md) | Catch up on scan files alone, and start a new member at its admission | Yes |
| [following-cheaply](following-cheaply.md) | Check a seal at the head on the wallet's own loop, with fewer copies | Yes |
| [wallet-cpu](wallet-cpu.md) | Wake less often, write fewer pages and use buffers again, with no cryptography of our own | Yes |
| [the-peaks-tail-on-one-machine](the-peaks-tail-on-one-machine.md) | Spread the waypoints, whose syncs made most of the slowest requests on one machine, and keep a bank's search as it is | Yes |
| [waypoints-phase](waypoints-phase.md) | Each store draws the phase of its waypoints once | Yes |
| [wallet-store](wallet-store.md) | One SQLCipher file, in which a task of the loop is the transaction | Yes |
| [shared-public-state](shared-public-state.md) | The public state is a value that shares its memory | Yes |
| [hosted-wallets](hosted-wallets.md) | A host reads the ledger once and keeps each member's rows as mail, and its stores hold no files while idle | Yes |
| [short-of-cores](short-of-cores.md) | A slow wallet blames no server for its own delay, and a slow host holds requests back before their proofs | Yes |
| [renewing-certificates](renewing-certificates.md) | The office signs requests, and prolongs a certificate for whoever shows it | Yes |
| [light-wallets](light-wallets.md) | A light wallet is a queue in front of the same applier | Yes |
| [what-a-request-waits-for](what-a-request-waits-for.md) | A light wallet's request waits for the mail that came before it | Yes |
| [floods-and-watermarks](floods-and-watermarks.md) | A covered draw goes ahead of a flood, and an empty transaction stands in for a request that waits | Yes |
| [how-fast-slots-go](how-fast-slots-go.md) | A light wallet fetches faster after an absence, and on a ledger that is busy for its size | Yes |
| [joining-by-a-link](joining-by-a-link.md) | Joining by a link, and certificates that renew themselves | Yes |
| [wallet-group](wallet-group.md) | Three machines replicate the store's writes, and a takeover is a restart | Yes |
| [restored-wallets](restored-wallets.md) | A wallet notices that it was restored, by marks on the ledger too, and awaits an administrator | In part. declared-succession replaced its guesses |
| [scheduled-backups](scheduled-backups.md) | Make whole copies on the wallet's disk, and move them to a mounted folder | Yes |
| [fetching-apart-from-applying](fetching-apart-from-applying.md) | A wallet fetches its past at the pace of its link, and applies it from a file | Yes |
| [after-a-failed-sync](after-a-failed-sync.md) | After a failed sync, write to another file, and start only from what is on the disk | Yes |
| [a-witness-for-a-logs-end](a-witness-for-a-logs-end.md) | A second synced file says where each log ends, so that a lost end shows | Yes |
| [guarding-the-store](guarding-the-store.md) | Put a guard under SQLite, which remembers failed syncs and checks pages, and read its log first | Yes |
| [prints-of-pages](prints-of-pages.md) | Check the state of every page that is read, against a sum in the store's first page | Yes |
| [what-one-disk-cannot-know](what-one-disk-cannot-know.md) | Proofs that COPY-3, READ-1 and the rest of COPY-1 have no fix | Yes |
| [typed-clients](typed-clients.md) | The API's description suits three generators as it is | Yes |
| [wire-orders](wire-orders.md) | A payment goes to the hub once, behind a mark, and a statement books each wire once | Yes |
| [which-credits-wait](which-credits-wait.md) | A credit is booked unasked only if it is fully explained, and leaves traces for later ones | Yes |
| [towards-a-replicated-host](towards-a-replicated-host.md) | Skip a group's needless confirmation, save a host's tag keys, and give hosts remote provers | Yes |
| [a-replicated-host](a-replicated-host.md) | One log keeps all of a host's stores on three machines | Yes |
| [a-large-hosts-start](a-large-hosts-start.md) | A start opens at once only the wallets that have work. With 10,000 members some targets are still missed | Yes |
| [a-damaged-disk-is-one-crash](a-damaged-disk-is-one-crash.md) | A damaged inode stops its node until `fsck`, and a sync's read-back is never off in silence | Yes |
| [declared-succession](declared-succession.md) | A restored store declares whose place it takes, and the ledger dates the operator's credentials | Yes |
| [which-copy-replaces-which](which-copy-replaces-which.md) | Six lines say when a store is outdated, and a model checks them. A restarted wallet catches up first | Yes |
| [one-judge](one-judge.md) | One pure judge admits every request with its amounts in escrow, and the planner only packs notes | Yes |
| [pairs-and-files-whole](pairs-and-files-whole.md) | A draw-and-pay is one record, and a file is entered whole | Yes |
| [containing-mistakes](containing-mistakes.md) | A hosted wallet's mistake closes only that wallet | Yes |
| [fresh-books](fresh-books.md) | Which answers need fresh books | Yes |
| [refusals-beside-grants](refusals-beside-grants.md) | Refusals beside grants | Yes |
| [retries-in-their-turn](retries-in-their-turn.md) | Retries in their turn | Yes |
| [asking-again-as-a-history](asking-again-as-a-history.md) | Asking again for a history | But for duties |
| [replaying-duties](replaying-duties.md) | After a recovery a wallet replays its own duties from its record, and the two sides of a line take turns | Yes |
| [undoing-first](undoing-first.md) | Wallets and hosts undo lost seals before they read the ledger again. Events' ids and shares hold across a recovery | Yes |
| [marking-a-payment-that-is-asked-again](marking-a-payment-that-is-asked-again.md) | Marking a payment that is asked again | Yes |

## Clerks and operators

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [clerks-service](clerks-service.md) | Nothing is proved before its approval, and the history is the event log | Yes |
| [the-wait-over-https](the-wait-over-https.md) | The API and the benchmark wait in one way, and entry starts no sync of its own | Yes |
| [decisions-on-the-page](decisions-on-the-page.md) | One dialog, which opens on Cancel, comes before each decision that moves money | Yes |
| [the-page-on-a-busy-day](the-page-on-a-busy-day.md) | Where the list to wire from stands, and what the wallet tells the page | Yes |
| [spreadsheets](spreadsheets.md) | Refuse a row by name wherever it might be read as another valid row | In part. files-by-profile replaced its word lists |
| [workbooks-as-shown](workbooks-as-shown.md) | Read a cell as the sheet shows it, and refuse what is not understood | Yes |
| [no-guesses-in-files](no-guesses-in-files.md) | Compare a file's new rows with the wallet's requests, and ask wherever a guess would decide | Yes |
| [import-storage](import-storage.md) | Store an upload in small chunks, and work its result out from its requests | The storage does. pairs-and-files-whole replaced its counts |
| [long-work](long-work.md) | Run a wallet's long jobs in slices from one queue, and stream long replies as fast as they are read | Yes |
| [security-log](security-log.md) | Give each entry of the audit trail a typed line with no free text, and count floods | Yes |
| [sign-on](sign-on.md) | Those whom the provider vouches for are ordinary clerks, and every change of the provider needs a consent | Yes |
| [wrapped-keys](wrapped-keys.md) | A command supplies the passphrase, and a change of it also reaches the backups | Yes |
| [alerts](alerts.md) | Ship tested rules that start from `up` and from what clerks wait for | Yes |
| [files-by-profile](files-by-profile.md) | Ask once about whatever a file cannot account for, and keep the answers by layout | Yes |
| [odd-rows](odd-rows.md) | Ask about rows that differ from their neighbours, by structure and not by words | Yes |
| [titles-and-names](titles-and-names.md) | Capitals make no name of a title; what each remaining list of the reader is worth | Yes |
| [what-only-sense-tells](what-only-sense-tells.md) | Where an ordinary file and a doubtful one have one form, both ask, and no encoding is guessed; the two that still pass | Yes |
| [nothing-passed-over](nothing-passed-over.md) | Refuse every value that a route does not read and every cursor that the ledger did not give, and check all output once | Yes |
| [patterns-of-references](patterns-of-references.md) | Find a reference that was typed again by the patterns that a member uses, with no index of references | Yes |
| [answers-and-their-evidence](answers-and-their-evidence.md) | Saved answers and their evidence | Yes |
| [one-test-of-likeness](one-test-of-likeness.md) | One test of like references at every door, with patterns in place of an index (ANSWER-52) | In part. an-index-of-likeness replaced its patterns |
| [an-index-of-likeness](an-index-of-likeness.md) | Find like references by an ordered index, at the cost of more writes | Yes |
| [balances-by-receipt](balances-by-receipt.md) | History shows one balance for each receipt. [Another fix](keeping-refusals-in-place.patch) failed | Yes |
| [backups-by-comparison](backups-by-comparison.md) | A host judges its backups by what is in the folder | Yes |

## Tests and measurements

| Entry | Decision | Does it stand? |
| --- | --- | --- |
| [simulator](simulator.md) | Run the real code on virtual time, cheaply enough for a million seeds | Yes |
| [promise-check](promise-check.md) | Check real processes with code that shares nothing with the product | Yes |
| [fuzzers-that-keep-state](fuzzers-that-keep-state.md) | Fuzz series of files, and well-formed calls at several wallets | Yes |
| [tests-of-the-faults-in-0.2](tests-of-the-faults-in-0.2.md) | A fix counts only once its test has been seen to fail on 0.2 | Yes |
| [less-code](less-code.md) | Compile a folder as one unit, keep test ledgers in a second program, and upgrade a store once | Yes |
| [lint-time](lint-time.md) | Run clang-tidy on several neighbouring files as one | Yes, and the build now does the same |
| [owned-history](owned-history.md) | Age the benchmark's ledger with notes that its wallets really own | Yes, but own-feeds changed how wallets get them |
| [own-feeds](own-feeds.md) | Each of the benchmark's wallets reads its own feed, from a prepared store | Yes |
| [own-feeds-on-sixty-machines](own-feeds-on-sixty-machines.md) | Measure 60 machines with every wallet on its own feed | Yes |
| [ten-times-on-many-machines](ten-times-on-many-machines.md) | The runs with 30,200 parties, and what they showed | Yes |
| [distance-in-the-tools](distance-in-the-tools.md) | Delay real packets between network namespaces, and give all three tools one file of regions | Yes |
| [faults-of-regions-on-one-machine](faults-of-regions-on-one-machine.md) | The waits and the three faults of five regions with 15 validators, beside release 0.6 | A record |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size in five regions: each phase beside its limit, and what stands in the way | A record |
| [rehearsal-at-full-size](rehearsal-at-full-size.md) | Whether this release works with 60 validators and 30,200 parties, before the run of an hour | A record |
| [an-hour-on-three-continents](an-hour-on-three-continents.md) | Whether the waits, the memory and the disks hold for an hour at full size | A record |
| [where-an-acceptance-waits](where-an-acceptance-waits.md) | An acceptance waits a whole number of seals, and what makes it one more | A record |
| [the-cost-of-a-sanitized-start](the-cost-of-a-sanitized-start.md) | Why every program of the tests took half a second to start, and what the sanitizers now check | Yes |
| [near-relays-and-origins](near-relays-and-origins.md) | Wallets time a bare connection to each relay, and relays say which validators are near. A host shares its Confirms | Yes |
| [one-machine](one-machine.md) | Run the whole benchmark with own feeds on 32 cores, with no priorities | Yes |
| [baseline](baseline.md) | The first commit that ran the main job is the baseline | A record |
| [sixty-machines](sixty-machines.md) | Follow the bottleneck on 60 real machines | A record of release 0.1 |
| [figures-of-release-0.1](figures-of-release-0.1.md) | The figures that were published with 0.1, with unlimited provers | A record. [Today's](../docs/performance.md) replace them |
| [figures-of-release-0.2](figures-of-release-0.2.md) | The quarter-end as it was published with 0.2, on a shared feed | A record |
| [figures-of-release-0.5](figures-of-release-0.5.md) | Every run behind the one-machine figures of 0.5, with its commit | A record |
| [figures-of-release-0.7](figures-of-release-0.7.md) | The runs that compare 0.7 with 0.6 and with the baseline | A record |
| [twenty-thousand-again](twenty-thousand-again.md) | Win back format 2's rate by batch sums, coding that gives way, and a quicker table of keys | The changes do. The figures are those of 0.2 |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Time the peak on 0.3 and with the fixes of 0.4 | A record. They take 10 to 20% more CPU time, and add 0.4 s near a limit |
| [cost-of-the-judge-and-certificates](cost-of-the-judge-and-certificates.md) | Time 0.4 against the one judge with certificates | A record |
| [a-liar-in-the-simulator](a-liar-in-the-simulator.md) | A simulated validator alters what its true program sends, and an oracle counts signatures for itself | Yes |
| [reference-model](reference-model.md) | Hold the wallet to any allowed order of requests, not to a second scheduler | Yes |
| [second-reading-for-0.5](second-reading-for-0.5.md) | Five readings of the changed fault tests, and what each tightened | Yes |
| [promise-check-for-0.5](promise-check-for-0.5.md) | The same checks judge light and hosted wallets, and loans are worked out again from the manual. A late burst in two overloaded storms is open | Yes |
| [release-checks-for-0.5](release-checks-for-0.5.md) | What the sanitizers, sweeps, fuzzers and clean roots found, and on which commits | Yes |
| [release-checks-for-0.7](release-checks-for-0.7.md) | The same for 0.7, with the upgrade from 0.6 and the planted bugs that had gone blind | Yes |
| [review-of-the-speed-changes](review-of-the-speed-changes.md) | Pieces, hosted stores and cheaper hashing lose nothing, but a merge showed that a transaction had been full | Yes |
| [testers-of-0.6](testers-of-0.6.md) | What three testers found at the start of 0.6 | Yes |
| [testers-of-0.7](testers-of-0.7.md) | What a tester tried on the first fixes of 0.7, what held, and what broke | Yes |
| [outside-check-of-0.7](outside-check-of-0.7.md) | What outside testers tried on busy programs, regions, servicing, hosts' groups and recoveries, and the last check of the promises. [The checker's changes](outside-check-of-0.7.patch) are kept | Yes |
| [testers-of-ten-years](testers-of-ten-years.md) | What a tester tried on disclosures, new keys and the archive, and why each old bug's script that does not pass fails | Yes |
| [checks-and-open-rows-of-0.6](checks-and-open-rows-of-0.6.md) | The checks of 0.6, and the rows that nobody has tried yet | Yes |
| [second-reading-for-0.6](second-reading-for-0.6.md) | Which of the changed fault tests had become weaker, and what a search for dead code found | Yes |
| [second-reading-for-0.7](second-reading-for-0.7.md) | The same for 0.7, with a verdict on each argument that a bug has no fix | Yes |
| [staged-tests-that-failed-by-chance](staged-tests-that-failed-by-chance.md) | Why the tests of fixed bugs failed now and then, and what they now wait for | Yes |
| [promises-that-disagreed](promises-that-disagreed.md) | How the documents' contradictions were settled, and what went back into the manual | Yes |
| [cost-of-the-fixes-in-0.6](cost-of-the-fixes-in-0.6.md) | What the fixes of 0.6 cost | Yes |
| [cost-of-the-rank-1-fixes](cost-of-the-rank-1-fixes.md) | What the first fixes of 0.7 cost | A record |
| [what-the-records-admitted](what-the-records-admitted.md) | What became of the suspected losses and stalls that 0.5's records listed | Yes |

## Details behind the manual

| Entry | Holds | Does it stand? |
| --- | --- | --- |
| [a-manual-for-newcomers](a-manual-for-newcomers.md) | Recipes with tested output, apart from references, and a remedy for each error | Yes |
| [a-first-reading-of-the-manual](a-first-reading-of-the-manual.md) | Ten tasks that a model did from the manual alone, where it stumbled, and the mends | Yes |
| [moved-from-the-manual-clerks](moved-from-the-manual-clerks.md) | Reasons and rare cases that the pages for clerks had before 0.5 | As of 0.5 |
| [moved-from-the-manual-integrators](moved-from-the-manual-integrators.md) | Reasons and rare cases that the pages for integrators had before 0.5 | As of 0.5 |
| [moved-from-the-manual-operators](moved-from-the-manual-operators.md) | Reasons and rare cases that the pages for operators had before 0.5 | As of 0.5 |
| [moved-from-the-manual-developers](moved-from-the-manual-developers.md) | Reasons and rare cases that the pages for developers had before 0.5 | As of 0.5 |

## Limits that stay

These were reported as bugs. Each file says why the behaviour, or a part of it, stays.

| Bug | State |
| --- | --- |
| [COPY-1: an old image let ended credentials act](bugs/COPY-1-old-credentials-in-an-image.md) | Fixed, apart from a limit that has a proof |
| [COPY-3: an image lost a request that awaited approval, and said `ready`](bugs/COPY-3-images-lost-held-requests-unnoticed.md) | A limit that has a proof |
| [CORE-7: the removal of a validator waits for holders of old history](bugs/CORE-7-removal-waits-for-holders.md) | Kept by design |
| [CORE-14: founders on old disks beat the joiners' next dial, and the joiners then erased the true ledger](bugs/CORE-14-joiners-that-redial-slowly.md) | Fixed within the ledger's bound on old disks |
| [GUARD-14: an image from before an unmarked change brings a clerk back](bugs/GUARD-14-image-before-an-unmarked-change.md) | A stated limit |
| [LOAD-1: wallets fell behind at fifteen times the peak](bugs/LOAD-1-wallets-far-past-the-peak.md) | A limit of speed |
| [LOAD-2: a crowd that connects together slows the relays for calls](bugs/LOAD-2-a-crowd-that-connects-together.md) | A limit of speed |
| [LOSS-8: two old disks of five reversed a spend](bugs/LOSS-8-images-from-before-a-change.md) | Fixed within the ledger's bound on old disks |
| [LOSS-17: old images of a group's members passed for whole](bugs/LOSS-17-old-images-of-a-group.md) | A stated limit |
| [NODE-8: founders on old disks stopped the cluster for good by holding an election](bugs/NODE-8-founders-that-held-an-election.md) | Fixed within the ledger's bound on old disks |
| [OPS-36: a sound store is called damaged after a forbidden return to 0.3](bugs/OPS-36-false-damage-after-a-way-back.md) | Kept by design |
| [OPS-55: an interrupted `validator init` often cannot be run again](bugs/OPS-55-an-interrupted-init.md) | Kept by design |
| [OPS-67: a backup by hand could leave no room for the scheduled ones](bugs/OPS-67-no-room-after-a-backup-by-hand.md) | Kept by design |
| [READ-1: a follower behind a long queue is slow to know that it is in a minority](bugs/READ-1-a-minority-that-hears-late.md) | A limit that has a proof |
| [REC-53: a payment's id must be typed as it is, and a command may call its own entry a repeat](bugs/REC-53-two-answers-that-are-kept.md) | Kept by design |
| [STORE-6: a copy that a wallet ran beside under 0.3 counts as never met](bugs/STORE-6-copies-met-before-the-upgrade.md) | Kept by design |

## Fixed bugs

Most were found by a *trial*: a search for faults in one part of the product, made apart from the work on its code. A trial's scripts are not in this repository, so each file names the tests that guard the fix.

| Bug | State |
| --- | --- |
| [ANSWER-1: a draw-and-pay that was tried again drew twice, or not at all](bugs/ANSWER-1-a-retry-drew-twice.md) | Fixed |
| [ANSWER-2: approving a draw also approved a payment](bugs/ANSWER-2-approval-covered-an-unseen-payment.md) | Fixed |
| [ANSWER-3: a clerk was told to wire a payment that goes back](bugs/ANSWER-3-told-to-wire-a-payment-that-goes-back.md) | Fixed |
| [ANSWER-4: an earlier resumption undid a later stop](bugs/ANSWER-4-earlier-resumption-undid-a-stop.md) | Fixed |
| [ANSWER-5: a file's rows were half known to the desk](bugs/ANSWER-5-rows-half-known-to-the-desk.md) | Fixed |
| [ANSWER-6: answers that rested on old books](bugs/ANSWER-6-answers-from-old-books.md) | Fixed |
| [ANSWER-7: a later request took an earlier one's balance](bugs/ANSWER-7-a-held-payment-takes-a-later-rows-cash.md) | Fixed |
| [ANSWER-9: draws and payments went at one invoice a second](bugs/ANSWER-9-one-invoice-a-second.md) | Fixed |
| [ANSWER-11: a repeat loses its answer or its place](bugs/ANSWER-11-a-repeat-loses-its-answer-or-place.md) | Fixed |
| [ANSWER-13: behind nginx, a command gives up when the wallet restarts](bugs/ANSWER-13-commands-give-up-behind-nginx.md) | Fixed |
| [ANSWER-14: a respelt invoice is sold or pledged twice](bugs/ANSWER-14-a-respelt-invoice-is-sold-or-pledged-twice.md) | Fixed |
| [ANSWER-15: another copy's earlier resumption undoes a later stop](bugs/ANSWER-15-another-copys-resumption-undoes-a-stop.md) | Fixed |
| [ANSWER-16: the repeat of a smaller try is a conflict at another copy](bugs/ANSWER-16-a-smaller-try-is-a-conflict-at-a-copy.md) | Fixed |
| [ANSWER-17: after a recovery, a later invoice takes the room of one that was wired](bugs/ANSWER-17-a-recovery-refuses-a-wired-invoice.md) | Fixed |
| [ANSWER-18: a wire is checked without the requests that its clerk entered before it](bugs/ANSWER-18-checks-at-entry-ignore-earlier-requests.md) | Fixed |
| [ANSWER-19: an invoice that is returned twice cannot be tried for more](bugs/ANSWER-19-a-second-return-cannot-be-repaid.md) | Fixed |
| [ANSWER-20: a copy with a fast clock undoes a later stop](bugs/ANSWER-20-a-fast-copy-undoes-a-later-stop.md) | Fixed |
| [ANSWER-25: a locked wallet took a new file, and the command waited for ever](bugs/ANSWER-25-a-locked-wallet-took-a-file.md) | Fixed |
| [ANSWER-26: a payment's id had to be typed exactly](bugs/ANSWER-26-a-payments-id-had-to-be-typed-exactly.md) | Fixed |
| [ANSWER-31: an approved row lost its place in its file](bugs/ANSWER-31-an-approved-row-lost-its-place.md) | Fixed |
| [ANSWER-32: a copy that was upgraded after another could not stop a line or accept a payment](bugs/ANSWER-32-a-copy-that-was-upgraded-late-hangs.md) | Fixed |
| [ANSWER-33: a copy that had been paused withdrew a later stop](bugs/ANSWER-33-a-paused-copy-withdraws-a-later-stop.md) | Fixed |
| [ANSWER-37: six histories that the judge's model rejects](bugs/ANSWER-37-histories-that-the-model-rejects.md) | Fixed |
| [ANSWER-38: a second repayment under one reference hid the first, or came too soon](bugs/ANSWER-38-a-second-repayment-hid-the-first.md) | Fixed |
| [ANSWER-39: a release was refused, though the ledger had covered it all along](bugs/ANSWER-39-a-covered-release-was-refused.md) | Fixed |
| [ANSWER-40: a corrected try passes the check for lookalikes](bugs/ANSWER-40-a-corrected-try-passes-the-check-for-lookalikes.md) | Fixed |
| [ANSWER-41: a failed try hides a committed repayment](bugs/ANSWER-41-a-failed-try-hides-a-committed-repayment.md) | Fixed |
| [ANSWER-42: a row that books a loan passes one that awaits approval](bugs/ANSWER-42-a-row-that-books-a-loan-passes-a-held-one.md) | Fixed |
| [ANSWER-43: a file's stop waits for terms that await approval](bugs/ANSWER-43-a-files-stop-waits-for-held-terms.md) | Fixed |
| [ANSWER-46: a recovery drops a second repayment](bugs/ANSWER-46-a-recovery-drops-a-second-repayment.md) | Fixed |
| [ANSWER-47: a parked acceptance keeps a stopped line's payment](bugs/ANSWER-47-a-parked-acceptance-keeps-a-stopped-payment.md) | Fixed |
| [ANSWER-48: a stop waits behind a parked acceptance](bugs/ANSWER-48-a-stop-waits-behind-a-parked-acceptance.md) | Fixed |
| [ANSWER-49: a row that has repaid holds up its file](bugs/ANSWER-49-a-repaid-row-holds-up-its-file.md) | Fixed |
| [ANSWER-50: the planner aborts on its second pass](bugs/ANSWER-50-the-planner-aborts-on-its-second-pass.md) | Fixed |
| [ANSWER-51: a parked payback lives off a later row](bugs/ANSWER-51-a-parked-payback-lives-off-a-later-row.md) | Fixed |
| [ANSWER-54: a passed refusal rested on overtaken rows](bugs/ANSWER-54-a-passed-refusal-rested-on-overtaken-rows.md) | Fixed |
| [ANSWER-55: an image forgets a refusal that later rows have passed](bugs/ANSWER-55-an-image-forgets-a-passed-refusal.md) | Fixed |
| [ANSWER-56: a colleague takes what a passed payback needed](bugs/ANSWER-56-a-colleague-takes-what-a-passed-payback-needed.md) | Fixed |
| [ANSWER-57: a repayment passed a refusal for a freeze](bugs/ANSWER-57-a-repayment-passed-a-refusal-for-a-freeze.md) | Fixed |
| [ANSWER-59: a request ended as `overtaken` though nobody outside had acted](bugs/ANSWER-59-needless-withdrawals.md) | Fixed |
| [ANSWER-60: a passed draw lived off a repayment that was netted](bugs/ANSWER-60-a-passed-draw-lives-off-a-netted-repayment.md) | Fixed |
| [ANSWER-61: the planner chose a job for ever](bugs/ANSWER-61-an-acceptance-stays-open.md) | Fixed |
| [ANSWER-71: a request looked like itself](bugs/ANSWER-71-a-request-looked-like-itself.md) | Fixed |
| [ANSWER-80: a retry just before a restart made a wallet take itself for an image](bugs/ANSWER-80-a-retry-before-a-restart.md) | Fixed |
| [ANSWER-81: ways in which a passed request lost its outcome](bugs/ANSWER-81-passed-requests-that-were-refused.md) | Fixed |
| [ANSWER-82: a thaw overtook a request that nothing had passed](bugs/ANSWER-82-a-thaw-overtook-too-much.md) | Fixed |
| [ANSWER-84: after a thaw, a busy clerk's proof was dropped for ever](bugs/ANSWER-84-a-proof-dropped-for-ever-after-a-thaw.md) | Fixed |
| [ANSWER-85: a release that a cut overtook counted as a later gain](bugs/ANSWER-85-a-release-counted-as-a-later-gain.md) | Fixed |
| [ANSWER-87: a failed payback is split again over a later acceptance](bugs/ANSWER-87-a-failed-payback-is-split-again.md) | Fixed |
| [ANSWER-88: a request that was overtaken just before the switch to format 4 was only `withdrawn`](bugs/ANSWER-88-overtaken-just-before-a-switch-of-format.md) | Fixed |
| [BOOK-1: a wire was split at its entry, and never again](bugs/BOOK-1-a-wire-was-split-at-its-entry.md) | Fixed |
| [BOOK-2: one wire was booked as `WIRE-88` and as `WIRE 88`](bugs/BOOK-2-a-respelt-wire-was-booked-twice.md) | Fixed |
| [BOOK-3: two copies booked paybacks from the same books](bugs/BOOK-3-two-copies-booked-from-the-same-books.md) | Fixed |
| [BOOK-3: a busy copy starves another](bugs/BOOK-3-a-busy-copy-starves-another.md) | Fixed |
| [BOOK-4: charges that turned out to be overpaid vanished](bugs/BOOK-4-overpaid-charges-vanished.md) | Fixed |
| [BOOK-5: a wire that was booked late went by today's loans](bugs/BOOK-5-a-late-wire-was-booked-by-todays-loans.md) | Fixed |
| [BOOK-6: a refund took the wrong cash, or none](bugs/BOOK-6-a-refund-took-the-wrong-cash.md) | Fixed |
| [BOOK-7: between banks, the journals booked each wire twice](bugs/BOOK-7-a-wire-between-banks-was-in-two-journals.md) | Fixed |
| [BOOK-8: reports on loans were of another day than was asked for](bugs/BOOK-8-reports-were-of-another-day.md) | Fixed |
| [BOOK-9: a borrower's disclosed statement lacked its rates and charges](bugs/BOOK-9-a-statement-lacked-what-was-received.md) | Fixed |
| [BOOK-10: after a recovery, a wire repays another loan](bugs/BOOK-10-a-recovery-moves-a-wire-to-another-loan.md) | Fixed |
| [BOOK-11: a wire that came to nothing reads as a payback of principal](bugs/BOOK-11-a-failed-wire-reads-as-principal.md) | Fixed |
| [BOOK-12: a wire is taken for the repeat of a payback of principal](bugs/BOOK-12-a-wire-repeats-a-payback-of-principal.md) | Fixed |
| [BOOK-13: a late payback's repeat is a conflict without its value date](bugs/BOOK-13-a-late-paybacks-repeat-is-a-conflict.md) | Fixed |
| [BOOK-14: a recovery reopened a loan that had been repaid after a credit](bugs/BOOK-14-a-recovery-reopened-a-loan-behind-a-credit.md) | Fixed |
| [BOOK-15: an undated payback of principal overtakes a credit](bugs/BOOK-15-a-payback-overtakes-a-credit.md) | Fixed |
| [BOOK-16: a credit that awaited its reversal misled a wire](bugs/BOOK-16-a-stale-credit-misled-a-wire.md) | Fixed |
| [BOOK-17: a fast clock dates a wire in the future](bugs/BOOK-17-a-fast-clock-dates-a-wire-in-the-future.md) | Fixed |
| [BOOK-18: a slow clock that is put right dates a waiting wire back](bugs/BOOK-18-a-mended-clock-dates-a-wire-back.md) | Fixed |
| [BOOK-19: a bank keeps a time that a slow validator held back](bugs/BOOK-19-a-bank-keeps-a-time-that-was-held-back.md) | Fixed |
| [BOOK-20: a bank that upgrades last misses its borrowers' greetings](bugs/BOOK-20-a-bank-that-upgrades-last-misses-greetings.md) | Fixed |
| [BOOK-24: a credit was booked and reversed for ever](bugs/BOOK-24-a-credit-was-booked-and-reversed-for-ever.md) | Fixed |
| [BOOK-26: a late wire is said to be dated before its loan](bugs/BOOK-26-a-late-wire-is-said-to-be-before-its-loan.md) | Fixed |
| [BOOK-30: each dated wire of a file reads every loan](bugs/BOOK-30-each-dated-wire-reads-every-loan.md) | Fixed |
| [BOOK-31: after a recovery, requests wait for a credit that never comes](bugs/BOOK-31-requests-wait-for-a-credit-that-never-comes.md) | Fixed |
| [BOOK-32: after a recovery, a line waits for a release that has lost its room](bugs/BOOK-32-a-line-waits-for-a-release-with-no-room.md) | Fixed |
| [BOOK-34: after a recovery, a repayment waits for the cash of a reversed credit](bugs/BOOK-34-a-repayment-waits-for-a-reversed-credits-cash.md) | Fixed |
| [BOOK-36: a payback could be dated tomorrow, and the journal had days of its own](bugs/BOOK-36-entries-had-several-days.md) | Fixed |
| [BOOK-37: an extension between two pages hid loans](bugs/BOOK-37-a-cursor-moved-with-its-loan.md) | Fixed |
| [BOOK-38: repaid and written-off loans misled a bank](bugs/BOOK-38-closed-loans-misled-a-bank.md) | Fixed |
| [BOOK-39: the export of payments aborted a wallet](bugs/BOOK-39-the-export-of-payments-aborted-a-wallet.md) | Fixed |
| [BOOK-40: a refund overtakes its draw, and a later payback is not repaid](bugs/BOOK-40-a-refund-overtakes-its-draw.md) | Fixed |
| [BOOK-41: a payback was split again after those that had counted on it](bugs/BOOK-41-a-payback-was-split-again-after-later-ones.md) | Fixed |
| [BOOK-42: a write-off left the loan that it named](bugs/BOOK-42-a-write-off-left-its-loan.md) | Fixed |
| [BOOK-43: a reversal did not move a payback that had overtaken its mistake](bugs/BOOK-43-a-reversal-missed-a-payback-that-overtook.md) | Fixed |
| [BOOK-44: a waiver became a credit](bugs/BOOK-44-a-waiver-became-a-credit.md) | Fixed |
| [BOOK-45: a cancellation moved a waiver to another loan](bugs/BOOK-45-a-cancellation-moved-a-waiver.md) | Fixed |
| [BOOK-46: a wire behind a waiver misses a credit](bugs/BOOK-46-a-wire-behind-a-waiver-misses-a-credit.md) | Fixed |
| [BOOK-47 and BOOK-48: what the last sweep of the loans' model left](bugs/BOOK-47-what-the-last-sweep-of-loans-left.md) | Fixed. The second was the model's fault |
| [BOOK-50: another loan's cancellation moves a waiver](bugs/BOOK-50-another-loans-cancellation-moves-a-waiver.md) | Fixed |
| [BOOK-60: during a replay, a repeat was told that nothing had been entered](bugs/BOOK-60-a-repeat-during-a-replay-was-turned-away.md) | Fixed |
| [BOOK-61: a replay waited needlessly for paybacks](bugs/BOOK-61-a-replay-waited-needlessly-for-paybacks.md) | Fixed |
| [BOOK-95: a bank's reversal could make its borrower's disclosure unreadable](bugs/BOOK-95-a-reversal-could-spoil-a-borrowers-disclosure.md) | Fixed |
| [BUILD-1: a program that had linked could not load](bugs/BUILD-1-a-linked-program-could-not-load.md) | Fixed |
| [CELL-1: a saved answer outranked the file](bugs/CELL-1-saved-answers-outranked-the-file.md) | Fixed |
| [CELL-2: loan columns had a second, laxer reader](bugs/CELL-2-loan-columns-had-a-laxer-reader.md) | Fixed |
| [CELL-3: a result offered half-read rows for upload](bugs/CELL-3-a-result-offered-half-read-rows.md) | Fixed |
| [CELL-4: an invoice's number as a payback's reference, and document numbers as amounts](bugs/CELL-4-invoice-numbers-and-document-numbers.md) | Fixed |
| [CELL-5: rows whose remark said "already paid" were financed with no question](bugs/CELL-5-remarks-were-ignored-unasked.md) | Fixed |
| [CELL-6: Enter took other requests than the preview showed](bugs/CELL-6-enter-took-other-rows-than-the-preview.md) | Fixed |
| [CELL-7: a host invited firms that were struck out](bugs/CELL-7-a-list-of-firms-was-read-laxly.md) | Fixed |
| [CELL-11: a row's invoice is ignored beside its loan](bugs/CELL-11-an-invoice-beside-a-loan-is-ignored.md) | Fixed |
| [CELL-12: one file draws an invoice in two spellings](bugs/CELL-12-one-file-draws-an-invoice-in-two-spellings.md) | Fixed |
| [CELL-13: a due date beside terms is dropped unasked](bugs/CELL-13-a-due-date-beside-terms-is-dropped.md) | Fixed |
| [CELL-14: a corrected row repeats a request whose zeros it lacks](bugs/CELL-14-a-corrected-row-repeats-one-with-its-zeros.md) | Fixed |
| [CELL-15: an upload that is sent again gets `reading_changed`](bugs/CELL-15-an-upload-that-is-sent-again-reads-otherwise.md) | Fixed |
| [CELL-16: a retry forgets that a corrected row was stated to be different](bugs/CELL-16-a-retry-forgets-that-a-row-is-different.md) | Fixed |
| [CELL-17: a saved unit outranked the file](bugs/CELL-17-a-saved-unit-outranked-the-file.md) | Fixed |
| [CELL-18: one odd cell overturned a saved order of dates](bugs/CELL-18-one-odd-cell-overturned-a-saved-order.md) | Fixed |
| [CELL-19: a total made sound rows of terms bad](bugs/CELL-19-a-total-made-sound-rows-bad.md) | Fixed |
| [CELL-20: a saved order of dates outranked a title that spelt out another](bugs/CELL-20-words-that-spell-out-an-order-of-dates.md) | Fixed |
| [CHECK-3: the simulator never struck a growth of the validators](bugs/CHECK-3-a-growth-that-was-never-struck.md) | Fixed |
| [CLERK-3, and page 5 of SCREEN-1: a removed clerk still acted](bugs/CLERK-3-a-removed-clerk-still-acted.md) | Fixed |
| [CLERK-6: a new token during a call told the acceptor not to wire, and stranded a file of wires](bugs/CLERK-6-a-new-token-during-a-call.md) | Fixed |
| [CLIENT-1: a restored wallet said that another copy's clerk wires](bugs/CLIENT-1-no-clerk-after-a-restore.md) | Fixed |
| [CLIENT-2: the page followed an entry that a restore had lost for good](bugs/CLIENT-2-lost-entries-on-the-page.md) | Fixed |
| [CLIENT-3: a pair's payment went ahead after its draw had failed](bugs/CLIENT-3-payment-after-a-failed-draw.md) | Fixed |
| [CLIENT-4: a list with one payment twice was answered with two acceptances](bugs/CLIENT-4-one-payment-twice-in-a-list.md) | Fixed |
| [CLIENT-5: trying a pair again with its draw's receipt got 409](bugs/CLIENT-5-which-receipt.md) | Fixed |
| [CLIENT-6: the auction's commands had wrong exit codes](bugs/CLIENT-6-exit-codes-of-auctions.md) | Fixed |
| [CLIENT-7: a bidder's old key saw no award](bugs/CLIENT-7-old-key-sees-no-award.md) | Fixed |
| [CLIENT-8: the page could not approve while the ledger was out of reach](bugs/CLIENT-8-approving-in-an-outage.md) | Fixed |
| [CLIENT-9: `try_again` at a copy that lagged started a round that was over](bugs/CLIENT-9-try-again-at-a-copy-that-lags.md) | Fixed |
| [CLIENT-11: a total was drawn](bugs/CLIENT-11-totals-drawn.md) | Fixed |
| [CLIENT-12: an unquoted comma or a partial row of headings changed an amount](bugs/CLIENT-12-unquoted-commas-and-partial-headings.md) | Fixed |
| [CLIENT-13: a file that a spreadsheet had garbled was drawn again](bugs/CLIENT-13-garbled-references.md) | Fixed |
| [CLIENT-14: sheets and pasted rows were still dropped in silence](bugs/CLIENT-14-sheets-and-rows-dropped.md) | Fixed |
| [CLIENT-15: balances and units in other words were drawn](bugs/CLIENT-15-balances-and-units-in-other-words.md) | Fixed |
| [CLIENT-16: ordinary files were refused for a false reason](bugs/CLIENT-16-needless-refusals.md) | Fixed |
| [CLIENT-17: two forms of a row that were uploaded at one moment were both drawn](bugs/CLIENT-17-two-uploads-at-one-moment.md) | Fixed |
| [COPY-2: no backups after a restart in an outage, and two other holes](bugs/COPY-2-a-lone-wallets-backups.md) | Fixed |
| [COPY-5: a confirmation took back orders to wire, and turned `repay-unasked` on unseen](bugs/COPY-5-what-a-confirmation-did-unseen.md) | Fixed |
| [COPY-6: an image that started in an outage judged by its old books](bugs/COPY-6-an-image-judged-by-old-books.md) | Fixed |
| [COPY-7: a backup of another ledger passes its check](bugs/COPY-7-a-backup-of-another-ledger-passes.md) | Fixed |
| [COPY-8: an upgraded store gives other outcomes than one from the seed](bugs/COPY-8-upgraded-stores-give-other-outcomes.md) | Fixed |
| [COPY-9: a wallet from a seed with a past may not count as restored](bugs/COPY-9-a-rebuilt-wallet-may-not-count-as-restored.md) | Fixed |
| [COPY-10: one backup by hand lets an old image remove the good backups](bugs/COPY-10-a-backup-by-hand-lets-an-image-in.md) | Fixed |
| [COPY-11: a restored wallet cannot be told not to repay unasked](bugs/COPY-11-a-restored-wallet-cannot-be-told-not-to-repay.md) | Fixed |
| [COPY-14: a page that the disk did not rewrite passed unnoticed](bugs/COPY-14-a-dropped-page-passed-unnoticed.md) | Fixed |
| [COPY-15: `group replace` passed on a blank member that it could not ask](bugs/COPY-15-replace-on-a-member-that-it-cannot-ask.md) | Fixed |
| [COPY-18: a bank that lent to another bank under 0.5 does not start on 0.6](bugs/COPY-18-a-lender-to-a-bank-cannot-upgrade.md) | Fixed |
| [COPY-19 and HOST-28: consent and health were remembered, and not worked out](bugs/COPY-19-words-that-outlived-their-givers.md) | Fixed |
| [CORE-1: a validator that took a snapshot lost its standing](bugs/CORE-1-a-snapshot-cost-the-standing.md) | Fixed |
| [CORE-2: an expired proposal was enacted across an election](bugs/CORE-2-expired-act-at-an-election.md) | Fixed |
| [CORE-3: a damaged inode kept a validator from starting](bugs/CORE-3-a-damaged-inode.md) | Fixed: a damaged disk is one crash |
| [CORE-4: a name's first address hid its others](bugs/CORE-4-first-address-hides-the-others.md) | Fixed |
| [CORE-5: catching up needed twice the bandwidth of following](bugs/CORE-5-catching-up-on-a-narrow-link.md) | Fixed |
| [CORE-6: a snapshot never arrived over a slow link](bugs/CORE-6-snapshot-on-a-slow-link.md) | Fixed |
| [CORE-8: a joiner whose `validator-set` was damaged could not start](bugs/CORE-8-a-joiners-damaged-set.md) | Fixed |
| [CORE-13: a log that was lost with its mark, or cut short, passed for a whole one](bugs/CORE-13-a-log-lost-with-its-mark.md) | Fixed |
| [CORE-15: status counted validators below their reserve as margin](bugs/CORE-15-low-disks-count-as-margin.md) | Fixed |
| [CREDIT-3: a true credit was dropped as a repeat](bugs/CREDIT-3-a-true-credit-was-dropped.md) | Fixed |
| [CREDIT-4: a credit was not one unit](bugs/CREDIT-4-a-credit-was-not-one-unit.md) | Fixed |
| [CREDIT-5: a wire paid the wrong loans](bugs/CREDIT-5-a-wire-paid-the-wrong-loans.md) | Fixed |
| [CREDIT-7: a late reversal did not stop its credit](bugs/CREDIT-7-a-late-reversal-did-not-stop-its-credit.md) | Fixed |
| [CREDIT-9: strangers' entries held a credit](bugs/CREDIT-9-strangers-entries-held-a-credit.md) | Fixed |
| [CREDIT-10: a batch that was reversed whole was booked](bugs/CREDIT-10-a-batch-that-was-reversed-whole-was-booked.md) | Fixed |
| [CREDIT-11: a return less a charge repaid its loan](bugs/CREDIT-11-a-return-less-a-charge-repaid-its-loan.md) | Fixed |
| [CREDIT-12: a restored wallet booked a returned payout](bugs/CREDIT-12-a-restored-wallet-booked-a-returned-payout.md) | Fixed |
| [DEBT-1: a second write-off booked nothing, and a credit was used before it came](bugs/DEBT-1-a-second-write-off-and-an-early-credit.md) | Fixed |
| [DEBT-8: a new loan to another bank passed for a payback](bugs/DEBT-8-a-new-loan-to-a-bank-passed-for-a-payback.md) | Fixed |
| [DISK-1: one failed read of a backup's copy stopped a sound wallet](bugs/DISK-1-a-failed-read-of-a-backup.md) | Fixed |
| [DISK-2: one failed read of the mark hid the loss of a wallet's log](bugs/DISK-2-a-failed-read-of-the-mark.md) | Fixed |
| [DISK-3: a group at work did not go on after read errors had passed](bugs/DISK-3-a-failed-read-during-a-sync.md) | Fixed |
| [DISK-4: read errors on the nullifiers that lasted over two minutes ended a coded ledger](bugs/DISK-4-long-read-errors-on-nullifiers.md) | Fixed |
| [DISK-5: read errors that lasted over two minutes emptied the newest index everywhere](bugs/DISK-5-long-read-errors-on-an-index.md) | Fixed |
| [DISK-6: the warnings of a wallet's store missed its log](bugs/DISK-6-the-stores-warnings-missed-the-log.md) | Fixed |
| [DISK-7: a page's label passed for a dropped write](bugs/DISK-7-a-label-passed-for-a-dropped-write.md) | Fixed |
| [EPOCH-1: a stale act halted a working ledger and dropped certified seals](bugs/EPOCH-1-a-stale-act-dropped-certified-seals.md) | Fixed |
| [EPOCH-2: lost requests were asked again as a heap](bugs/EPOCH-2-lost-requests-came-back-as-a-heap.md) | Fixed |
| [EPOCH-3: a clerk was told twice to wire, and a refused draw committed](bugs/EPOCH-3-wired-twice-and-refusals-that-committed.md) | Fixed |
| [EPOCH-4: lost locks, acts and declarations were listed nowhere](bugs/EPOCH-4-lost-locks-acts-and-declarations.md) | Fixed |
| [EPOCH-6: the banks' hash left out the losses, and a draft passed over a certificate](bugs/EPOCH-6-the-hash-left-out-the-losses.md) | Fixed |
| [EPOCH-7: a recovery with seven blank disks of nine may not commit](bugs/EPOCH-7-a-recovery-with-seven-blank-disks-stalls.md) | Fixed |
| [EPOCH-8: smaller untrue answers after a recovery](bugs/EPOCH-8-untrue-answers-after-a-recovery.md) | Fixed |
| [EPOCH-9: a repeat that names a loan by its old id is told that nothing was entered](bugs/EPOCH-9-a-repeat-names-a-loan-by-its-old-id.md) | Fixed |
| [EPOCH-10: a lost loan is judged by a later day](bugs/EPOCH-10-a-lost-loan-is-judged-by-a-later-day.md) | Fixed |
| [EPOCH-11: an acceptance between banks is not made again after a recovery](bugs/EPOCH-11-an-acceptance-between-banks-is-not-made-again.md) | Fixed |
| [EPOCH-15: a recovery waits for the validators that it was to do without](bugs/EPOCH-15-a-recovery-waits-for-the-returning.md) | Fixed |
| [EPOCH-17: a wallet that went back kept the acts that a recovery had lost](bugs/EPOCH-17-going-back-kept-lost-acts.md) | Fixed |
| [EPOCH-18: a wallet that went back replaced its member's second copy](bugs/EPOCH-18-going-back-replaced-a-second-copy.md) | Fixed |
| [EPOCH-19: after a recovery has lost coded history, no validator may ever fail](bugs/EPOCH-19-no-margin-after-history-is-lost.md) | Fixed |
| [EPOCH-21: a lost repayment spends other cash than it had](bugs/EPOCH-21-a-lost-repayment-spends-other-cash.md) | Fixed |
| [EPOCH-22: a lost wire comes back on another loan's fee](bugs/EPOCH-22-a-lost-wire-pays-another-loans-fee.md) | Fixed |
| [EPOCH-24: after a recovery, a payback that had been spent is repaid unasked](bugs/EPOCH-24-a-spent-payback-is-repaid-unasked.md) | Fixed |
| [EPOCH-26: a draft counts a validator that is rebuilding as a holder of shards](bugs/EPOCH-26-a-rebuilding-witness-counts-as-a-holder.md) | Fixed |
| [EPOCH-27: a validator aborts when it hears of a recovery that lost a joiner](bugs/EPOCH-27-a-lost-joiner-aborts-a-validator.md) | Fixed |
| [EPOCH-28: an act understates the history that it loses](bugs/EPOCH-28-an-act-understates-the-lost-history.md) | Fixed |
| [EPOCH-29: after a recovery, positions were shown as counts of records](bugs/EPOCH-29-positions-were-shown-as-counts.md) | Fixed |
| [EPOCH-30: an image overlooks a mark between two recoveries](bugs/EPOCH-30-a-mark-between-two-recoveries.md) | Fixed |
| [EPOCH-31: a drafter that wakes from a pause drops the only copy of old seals](bugs/EPOCH-31-a-drafter-that-wakes-drops-the-only-copy.md) | Fixed |
| [EPOCH-34: after a recovery, a refund takes the room of a confirmed draw](bugs/EPOCH-34-a-refund-takes-a-confirmed-draws-room.md) | Fixed |
| [EPOCH-35: a lost repayment that awaits its payback holds all other cash](bugs/EPOCH-35-a-lost-repayment-holds-other-cash.md) | Fixed |
| [EPOCH-36: a lost reversal holds up its line](bugs/EPOCH-36-a-lost-reversal-holds-up-its-line.md) | Fixed |
| [EPOCH-37: the draws for a refund come back otherwise](bugs/EPOCH-37-a-refunds-draws-come-back-otherwise.md) | Fixed |
| [EPOCH-38: an act lost what it did not declare](bugs/EPOCH-38-an-act-lost-what-it-did-not-declare.md) | Fixed |
| [EPOCH-40: a second recovery left a bank and its borrower waiting for each other](bugs/EPOCH-40-a-second-recovery-left-both-sides-waiting.md) | Fixed |
| [EPOCH-41, EPOCH-42, EPOCH-43 and EPOCH-44: a replay spent other cash, or split a return](bugs/EPOCH-41-a-replay-spent-other-cash.md) | Fixed |
| [EPOCH-46, EPOCH-47, EPOCH-48 and EPOCH-51: replays in another order, and wallets stayed in a lost epoch](bugs/EPOCH-46-a-refund-and-a-second-act.md) | Fixed |
| [EPOCH-49 and EPOCH-50: bookings that had passed each other came back otherwise](bugs/EPOCH-49-bookings-out-of-turn-came-back-otherwise.md) | Fixed |
| [FILE-1: another column was taken for the reference](bugs/FILE-1-another-reference-column.md) | Fixed |
| [FILE-2: an export that was saved again was drawn twice](bugs/FILE-2-respelt-references.md) | Fixed |
| [FILE-3: rows were dropped in silence](bugs/FILE-3-rows-dropped-in-silence.md) | Fixed |
| [FILE-4: one cell or row changed other amounts](bugs/FILE-4-wrong-amounts.md) | Fixed |
| [FILE-5: a guess of the encoding decided what was entered](bugs/FILE-5-guessed-encodings.md) | Fixed |
| [FILE-6: other currencies and opening balances were drawn](bugs/FILE-6-currencies-and-balances.md) | Fixed |
| [FILE-7: a workbook was not read as it is shown](bugs/FILE-7-colours-and-stale-results.md) | Fixed |
| [FILE-8: a small workbook stalled a wallet](bugs/FILE-8-small-workbook-long-work.md) | Fixed |
| [FILE-9: sound files were refused](bugs/FILE-9-needless-refusals.md) | Fixed |
| [GROUP-1: silence passed for a lost store](bugs/GROUP-1-silence-passed-for-a-lost-store.md) | Fixed |
| [GROUP-3: one upload held up the neighbours](bugs/GROUP-3-one-upload-held-up-the-neighbours.md) | Fixed |
| [GROUP-5: an unreadable store passed for lost](bugs/GROUP-5-an-unreadable-store-passed-for-lost.md) | Fixed |
| [GROUP-7: `go-alone` passed a damaged store](bugs/GROUP-7-go-alone-passed-a-damaged-store.md) | Fixed |
| [GROUP-8: a host that closed before it was level read an empty optional](bugs/GROUP-8-a-host-that-closed-before-it-was-level.md) | Fixed |
| [GROUP-9: a running member and `group replace` wrote one file at once](bugs/GROUP-9-a-member-and-replace-wrote-one-file.md) | Fixed |
| [GUARD-1: a restored wallet went on entering files before anyone had confirmed it](bugs/GUARD-1-unconfirmed-restore.md) | Fixed |
| [GUARD-2: a consent to a role gave an administrator an approver's token](bugs/GUARD-2-consent-to-a-role.md) | Fixed |
| [GUARD-3: the posted signature of a bank that had locked itself still counted](bugs/GUARD-3-locked-banks-signature.md) | Fixed |
| [GUARD-4: an image passed unnoticed after a second copy, or an early start under a new key](bugs/GUARD-4-images-that-passed-unnoticed.md) | Fixed |
| [GUARD-5: a thief's memo stopped the new key's wallet, and a decline could record a repayment](bugs/GUARD-5-free-memos.md) | Fixed |
| [GUARD-7: a period's total was wrong, lost, or unknown to a later member](bugs/GUARD-7-wrong-and-lost-totals.md) | Fixed |
| [GUARD-8: a true statement often failed its check on a quiet ledger](bugs/GUARD-8-true-statement-fails.md) | Fixed |
| [GUARD-9: consents were dropped, lapsed early or were used up for nothing](bugs/GUARD-9-consents-lost.md) | Fixed |
| [GUARD-10: guesses, a password's length, and a session that outlived a suspend](bugs/GUARD-10-guesses-and-sessions.md) | Fixed |
| [GUARD-11: a suspended bank could win an auction](bugs/GUARD-11-suspended-winner.md) | Fixed |
| [GUARD-12: an act too large, a post after a new key, and joiners that never came](bugs/GUARD-12-admissions-posts-and-no-shows.md) | Fixed |
| [GUARD-13: the pace of a rebuild showed where a member was busy](bugs/GUARD-13-pace-of-a-rebuild.md) | Fixed |
| [GUARD-15: a member's own lock left proposals open, and a later release's post vanished](bugs/GUARD-15-own-locks-and-later-posts.md) | Fixed |
| [GUARD-16: three ways for a secret to reach a disk in the clear](bugs/GUARD-16-secrets-on-disk.md) | Fixed |
| [GUARD-17: a retried mark stood out, and a retry showed how many notes it spent](bugs/GUARD-17-retries-that-stand-out.md) | Fixed |
| [HOST-1: the preview of next month's export aborted the wallet](bugs/HOST-1-an-export-with-only-skipped-odd-rows.md) | Fixed |
| [HOST-1: one call aborted a whole host](bugs/HOST-1-one-call-aborted-a-host.md) | Fixed |
| [HOST-2: a short outage stopped a host for good](bugs/HOST-2-an-outage-leaked-provers.md) | Fixed |
| [HOST-3: a host reported backups that were not there](bugs/HOST-3-backups-that-were-not-there.md) | Fixed |
| [HOST-4: a host called sound stores damaged](bugs/HOST-4-sound-stores-were-called-damaged.md) | Fixed |
| [HOST-5: one party used up what a host's members share](bugs/HOST-5-using-up-what-members-share.md) | Fixed |
| [HOST-6: a reset by the recovery sheet was answered before its mark](bugs/HOST-6-a-reset-before-its-mark.md) | Fixed |
| [HOST-7: a relay told a host's members apart](bugs/HOST-7-a-relay-told-members-apart.md) | Fixed |
| [HOST-8: a member that left a host named the wrong end of a period](bugs/HOST-8-a-leaver-named-the-wrong-end.md) | Fixed |
| [HOST-10: a hosted wallet that wakes in an outage says `ready`](bugs/HOST-10-a-waking-wallet-says-ready-in-an-outage.md) | Fixed |
| [HOST-11: dead connections lock a host out of its relays](bugs/HOST-11-dead-connections-lock-a-host-out.md) | Fixed |
| [HOST-12: an old image of a host rewrites the list of members in its backups](bugs/HOST-12-an-old-image-rewrites-the-members-in-the-backups.md) | Fixed |
| [HOST-13: a host takes another ledger's backup](bugs/HOST-13-a-host-takes-another-ledgers-backup.md) | Fixed |
| [HOST-14: a rebuilt host shows no lag for a disk that lacks a removal](bugs/HOST-14-a-rebuilt-host-shows-no-lag.md) | Fixed |
| [HOST-15: a link that is opened at a rehearsal stops the live host's backups](bugs/HOST-15-a-link-ends-a-rehearsal.md) | Fixed |
| [HOST-16: an upgrade had a wallet read a history that is gone](bugs/HOST-16-an-upgrade-reads-a-history-that-is-gone.md) | Fixed |
| [HOST-19: a revoke that is cut short leaves the wrong holder's wallet as `confirmed`](bugs/HOST-19-a-revoke-that-is-cut-short.md) | Fixed |
| [HOST-20: a host's image overlooks the first mark after a recovery](bugs/HOST-20-an-image-overlooks-the-first-mark.md) | Fixed |
| [HOST-21: a host does not back up the entry of a download](bugs/HOST-21-a-download-is-not-backed-up.md) | Fixed |
| [HOST-23: an idle restored wallet signed its clerks out](bugs/HOST-23-an-idle-restored-wallet-signed-its-clerks-out.md) | Fixed |
| [HOST-24: a revoke skips a wallet whose seed cannot be read](bugs/HOST-24-a-revoke-skips-an-unreadable-wallet.md) | Fixed |
| [HOST-25: the backups of a member that was removed with an unreadable seed stay in use](bugs/HOST-25-backups-of-an-unreadable-removed-member.md) | Fixed |
| [HOST-26: a revoke that is half backed up leaves the wallet as `confirmed`](bugs/HOST-26-a-revoke-that-is-half-backed-up.md) | Fixed |
| [HOST-27: a row that draws and pays an exporter aborted a bank's wallet](bugs/HOST-27-a-draw-and-pay-to-an-exporter-aborted-a-bank.md) | Fixed |
| [HOST-29: a host's command called the login in the environment](bugs/HOST-29-a-command-called-the-environments-login.md) | Fixed |
| [HOST-30: a short stall passed for a death](bugs/HOST-30-a-stall-passed-for-a-death.md) | Fixed |
| [HOST-60: a recovery stopped a host that was making its mail anew](bugs/HOST-60-a-recovery-stopped-a-host-with-no-mail.md) | Fixed |
| [HUB-1 to HUB-9: what a second reader found in the payment hub](bugs/HUB-1-what-banks-do-differently.md) | Fixed |
| [LAG-1: steady mail kept a light wallet from locking itself](bugs/LAG-1-mail-kept-a-light-wallet-from-locking.md) | Fixed |
| [LAG-2: a light wallet drew on a limit that had been cut](bugs/LAG-2-a-light-wallet-drew-on-a-cut-limit.md) | Fixed |
| [LAG-4: two busy programs livelocked a wallet](bugs/LAG-4-busy-programs-livelocked-a-wallet.md) | Fixed |
| [LAG-5: a crowd that fell behind as the ledger turned busy never caught up](bugs/LAG-5-a-crowd-behind-never-caught-up.md) | Fixed |
| [LAG-6: mail made a restarted wallet read in full, and one relay held seals back](bugs/LAG-6-mail-and-one-relay-changed-what-a-wallet-read.md) | Fixed |
| [LAG-7: a hung read at a takeover stopped a group, and a wallet far behind said `ready`](bugs/LAG-7-a-hung-takeover-and-a-false-ready.md) | Fixed |
| [LAG-8: a light wallet behind mail ignores `wait`](bugs/LAG-8-a-light-wallet-ignores-wait.md) | Fixed |
| [LAG-9: a light wallet repays a payback from before `repay-unasked on`](bugs/LAG-9-an-earlier-payback-is-repaid-unasked.md) | Fixed |
| [LAG-10: the feed stops at a change of voters after many removals](bugs/LAG-10-the-feed-stops-after-many-removals.md) | Fixed |
| [LAG-11: a wallet that missed a change of voters hangs after one failed write](bugs/LAG-11-a-hang-after-a-failed-scratch-write.md) | Fixed |
| [LAG-12: a group's leader whose store could not be read held calls without end](bugs/LAG-12-a-leader-with-an-unreadable-store-held-calls.md) | Fixed |
| [LAG-13: one false Confirm hangs a starting wallet](bugs/LAG-13-one-false-confirm-hangs-a-wallet.md) | Fixed |
| [LAG-14: a wallet polls without a pause when a relay says at once that it has no seal](bugs/LAG-14-polls-without-a-pause.md) | Fixed |
| [LAG-15: a handshake shows the length of a member's name](bugs/LAG-15-a-handshake-shows-the-length-of-a-name.md) | Fixed |
| [LAG-16: the relays' nearest validator can keep a bank from catching up](bugs/LAG-16-the-nearest-validator-keeps-a-bank-behind.md) | Fixed |
| [LAG-18: a wallet keeps asking the near validators whose disks are full](bugs/LAG-18-a-wallet-keeps-asking-full-validators.md) | Fixed |
| [LAG-19: one validator's status 429 holds a wallet's transactions](bugs/LAG-19-one-validators-429-holds-a-wallet.md) | Fixed |
| [LAG-20: the relays' nearest validator can keep a light wallet from catching up](bugs/LAG-20-false-summaries-keep-a-light-wallet-behind.md) | Fixed |
| [LAG-25: reviewing hundreds of waiting proofs kept a wallet from reading its seals](bugs/LAG-25-reviews-kept-a-wallet-from-its-seals.md) | Fixed |
| [LAG-26: a cut from a bank's copy of 0.5 can pass for a watermark](bugs/LAG-26-an-old-copys-cut-passes-for-a-watermark.md) | Fixed |
| [LAG-27: a restored hosted wallet was not ready for minutes in one storm](bugs/LAG-27-a-restore-was-not-confirmed-in-a-storm.md) | Fixed |
| [LAG-28: a far light wallet never got past empty seals](bugs/LAG-28-a-far-light-wallet-among-empty-seals.md) | Fixed |
| [LAG-29: progress stood still on a slow link](bugs/LAG-29-progress-stands-still.md) | Fixed |
| [LINK-2: a region that returned on a narrow link fell ever further behind](bugs/LINK-2-a-region-returns-on-a-narrow-link.md) | Fixed |
| [LINK-6: packet loss passed for full links](bugs/LINK-6-loss-passed-for-full-links.md) | Fixed |
| [LOAD-3: other programs could starve a validator's verifiers](bugs/LOAD-3-starved-verifiers.md) | Fixed |
| [LOAD-4: banks that fell behind together never caught up](bugs/LOAD-4-banks-that-never-caught-up.md) | Fixed |
| [LOAN-1: loans between two states](bugs/LOAN-1-loans-between-two-states.md) | Fixed |
| [LOSS-1: a wallet acknowledged requests while every sync failed](bugs/LOSS-1-failed-syncs.md) | Fixed |
| [LOSS-2: a log built on a frame that was only in memory](bugs/LOSS-2-unsynced-frames.md) | Fixed |
| [LOSS-3: a restart after a failed sync lost later requests](bugs/LOSS-3-restart-after-a-failed-sync.md) | Fixed |
| [LOSS-4: views showed what was not saved](bugs/LOSS-4-unsaved-request-shown.md) | Fixed |
| [LOSS-5: a disk that had lost its log passed for a whole one](bugs/LOSS-5-lost-log-files.md) | Fixed |
| [LOSS-6: a true answer to the runbook's question reversed a spend](bugs/LOSS-6-blank-disks-and-the-override.md) | Fixed |
| [LOSS-7: two running copies of one validator accepted a nullifier twice](bugs/LOSS-7-two-copies-of-a-validator.md) | Fixed |
| [LOSS-9: a backup was mixed with the old write-ahead log](bugs/LOSS-9-backup-under-an-old-log.md) | Fixed |
| [LOSS-10: copies of a damaged store pushed out the sound backups](bugs/LOSS-10-damaged-backups.md) | Fixed |
| [LOSS-11: a backup dated by a wrong clock was restored in place of the newest](bugs/LOSS-11-backup-dated-ahead.md) | Fixed |
| [LOSS-12: `status --gone` passed for a name that the ledger never had](bugs/LOSS-12-gone-for-an-unknown-name.md) | Fixed |
| [LOSS-13: a wiped validator copied a wrong history, and both served it](bugs/LOSS-13-a-copied-wrong-history.md) | Fixed |
| [LOSS-14: a validator that had diverged and was ahead never noticed](bugs/LOSS-14-diverged-and-ahead.md) | Fixed |
| [LOSS-15: one bad bit in the write-ahead log dropped later requests in silence](bugs/LOSS-15-bad-bit-in-the-log.md) | Fixed |
| [LOSS-16: a lost oldest index was never noticed](bugs/LOSS-16-lost-oldest-index.md) | Fixed |
| [LOSS-18: an interrupted `go-alone` ruined the last member, and a failed `form` replaced the certificates](bugs/LOSS-18-interrupted-group-commands.md) | Fixed |
| [LOSS-18: the runbook's restore stopped if the data folder was gone](bugs/LOSS-18-restore-without-data.md) | Fixed |
| [LOSS-19: a validator that fetched a snapshot erased its ledger on one peer's word](bugs/LOSS-19-erased-on-one-peers-word.md) | Fixed |
| [LOSS-20: a damaged seal can be mended from another history](bugs/LOSS-20-a-seal-mended-with-no-check.md) | Fixed |
| [LOSS-21: a validator that started with a damaged seal took another history's, and erased itself](bugs/LOSS-21-a-start-took-a-seal-of-another-history.md) | Fixed |
| [LOSS-22: during the upgrade, the runbook's count for an override was too low](bugs/LOSS-22-the-override-during-an-upgrade.md) | Fixed |
| [MAIL-1: draws from an outage ignored a cut](bugs/MAIL-1-draws-from-an-outage-ignored-a-cut.md) | Fixed |
| [MAIL-2: an upload denied a member from old books](bugs/MAIL-2-a-file-denied-a-member-from-old-books.md) | Fixed |
| [MAIL-2: a light wallet denied what its mail would have told it, and aborted](bugs/MAIL-2-errors-from-old-books-and-an-abort.md) | Fixed |
| [MONEY-1: after a restore, a late acceptance was called another copy's](bugs/MONEY-1-a-late-acceptance-after-a-restore.md) | Fixed |
| [MONEY-2: after a restart, a wallet's own acceptances committed after its stop](bugs/MONEY-2-acceptances-from-before-a-restart.md) | Fixed |
| [MONEY-3: a new clerk with a removed clerk's name was told to wire](bugs/MONEY-3-a-removed-clerks-name.md) | Fixed |
| [MONEY-4: a draw-and-pay that failed under 0.3 was still split on the page](bugs/MONEY-4-a-pair-that-failed-under-0.3.md) | Fixed |
| [MONEY-5: the late rows of a removed clerk's file told her namesake to wire](bugs/MONEY-5-late-rows-of-a-removed-clerks-file.md) | Fixed |
| [MONEY-6: after a restart, a stop overtook the acceptances that shared its proof](bugs/MONEY-6-a-stop-that-shared-a-proof.md) | Fixed |
| [MONEY-8: a rebuilt wallet split a failed pair whose draw had failed alone before](bugs/MONEY-8-a-forgotten-pair-of-unequal-rounds.md) | Ended by the upgrade and its steps |
| [MONEY-9: an acceptance can commit after a stop that release 0.3 sent](bugs/MONEY-9-a-stop-that-0.3-sent.md) | Ended by the upgrade and its steps |
| [NET-6: six small faults on real machines](bugs/NET-6-small-faults-on-real-machines.md) | Fixed |
| [NET-7: memory that was still growing](bugs/NET-7-memory-that-was-still-growing.md) | No leak was found: caches were still filling |
| [NODE-1: a read error that passed made a sound disk blank for good](bugs/NODE-1-a-passing-read-error.md) | Fixed: a damaged disk is one crash |
| [NODE-2: a sync of seals that failed cost a validator its standing](bugs/NODE-2-a-failed-sync-cost-the-standing.md) | Fixed |
| [NODE-3: damaged nullifiers were neither scrubbed nor mended](bugs/NODE-3-damaged-nullifiers-were-not-mended.md) | Fixed |
| [NODE-5: two members that had lost only their stores waited for good](bugs/NODE-5-two-lost-stores.md) | Fixed |
| [NODE-6: a validator died when the reader of its log went away](bugs/NODE-6-a-closed-log.md) | Fixed |
| [NODE-7: joiners followed a leader on old disks, and dropped a confirmed draw](bugs/NODE-7-joiners-follow-old-disks.md) | Fixed |
| [NODE-9: `group replace` took a blank successor for the third member](bugs/NODE-9-a-blank-third-member.md) | Fixed |
| [NODE-10: a committed removal lapsed if the joiners came while its call-off waited](bugs/NODE-10-call-off-overtaken.md) | Fixed |
| [NODE-11: a validator that missed an update gave up its standing, so one dead validator of three stopped the cluster](bugs/NODE-11-a-missed-update-costs-the-standing.md) | Fixed |
| [NODE-12: a relay switched its feed to the founders' fork, and kept it once the true ledger was back](bugs/NODE-12-a-relay-keeps-the-founders-fork.md) | Fixed |
| [NODE-20: unreadable seals and one validator that was behind ended a coded ledger](bugs/NODE-20-unreadable-seals-and-a-laggard.md) | Fixed |
| [NODE-21: validators that had given their index up counted as menders, so all gave it up](bugs/NODE-21-menders-that-gave-up-too.md) | Fixed |
| [NODE-21 in a group: a member gave up a sound store for copies that nobody could give](bugs/NODE-21-stores-of-a-group.md) | Fixed |
| [NODE-22: an empty store was renamed over `wallet.db.damaged`](bugs/NODE-22-an-empty-store-over-a-kept-one.md) | Fixed |
| [NODE-23: a leader whose certificate had expired kept the lead](bugs/NODE-23-a-leader-whose-certificate-expired.md) | Fixed |
| [NODE-24: `group replace` passed on a member that was itself blank](bugs/NODE-24-replace-on-a-blank-member.md) | Fixed |
| [NODE-25: a member with unreadable pages exited at every start](bugs/NODE-25-unreadable-pages-at-a-start.md) | Fixed |
| [NODE-30: a validator that had once fetched seals could not name a laggard, so one death of three stopped commits](bugs/NODE-30-a-survivor-that-had-fetched-seals.md) | Fixed |
| [NODE-31: a draft that a crash left in a data folder prevented the next mending](bugs/NODE-31-a-draft-that-a-crash-left.md) | Fixed |
| [NODE-32: the move to `data/renewed` took the operator's own files with it](bugs/NODE-32-the-operators-files-moved-too.md) | Fixed |
| [NODE-40: kept checkpoints piled up until the disk was full](bugs/NODE-40-kept-checkpoints-piled-up.md) | Fixed |
| [NODE-50: an operator's dated file loses its path at the move to `data/renewed`](bugs/NODE-50-a-dated-file-that-moved.md) | Fixed |
| [NODE-60: with bad runs and a damaged recent seal at every validator, nothing committed](bugs/NODE-60-a-damaged-seal-beside-bad-runs.md) | Fixed |
| [NODE-61: a full disk after the checkpoint's rename removed that checkpoint's runs](bugs/NODE-61-a-full-disk-after-the-checkpoints-rename.md) | Fixed |
| [NODE-62: nothing commits if the only validator with sound nullifiers has a damaged seal](bugs/NODE-62-the-only-sound-runs-beside-a-damaged-seal.md) | Fixed |
| [NODE-63: a snapshot that began while a term was being saved cost a validator its standing](bugs/NODE-63-a-snapshot-began-before-a-term-was-saved.md) | Fixed |
| [NODE-64: a validator that was cut off in the middle of a snapshot lost its standing](bugs/NODE-64-half-a-snapshot-cost-the-standing.md) | Fixed |
| [NODE-65: a validator with no descriptor to spare aborted at its first wait for a seal](bugs/NODE-65-no-descriptor-for-the-first-timer.md) | Fixed |
| [NODE-66: after a change of validators, one with a bad checkpoint did not take a snapshot](bugs/NODE-66-no-snapshot-after-a-change.md) | Fixed |
| [NODE-70: three races that other random numbers showed](bugs/NODE-70-races-that-other-random-numbers-showed.md) | Fixed |
| [NODE-71: a validator crashed while it chose a co-signer](bugs/NODE-71-a-sort-by-the-clock.md) | Fixed |
| [NODE-72: a validator on a narrow link may not catch up](bugs/NODE-72-a-narrow-link-fills-with-repeats.md) | Fixed |
| [OPS-1: an unset variable was taken for a count of 0](bugs/OPS-1-empty-arguments.md) | Fixed |
| [OPS-2: approvals ended long after the operator had asked](bugs/OPS-2-stale-repair.md) | Fixed |
| [OPS-3: a group that was declared restored served old tokens at first](bugs/OPS-3-restored-group-serves-old-tokens.md) | Fixed |
| [OPS-4: configuring a wallet replaced the passphrase in the safe](bugs/OPS-4-passphrase-overwritten.md) | Fixed |
| [OPS-5: the proxy never found a member's new machine](bugs/OPS-5-proxy-keeps-old-addresses.md) | Fixed |
| [OPS-6: barring a name with `&` barred nobody, and a name without quotes stopped the relay (also OPS-11)](bugs/OPS-6-bar-with-an-ampersand.md) | Fixed |
| [OPS-7: `group replace` shut out a member that was running](bugs/OPS-7-replacing-a-live-member.md) | Fixed |
| [OPS-8: half a backup took the place of a wallet's data](bugs/OPS-8-half-a-backup.md) | Fixed |
| [OPS-9: the manual backup failed on a group's followers](bugs/OPS-9-manual-backup-on-a-follower.md) | Fixed |
| [OPS-10: a new command had an old wallet accept a payment that nobody would wire](bugs/OPS-10-new-command-at-an-old-wallet.md) | Fixed |
| [OPS-12: restoring a backup on a member made it a wallet of its own](bugs/OPS-12-restore-splits-a-group.md) | Fixed |
| [OPS-13: founders agreed to a single verifier without seeing it](bugs/OPS-13-verifiers-not-shown.md) | Fixed |
| [OPS-14: a period of exactly the opening interval was too soon, at random](bugs/OPS-14-a-period-of-exactly-the-interval.md) | Fixed |
| [OPS-15 to 17: three steps of the runbook failed the second time, or with a documented setting](bugs/OPS-15-a-last-share-overwritten.md) | Fixed |
| [OPS-18: a sound backup on a read-only mount failed its check as a disk error](bugs/OPS-18-a-read-only-backup.md) | Fixed |
| [OPS-19: `group replace` hung while the backup mount hung](bugs/OPS-19-replace-and-a-hung-mount.md) | Fixed |
| [OPS-20: a padded statement stalled its check](bugs/OPS-20-a-padded-statement.md) | Fixed |
| [OPS-21: two dead members were both replaced, and the group never served](bugs/OPS-21-two-replacements.md) | Fixed |
| [OPS-30: a local cluster went on counting a validator that an act had removed](bugs/OPS-30-a-leaver-in-a-local-cluster.md) | Fixed |
| [OPS-31: a mistyped name stuck to a member's new key](bugs/OPS-31-a-new-key-under-a-wrong-name.md) | Fixed |
| [OPS-32: a last share that was given late was another period's](bugs/OPS-32-a-late-last-share.md) | Fixed |
| [OPS-33: `group replace` said nothing of a host that the certificate lacked](bugs/OPS-33-a-successor-that-the-certificate-lacks.md) | Fixed |
| [OPS-34: `may_fail` was 1 although two followers had no link](bugs/OPS-34-followers-with-no-link.md) | Fixed |
| [OPS-35: two blocks for a group did harm when they were run again](bugs/OPS-35-a-groups-blocks-run-again.md) | Fixed |
| [OPS-37: the check of a backup wrote to it](bugs/OPS-37-a-check-that-wrote.md) | Fixed |
| [OPS-40: an old group that merely started made its successor count as restored](bugs/OPS-40-an-old-group-that-marked.md) | Fixed |
| [OPS-41: after `fsck` the spare mark was ignored, and a cut log passed for whole](bugs/OPS-41-the-spare-mark-after-fsck.md) | Fixed |
| [OPS-42: the check of a backup called two kinds of bad one whole](bugs/OPS-42-bad-backups-that-passed.md) | Fixed |
| [OPS-43: two runs of `member keys` on one folder both succeeded](bugs/OPS-43-two-runs-made-keys.md) | Fixed |
| [OPS-50: a wallet without relays asked too few validators](bugs/OPS-50-a-wallet-without-relays-asked-too-few.md) | Fixed |
| [OPS-51: `group replace` shut out the only member with a store](bugs/OPS-51-the-only-member-with-a-store-was-replaced.md) | Fixed |
| [OPS-52: a restarted wallet forgot a change of validators, and believed founders on old disks](bugs/OPS-52-a-restart-forgot-the-change-of-validators.md) | Fixed |
| [OPS-53: the pings of a group without relays trusted only founders](bugs/OPS-53-pings-that-trusted-only-founders.md) | Fixed |
| [OPS-54: `group form` could not always be run again, and `group replace` passed on a replaced member](bugs/OPS-54-three-slips-in-forming-and-replacing.md) | Fixed |
| [OPS-56: a command's output replaced a device or a pipe](bugs/OPS-56-a-device-replaced-by-a-file.md) | Fixed |
| [OPS-57: an image kept the credentials of an `admin` who had since been removed](bugs/OPS-57-an-image-kept-a-new-administrator.md) | Fixed |
| [OPS-58: a sound second copy is called restored](bugs/OPS-58-a-sound-second-copy-is-called-restored.md) | Fixed |
| [OPS-59: an image that lacked only an approval passed unnoticed](bugs/OPS-59-an-image-that-lacked-an-approval.md) | Fixed |
| [OPS-60: a second `group form` ignored its arguments](bugs/OPS-60-a-second-form-ignored-its-arguments.md) | Fixed |
| [OPS-61: a crash just after another copy's first mark made a sound copy count as restored](bugs/OPS-61-a-crash-just-after-another-copys-mark.md) | Fixed |
| [OPS-62: a repair that was run as root left files that the wallet could not read](bugs/OPS-62-repairs-run-as-root.md) | Fixed |
| [OPS-63: a group made a repair after its command had failed](bugs/OPS-63-a-repair-made-after-its-command-failed.md) | Fixed |
| [OPS-64: `may_fail` was 1 although no follower could reach a relay](bugs/OPS-64-followers-that-reach-no-relay.md) | Fixed |
| [OPS-65: `admin.toml` forgot the company's authority](bugs/OPS-65-a-login-that-forgot-the-companys-authority.md) | Fixed |
| [OPS-66: a scheduled backup removed the copy that the runbook's block was making](bugs/OPS-66-a-scheduled-backup-removed-the-operators-copy.md) | Fixed |
| [ORDER-1: a wired payment could be cancelled](bugs/ORDER-1-a-wired-payment-could-be-cancelled.md) | Fixed |
| [ORDER-5: a payment was never wired, and nothing said so](bugs/ORDER-5-a-payment-was-never-wired.md) | Fixed |
| [ORDER-6: clerks were told to wire what had been paid](bugs/ORDER-6-clerks-were-told-to-wire-again.md) | Fixed |
| [ORDER-7: a waived loan was wired](bugs/ORDER-7-a-waived-loan-was-wired.md) | Fixed |
| [ORDER-8: one rejection unsettled its whole batch](bugs/ORDER-8-one-rejection-unsettled-its-whole-batch.md) | Fixed |
| [ORDER-9: a duplicate in an old report passed for a rejection](bugs/ORDER-9-a-duplicate-in-an-old-report-passed-for-a-rejection.md) | Fixed |
| [ORDER-20: a batch's debit confirms a wire that was not paid](bugs/ORDER-20-a-batchs-debit-confirms-a-wire-that-was-not-paid.md) | Fixed |
| [PAGE-1: an order to wire outlived its cancellation](bugs/PAGE-1-an-order-to-wire-outlived-its-cancellation.md) | Fixed |
| [PAGE-2: Try again did something other than it showed](bugs/PAGE-2-try-again-did-other-than-it-showed.md) | Fixed |
| [PAGE-3: an approver did not see all that she approved](bugs/PAGE-3-an-approver-did-not-see-all.md) | Fixed |
| [PAGE-4: old passwords came back unseen, and the recovery sheet's screens misled](bugs/PAGE-4-passwords-and-the-recovery-sheet.md) | Fixed |
| [PAGE-5: smaller faults of the page](bugs/PAGE-5-smaller-faults-of-the-page.md) | Fixed |
| [PAGE-6: Try again turns a dated payback of principal into a wire](bugs/PAGE-6-try-again-turns-principal-into-a-wire.md) | Fixed |
| [PAGE-9: an approved wire reads "Too late"](bugs/PAGE-9-an-approved-wire-reads-too-late.md) | Fixed |
| [PAGE-10: two dialogs show a wire as $0.00](bugs/PAGE-10-two-dialogs-show-a-wire-as-nothing.md) | Fixed |
| [PAGE-11: Lines on a past day fills Terms with that day's terms](bugs/PAGE-11-a-past-day-fills-in-old-terms.md) | Fixed |
| [PAGE-12: Undo acceptance fails for a loan that was partly set off](bugs/PAGE-12-a-loan-that-was-set-off-cannot-be-undone.md) | Fixed |
| [PAGE-13: the reports of one closed day disagreed](bugs/PAGE-13-reports-of-a-closed-day-disagreed.md) | Fixed |
| [PAGE-14: the page said or did something else than the clerk meant](bugs/PAGE-14-the-page-said-or-did-something-else.md) | Fixed |
| [PAGE-15: smaller faults of the page](bugs/PAGE-15-smaller-faults-of-the-page.md) | Fixed |
| [PAGE-16: a click was lost to a refresh, or landed on its neighbour](bugs/PAGE-16-a-click-was-lost-to-a-refresh.md) | Fixed |
| [PEER-1: one operator's false snapshot got a second spend certified](bugs/PEER-1-a-false-snapshot-certified-a-second-spend.md) | Fixed |
| [PEER-2: one request from a follower aborted every other validator](bugs/PEER-2-one-request-aborted-every-peer.md) | Fixed |
| [PEER-3: one holder's false shards made sound validators serve false seals](bugs/PEER-3-false-shards-were-served.md) | Fixed |
| [PEER-4: two old disks of five reversed a draw](bugs/PEER-4-two-old-disks-of-five-reversed-a-draw.md) | Fixed |
| [PEER-5: a full follower counted in the margin, and a slow clock stopped a majority](bugs/PEER-5-a-false-margin-and-a-slow-clock.md) | Fixed |
| [PEER-6: a returning validator certified a known forgery, and a halted one went on leading](bugs/PEER-6-a-returning-validator-certified-a-forgery.md) | Fixed |
| [PEER-7: joiners that cannot serve replace sound validators](bugs/PEER-7-unfit-joiners-replace-sound-validators.md) | Fixed |
| [PEER-8: a recovery believes a certificate that nobody signed](bugs/PEER-8-a-recovery-believes-an-unsigned-certificate.md) | Fixed |
| [PEER-9: one false log makes a recovery drop a commit, and say that nothing is lost](bugs/PEER-9-one-false-log-drops-a-commit.md) | Fixed |
| [PEER-10: one witness of a recovery moves the ledger's time](bugs/PEER-10-one-witness-moves-the-ledgers-time.md) | Fixed |
| [PEER-11: one witness names the last term, and the recovered ledger never commits](bugs/PEER-11-one-witness-names-the-last-term.md) | Fixed |
| [PEER-12: one uncertified seal stops a bank's wallet, and accuses the banks](bugs/PEER-12-an-uncertified-seal-stops-a-bank.md) | Fixed |
| [PEER-13: one false position in a verdict hangs a wallet](bugs/PEER-13-a-false-position-in-a-verdict-hangs-a-wallet.md) | Fixed |
| [PEER-15: a disk that hung while nothing was written counted in the margin](bugs/PEER-15-an-idle-hung-disk-counted.md) | Fixed |
| [PEER-17: one slow sync moved the lead of an idle cluster](bugs/PEER-17-one-slow-sync-moved-an-idle-lead.md) | Fixed |
| [PEER-20: a refusal with a false receipt draws twice if it is tried again](bugs/PEER-20-a-false-refusal-that-was-tried-again-draws-twice.md) | Fixed |
| [PEER-21: a refusal that is sealed late hides the next try's commit](bugs/PEER-21-a-late-refusal-hides-a-commit.md) | Fixed |
| [PEER-24: a new disk never learns of a recovery that lost a change of the voters](bugs/PEER-24-a-new-disk-never-learns-of-the-act.md) | Fixed |
| [PEER-25: `pledger status` follows a change of the voters that a recovery lost](bugs/PEER-25-status-follows-a-lost-change.md) | Fixed |
| [PEER-26: the office's lists of addresses slip when a recovery loses a joiner](bugs/PEER-26-the-offices-lists-slip.md) | Fixed |
| [POOL-1: a draw-and-pay that was tried again at once was judged by the failed try](bugs/POOL-1-new-try-judged-as-the-old.md) | Fixed |
| [POOL-2: a later request took the cash of a draw-and-pay](bugs/POOL-2-later-request-takes-the-cash.md) | Fixed |
| [POOL-3: a corrected result split a draw-and-pay, and the wallet refused its own result](bugs/POOL-3-result-splits-a-pair.md) | Fixed |
| [POOL-4: the page split a draw-and-pay](bugs/POOL-4-two-rows-on-the-page.md) | Fixed |
| [POOL-5: the wallet aborted when a payment outran its draw](bugs/POOL-5-payment-outruns-its-draw.md) | Fixed |
| [POOL-6: withdrawing a file withdrew a colleague's draw](bugs/POOL-6-colleagues-draw-withdrawn.md) | Fixed |
| [POOL-7 and TEST-1: a file lost its order with a reserve, an approval and a restart](bugs/POOL-7-file-order-with-a-reserve.md) | Fixed |
| [POOL-8: one clerk's requests did not get the outcomes of their order](bugs/POOL-8-a-clerks-order.md) | Fixed |
| [POOL-9: between two banks, a draw-and-pay did not wait for the acceptance before it](bugs/POOL-9-set-off-in-a-file.md) | Fixed |
| [POOL-10: a cut took the room of other lines, and releases took the room of other cuts](bugs/POOL-10-cuts-and-other-lines.md) | Fixed |
| [POOL-11: a release and the wallet's own return blocked each other](bugs/POOL-11-release-and-return.md) | Fixed |
| [POOL-12: a return and a stop waited for the approval of an unrelated row](bugs/POOL-12-waiting-for-unrelated-approvals.md) | Fixed |
| [POOL-13: two copies of a bank's wallet spent the reserve](bugs/POOL-13-copies-and-the-reserve.md) | Fixed |
| [POOL-15: the export of payments and the totals of lines had figures that never were](bugs/POOL-15-exports-that-do-not-add-up.md) | Fixed |
| [POOL-16: the page's statements overlapped where daylight saving starts at midnight](bugs/POOL-16-a-day-with-no-midnight.md) | Fixed |
| [POOL-17: the page misled in small ways](bugs/POOL-17-misleading-screens.md) | Fixed |
| [REC-1: under "Amounts in US cents", 1250 drew 1,250.00](bugs/REC-1-a-unit-beside-a-word-for-dollars.md) | Fixed |
| [REC-2: an unquoted comma in a name drew the column before the amount](bugs/REC-2-a-comma-in-a-name.md) | Fixed |
| [REC-3: a reference that had lost its punctuation was drawn again](bugs/REC-3-lost-punctuation.md) | Fixed |
| [REC-4: a total whose label had a number was drawn](bugs/REC-4-totals-with-numbers.md) | Fixed |
| [REC-5: trying a pair again as soon as its draw was refused got a false conflict](bugs/REC-5-a-retry-that-came-too-soon.md) | Fixed |
| [REC-6: a returned row that was being tried again still counted as committed](bugs/REC-6-a-returned-row-that-was-tried-again.md) | Fixed |
| [REC-7: Try again on the page never worked for a corrected draw-and-pay row](bugs/REC-7-try-again-for-a-corrected-pair.md) | Fixed |
| [REC-8: the page's list of entries did not stay true through a restore](bugs/REC-8-the-list-of-entries-through-a-restore.md) | Fixed |
| [REC-9: after a restore, a pair that had failed since the backup was two rows](bugs/REC-9-a-failed-pair-after-a-restore.md) | Fixed |
| [REC-10: a pair that was tried again at a second copy drew with no payment](bugs/REC-10-a-late-withdrawal-took-the-next-payment.md) | Fixed |
| [REC-11 to 15: the rules of SHEET-1 to 8 refused sound files, and let a total and a unit through](bugs/REC-11-second-round-of-the-readers-rules.md) | Fixed |
| [REC-16: an earlier payment that had been withdrawn passed for a pair's own](bugs/REC-16-an-earlier-withdrawn-payment.md) | Fixed |
| [REC-17: a retry that is over the line uses up the payment's reference](bugs/REC-17-a-refused-retry-uses-a-reference.md) | Fixed |
| [REC-20 to 24: the fixes of REC-11 to 15 let other currencies, multiples, totals and shifted amounts through](bugs/REC-20-the-readers-third-round.md) | Fixed |
| [REC-25: a draw-and-pay was tried again as two loose requests if a file once had its halves as two rows](bugs/REC-25-two-rows-that-became-a-pair.md) | Fixed |
| [REC-26: a lost answer to Try again on a corrected row asked afresh twice](bugs/REC-26-a-retry-that-named-no-receipt.md) | Fixed |
| [REC-27: a draw-and-pay's `conflict` did not say what holds the reference](bugs/REC-27-a-pairs-conflict-named-no-request.md) | Fixed |
| [REC-28 and 30: `pledger import` gave up at a restart, and called a row failed that was pending](bugs/REC-28-imports-that-gave-up.md) | Fixed |
| [REC-29: at another copy, the payment's receipt did not try a pair again](bugs/REC-29-the-payments-receipt-at-another-copy.md) | Fixed |
| [REC-40: a wallet that had met a second copy did not notice an image that lacked its own requests](bugs/REC-40-an-image-after-a-second-copy.md) | Fixed |
| [REC-41: a restart just after first meeting a second copy counted as a restore](bugs/REC-41-a-restart-just-after-a-meeting.md) | Fixed |
| [REC-50: a draw-and-pay was refused for claims that took nothing of its line](bugs/REC-50-a-pair-refused-for-claims-that-took-nothing.md) | Fixed |
| [REC-51: who wires went by a clock that can step back](bugs/REC-51-who-wires-by-a-wrong-clock.md) | Fixed |
| [REC-54: a call that waited across its clerk's removal was dated after it](bugs/REC-54-a-call-that-outlived-its-clerk.md) | Fixed |
| [REC-55: two files waited for each other for ever](bugs/REC-55-two-files-waited-for-ever.md) | Fixed |
| [REC-56: a draw-and-pay is refused for a later claim that has no outcome yet](bugs/REC-56-a-pair-refused-for-an-undecided-claim.md) | Fixed |
| [REC-57: a draw-and-pay was split when the wallet had room for one more request](bugs/REC-57-a-pair-split-at-the-cap.md) | Fixed |
| [REC-58: a file counted a stop as committed while its new try awaited approval, or was rejected](bugs/REC-58-a-stop-tried-again-counted-as-committed.md) | Fixed |
| [REC-59: a restart tied a payment to a draw that had been refused before it](bugs/REC-59-a-restart-tied-a-payment-to-a-refused-draw.md) | Fixed |
| [REC-60: a file's payment does not wait for a pending draw from elsewhere](bugs/REC-60-a-files-payment-ignored-a-pending-draw.md) | Fixed |
| [REC-61: a file counted a row as refused while its result said `conflict`](bugs/REC-61-a-conflict-was-counted-late.md) | Fixed |
| [REC-62: a single payment that waits for its draw loses its turn on the line](bugs/REC-62-a-single-payment-behind-its-draw-is-overtaken.md) | Fixed |
| [REPLAY-1: a pledge that had committed was dropped at once](bugs/REPLAY-1-a-committed-pledge-was-dropped.md) | Fixed |
| [REPLAY-1: a restart after a day dropped sound loans and wires](bugs/REPLAY-1-a-restart-dropped-sound-loans.md) | Fixed |
| [REPLAY-4: a lost admission killed a wallet, and with it a whole host](bugs/REPLAY-4-a-lost-admission-killed-the-host.md) | Fixed |
| [REPLAY-5: a hosted firm lost its books with a lost new key](bugs/REPLAY-5-a-hosted-firm-lost-its-books.md) | Fixed |
| [REPLAY-6: a light wallet did not list its lost lock](bugs/REPLAY-6-a-lost-lock-was-not-listed.md) | Fixed |
| [REPLAY-8: a recovery swapped two banks' loans](bugs/REPLAY-8-two-banks-loans-were-swapped.md) | Fixed |
| [REPLAY-10: a replaced key's wallet said that the ledger had lost the new key](bugs/REPLAY-10-a-replaced-keys-wallet-blamed-a-lost-act.md) | Fixed |
| [ROW-1: "Retry corrected rows" entered the uncorrected amount](bugs/ROW-1-a-retry-entered-the-uncorrected-row.md) | Fixed |
| [ROW-2: an answer about some cells was applied to others](bugs/ROW-2-an-answer-covered-other-cells.md) | Fixed |
| [ROW-3: cells that decide money were dropped or guessed](bugs/ROW-3-cells-were-dropped-or-guessed.md) | Fixed |
| [ROW-6: a retry took a draw-and-pay whose draw had been corrected](bugs/ROW-6-a-retry-took-a-pair-whose-draw-was-corrected.md) | Fixed |
| [ROW-7: a remark that nobody had answered passed for a known one](bugs/ROW-7-a-remark-that-nobody-answered-passed-for-known.md) | Fixed |
| [ROW-8: a stated unit outranked dollars in the amounts and their heading](bugs/ROW-8-a-stated-unit-outranked-dollars-in-the-amounts.md) | Fixed |
| [ROW-9: a footer under Invoice refused the whole file](bugs/ROW-9-a-footer-under-invoice-refused-the-file.md) | Fixed |
| [SAFE-1: the manual destroyed a passphrase, and its change left backups behind](bugs/SAFE-1-a-change-of-passphrase-left-backups-behind.md) | Fixed |
| [SCREEN-1: an approver was told the wrong loans](bugs/SCREEN-1-an-approver-was-told-the-wrong-loans.md) | Fixed |
| [SCREEN-4: a slip in a due date swallowed the next entries](bugs/SCREEN-4-a-slip-in-a-date-swallowed-entries.md) | Fixed |
| [SCREEN-5: a day that does not exist was taken for no day](bugs/SCREEN-5-an-impossible-day-was-taken-for-none.md) | Fixed |
| [SCREEN-6: by keyboard, a second tick changes another clerk's role](bugs/SCREEN-6-a-tick-by-keyboard-changes-another-clerks-role.md) | Fixed |
| [SHEET-1 and SHEET-5: punctuation made dollars a unit, and hid other units](bugs/SHEET-1-titles-of-dollars-and-units.md) | Fixed |
| [SHEET-2 and SHEET-3: the check of shifted rows refused sound exports, and missed other shifts](bugs/SHEET-2-shifts-by-kinds.md) | Fixed |
| [SHEET-4: a reference that had lost only its prefix was drawn again](bugs/SHEET-4-a-lost-prefix.md) | Fixed |
| [SHEET-6 to 8: totals by customer were drawn, and long exports had totals by chance](bugs/SHEET-6-totals-missed-and-made-up.md) | Fixed |
| [SHEET-9: a file that was first read in the wrong encoding was drawn again in the right one](bugs/SHEET-9-a-wrong-encoding-made-digits.md) | Fixed |
| [SHEET-10, 11 and 19: `pledger import` printed wrong totals, never ended, or claimed a repeat](bugs/SHEET-10-11-19-import-beside-a-restart.md) | Fixed |
| [SHEET-12 to 18: more wordings that were read wrongly, or refused needlessly](bugs/SHEET-12-the-readers-fourth-round.md) | Fixed |
| [SHEET-20 and 21: a file was taken for a stored import whose rows were paired or numbered otherwise](bugs/SHEET-20-21-a-file-taken-for-another-with-its-requests.md) | Fixed |
| [SHEET-22: a long file lost its order when it was uploaded again while under way](bugs/SHEET-22-two-uploads-of-one-long-file.md) | Fixed |
| [SHEET-23 to 25: more headings, totals and titles that were read wrongly, or refused needlessly](bugs/SHEET-23-the-readers-fifth-round.md) | Fixed |
| [SHEET-26: a file that repeated another upload's row lost its order](bugs/SHEET-26-rows-entered-as-part-of-another-file.md) | Fixed |
| [SHEET-27: a row does not wait for one above it that another upload or a single request entered](bugs/SHEET-27-no-order-behind-another-uploads-row.md) | Fixed |
| [SHEET-28: headings of money were misread both ways, and some closing totals were drawn](bugs/SHEET-28-headings-misread-both-ways.md) | Fixed |
| [SHEET-29: a file that waited behind a long one did not say that a row awaits approval](bugs/SHEET-29-a-file-behind-a-long-one.md) | Fixed |
| [SHEET-30: the wallet refused its own result if the file had a stop or a resumption](bugs/SHEET-30-a-result-with-a-stop-was-refused.md) | Fixed |
| [SHEET-31: a retry overtook rows that its file had yet to enter](bugs/SHEET-31-a-retry-overtook-its-own-file.md) | Fixed |
| [SHEET-32: the result of a file that is not entered whole cannot be uploaded](bugs/SHEET-32-the-result-of-an-unfinished-file.md) | Fixed |
| [SHEET-33: a file that a spreadsheet had saved again resumed a stopped line](bugs/SHEET-33-a-respelt-resumption.md) | Fixed |
| [SHEET-34: a bad row that is a rejected stop cannot be left out](bugs/SHEET-34-a-rejected-stop-taken-for-a-heading.md) | Fixed |
| [SHEET-35: a result whose stop was resumed since is taken as a success](bugs/SHEET-35-a-result-with-a-resumed-stop.md) | Fixed |
| [SIGN-1: a stranger's token ended the wallet](bugs/SIGN-1-a-token-ended-the-wallet.md) | Fixed |
| [STALL-1: a leader aborted when its log worked again](bugs/STALL-1-abort-after-a-failed-log-write.md) | Fixed |
| [STALL-2: one hung disk blocked every election](bugs/STALL-2-hung-disk-blocks-elections.md) | Fixed |
| [STALL-3: a leader that could not save seals kept the lead](bugs/STALL-3-leader-that-cannot-save-seals.md) | Fixed |
| [STALL-4: a group's leader kept the lead when its disk hung or had a bad block](bugs/STALL-4-group-leader-with-a-bad-disk.md) | Fixed |
| [STALL-5: a follower whose disk hung counted towards the margin](bugs/STALL-5-hung-follower-counts.md) | Fixed |
| [STALL-6: a silent name, or a slow name server, cut a part off from all others](bugs/STALL-6-slow-name-servers.md) | Fixed |
| [STALL-7: one member's need for a copy filled both healthy disks](bugs/STALL-7-copy-fills-healthy-disks.md) | Fixed |
| [STALL-8: a wallet said `ready` with no feed, and `no_quorum` for `busy`](bugs/STALL-8-ready-without-a-feed.md) | Fixed |
| [STALL-9: catching up never ended over a slow link, or from coded history](bugs/STALL-9-old-seals-never-arrive.md) | Fixed |
| [STALL-10: on slow links, a group's copy flooded the link and an upload unseated leaders](bugs/STALL-10-groups-on-slow-links.md) | Fixed |
| [STALL-11: one bad sector kept a validator down for good](bugs/STALL-11-bad-sectors-and-snapshots.md) | Fixed |
| [STALL-12: a wallet stayed with relays that said "not yet"](bugs/STALL-12-relays-that-say-not-yet.md) | Fixed |
| [STALL-13: calls failed within 50 ms when a live leader stood down](bugs/STALL-13-calls-fail-when-a-leader-resigns.md) | Fixed |
| [STALL-14: a wallet without relays could not start once every founder was gone](bugs/STALL-14-direct-wallet-after-the-founders.md) | Fixed |
| [STALL-15: a member stayed shut out after a wrong clock or an old image](bugs/STALL-15-member-shut-out.md) | Fixed |
| [STALL-16: a ledger that was founded by the manual never started, and the checks passed useless certificates](bugs/STALL-16-founding-order-and-checks.md) | Fixed |
| [STALL-17: a padded extract killed a wallet, and disclosures hung in an outage](bugs/STALL-17-padded-extract-and-outage.md) | Fixed |
| [STALL-18: a half-approved draw-and-pay paged someone](bugs/STALL-18-half-approved-pair.md) | Fixed |
| [STALL-18: a hung backup folder was never reported, and kept the wallet from ending](bugs/STALL-18-hung-backup-folder.md) | Fixed |
| [STALL-18: no alert fired for a group's backups, one misnamed job or full disks](bugs/STALL-18-silent-alerts.md) | Fixed |
| [STALL-19: each empty seal made a wallet fetch the files ahead of it again](bugs/STALL-19-empty-seals-fetch-again.md) | Fixed |
| [STALL-20: a voter whose disk hung backed a candidate that could not win](bugs/STALL-20-hung-voter-backs-a-loser.md) | Fixed |
| [STALL-21: a bad sector at the start of a member's store kept it down for good](bugs/STALL-21-bad-first-sector-of-a-members-store.md) | Fixed |
| [STALL-22: a wallet kept calling a validator that refused, while two sound ones served](bugs/STALL-22-a-refusing-validator-came-first.md) | Fixed |
| [STALL-23: after a change of validators, a bad sector was never mended](bugs/STALL-23-a-bad-sector-after-a-change.md) | Fixed |
| [STALL-24: a validator with a bad sector waited for voters that were up, but silent](bugs/STALL-24-voters-that-do-not-campaign.md) | Fixed |
| [STALL-25: a validator mended one seal for ever, and was never ready](bugs/STALL-25-a-mended-seal-was-not-counted.md) | Fixed |
| [STALL-26: read errors that passed, in the middle of a change, stopped the cluster for good](bugs/STALL-26-two-old-voters-went-blank.md) | Fixed |
| [STALL-27: bad sectors in two indexes made a validator wait twice](bugs/STALL-27-two-waits-for-one-disk.md) | Fixed |
| [STALL-28: one lost store stopped a wallet's group for good](bugs/STALL-28-the-longest-log-had-no-store.md) | Fixed |
| [STALL-29: the only member with a store said that one member may fail](bugs/STALL-29-the-only-store-said-one-may-fail.md) | Fixed |
| [STALL-40: two ways to elect nobody during a change of the voters](bugs/STALL-40-elections-in-a-change-of-voters.md) | Fixed |
| [STORE-1 and CORE-12: the restart after a failed sync left a hole in a wallet's store](bugs/STORE-1-a-restart-left-a-hole-in-the-store.md) | Fixed |
| [STORE-2, CORE-11 and CORE-16: a log that was written again in place](bugs/STORE-2-a-log-with-a-hole.md) | Fixed |
| [STORE-3: a group's member that met damage as it started never started](bugs/STORE-3-a-damaged-member-never-started.md) | Fixed |
| [STORE-4: an unconfirmed wallet asked for a consent that it would not take](bugs/STORE-4-consents-while-restored.md) | Fixed |
| [STORE-5: a lost last block of a wallet's log dropped a request in silence](bugs/STORE-5-the-note-was-lost-with-its-commit.md) | Fixed |
| [STORE-7: the manual said that a member with an emptied disk catches up](bugs/STORE-7-an-emptied-member.md) | Fixed |
| [STORE-8: a disk image that ran short destroyed a store, with no failed sync](bugs/STORE-8-a-short-write-that-passed.md) | Fixed |
| [STORE-9: a restart while the pool was still full destroyed the store](bugs/STORE-9-a-restart-on-a-full-pool.md) | Fixed |
| [STORE-10: a half-copied store was used](bugs/STORE-10-a-half-copied-store-was-used.md) | Fixed |
| [STORE-11: on a full disk, the loss of a wallet's log was noticed and then forgotten](bugs/STORE-11-a-loss-forgotten-on-a-full-disk.md) | Fixed |
| [STORE-12: the look for damaged inodes stopped a validator that did not need the file](bugs/STORE-12-a-look-that-ended-all-writing.md) | Fixed: a damaged disk is one crash |
| [STORE-13: a damaged inode of `wallet.db-mark` kept a sound wallet from starting](bugs/STORE-13-a-damaged-inode-of-the-mark.md) | Fixed |
| [STORE-14: a thin volume that dropped part of a write made validators and members blank](bugs/STORE-14-validators-did-not-read-back.md) | Fixed |
| [STORE-15: a backup to a thin volume that filled counted as whole](bugs/STORE-15-a-backup-on-a-thin-volume.md) | Fixed |
| [STORE-16: the spare mark is ignored if `fsck` mends the usual one](bugs/STORE-16-a-mended-mark.md) | Fixed |
| [STORE-17: after a full thin volume, a part does not start until the volume is mounted again](bugs/STORE-17-unreadable-until-it-is-mounted-again.md) | Fixed |
| [TEST-1: the property test of a file's order passed by luck](bugs/TEST-1-a-property-that-passed-by-luck.md) | Fixed |
| [TEST-2: five tests passed only on their pinned random stream](bugs/TEST-2-pinned-streams.md) | Fixed |
| [TEST-3: a second reading of every test that changed after release 0.3](bugs/TEST-3-second-reading.md) | Fixed |
| [TEST-3: tests of the planner, the lines and the pace had become weaker](bugs/TEST-3-weakened-planner-tests.md) | Fixed |
| [TEST-5: slips in the manual](bugs/TEST-5-slips-in-the-manual.md) | Fixed |
| [TEST-6: the simulator called a true refusal false](bugs/TEST-6-a-true-refusal-called-false.md) | Fixed |
| [TEST-7: the simulator's old disks from before a change never struck](bugs/TEST-7-a-fault-that-never-struck.md) | Fixed |
| [TEST-8: the benchmark of the peak ran out of file descriptors](bugs/TEST-8-the-benchmark-ran-out-of-files.md) | Fixed |
| [TEST-9: the simulator's last probe used a root that had left the window](bugs/TEST-9-a-probe-with-an-old-root.md) | Fixed |
| [TEST-11: another test could take a cluster's port just after it was laid out](bugs/TEST-11-a-port-taken-after-the-lay-out.md) | Fixed |
| [TEST-12: the page's tests could type into a field before its value had come](bugs/TEST-12-typing-into-a-field-that-is-loading.md) | Fixed |
| [TOOL-1: a second `end-period` erased the first, and a late one opened another total](bugs/TOOL-1-period-ends-that-lost-a-total.md) | Fixed |
| [TOOL-2: running parts took unsound certificates, and expired ones said that they could serve](bugs/TOOL-2-unsound-certificates-were-taken.md) | Fixed |
| [TOOL-4: a true statement was called false, and a sound cluster down](bugs/TOOL-4-true-things-were-called-false.md) | Fixed |
| [TOOL-5: dead proposals stayed listed, and slips aborted commands](bugs/TOOL-5-dead-proposals-and-aborted-commands.md) | Fixed |
| [TOOL-6: one administrator got round the second clerk](bugs/TOOL-6-one-administrator-got-round-the-second-clerk.md) | Fixed |
| [TOOL-7: four founding steps cannot be run again after an interruption](bugs/TOOL-7-founding-steps-cannot-be-run-again.md) | Fixed |
| [TOOL-8: running `genesis open` twice gives two geneses under one charter](bugs/TOOL-8-a-second-opening-makes-another-genesis.md) | Fixed |
| [TOOL-9: a signature of an earlier act blocks a majority](bugs/TOOL-9-a-stale-signature-blocks-a-majority.md) | Fixed |
| [TOOL-10: `check-extract` rules out a return that has happened](bugs/TOOL-10-an-extract-vouches-for-a-cancelled-acceptance.md) | Fixed |
| [TOOL-11: the audit says that a folder with no shards agrees](bugs/TOOL-11-the-audit-passes-a-folder-with-no-shards.md) | Fixed |
| [TOOL-12: this release's command cannot confirm a restore at a wallet of 0.5](bugs/TOOL-12-a-new-command-cannot-confirm-an-old-wallets-restore.md) | Ended by the upgrade and its steps |
| [TOOL-13: a signature of a first draft blocks a recovery's majority](bugs/TOOL-13-a-first-drafts-signature-blocks-a-recovery.md) | Fixed |
| [TOOL-14: a mistyped `--out` destroys a seed or a private key](bugs/TOOL-14-a-mistyped-out-destroys-a-key.md) | Fixed |
| [TOOL-18: the status blamed the validators for a slow name server](bugs/TOOL-18-status-blamed-validators-for-a-slow-name-server.md) | Fixed |
| [TOOL-19: a draft of the genesis took numbers that are none](bugs/TOOL-19-a-draft-took-numbers-that-are-none.md) | Fixed |
| [TOOL-22: a mistyped `--out` destroys a store's log or a validator's data](bugs/TOOL-22-a-mistyped-out-destroys-a-store.md) | Fixed |
| [TOOL-23: a running wallet or host takes a `server.pem` for another host](bugs/TOOL-23-a-certificate-for-the-wrong-host.md) | Fixed |
| [TOOL-24: an import's result replaces the file that was imported](bugs/TOOL-24-a-result-replaces-its-own-file.md) | Fixed |
| [TRUST-1: one validator made all others store a seal that it had made up](bugs/TRUST-1-one-validator-made-up-a-seal.md) | Fixed |
| [TRUST-11: a wallet's list of lost answers is wrong after a recovery behind a partition](bugs/TRUST-11-wrong-losses-after-a-recovery.md) | Fixed |
| [TRUST-12: two requests were withdrawn with nobody asking](bugs/TRUST-12-withdrawn-with-nobody-asking.md) | Fixed |
| [TURN-2: the test of likeness crawls, and holds up a host's other firms](bugs/TURN-2-the-test-of-likeness-stalls-a-host.md) | Fixed |
| [TURN-3: a payment went out though its draw was rejected](bugs/TURN-3-a-payment-went-out-though-its-draw-failed.md) | Fixed |
| [TURN-7: a payback starved while undecided payments kept arriving](bugs/TURN-7-a-payback-starved-while-payments-arrived.md) | Fixed |
| [VAULT-3: an archive could not bring back a ledger with a past](bugs/VAULT-3-an-archive-and-a-ledger-with-a-past.md) | Fixed |
| [VAULT-4: a locked bucket refused every write, and a maintenance page hung the archive](bugs/VAULT-4-locked-buckets-and-maintenance-pages.md) | Fixed |
| [WIRE-1: `wallet accept` exited 0 for two clerks](bugs/WIRE-1-two-commands-told-to-wire.md) | Fixed |
| [WIRE-2: asking after an acceptance gave another request's success](bugs/WIRE-2-anothers-answer-to-an-acceptance.md) | Fixed |
| [WIRE-3: a file of acceptances told two clerks to wire, or none](bugs/WIRE-3-files-of-acceptances.md) | Fixed |
| [WIRE-4: the page gave a clerk no true instruction, or two](bugs/WIRE-4-instructions-on-the-page.md) | Fixed |
| [WIRE-5: a call that took effect got a 4xx after a takeover](bugs/WIRE-5-refusals-after-a-takeover.md) | Fixed |
| [WIRE-6: one `--try-again` made two attempts](bugs/WIRE-6-try-again-twice.md) | Fixed |
| [WIRE-7: a rejected acceptance was asked afresh with no `try_again`](bugs/WIRE-7-rejected-acceptance-asked-afresh.md) | Fixed |
| [WIRE-8: a row that could not be read passed for a missing one](bugs/WIRE-8-unreadable-rows.md) | Fixed |
| [WIRE-9: a leader of an earlier release misread what a later one had saved](bugs/WIRE-9-groups-of-mixed-releases.md) | Fixed |
| [WIRE-10: by the manual, a bank that had borrowed wired its repayment twice](bugs/WIRE-10-a-borrowing-bank-wires-twice.md) | Fixed |
| [WIRE-11: a wallet misnamed the clerk of a request that an earlier run had entered](bugs/WIRE-11-clerks-after-a-restart.md) | Ended by the upgrade and its steps |
| [WIRE-12: one payment's acceptance passed for another's](bugs/WIRE-12-receipts-without-the-payments-id.md) | Fixed |
| [WIRE-13: the manual's filter never saw a return on an open stream](bugs/WIRE-13-returns-on-an-open-stream.md) | Fixed |
| [WIRE-14: a rejection got 409 and had rejected some, and approvals failed for some spellings](bugs/WIRE-14-rejections-in-part.md) | Fixed |
| [WIRE-15: exit codes and counts differed from the manual's](bugs/WIRE-15-exit-codes-and-retried-rows.md) | Fixed |
| [WIRE-17: a sign-out and a file's progress got errors across a takeover](bugs/WIRE-17-sign-outs-and-progress-at-a-takeover.md) | Fixed |
| [WIRE-18: the manual's program wired by the clerk's name](bugs/WIRE-18-the-manual-wired-by-name.md) | Fixed |
| [WIRE-19: an import's summary said that another clerk wires what nobody was told to wire](bugs/WIRE-19-a-summary-that-named-a-wirer.md) | Fixed |
| [YEARS-1: making an extract or checking a disclosure reads the whole ledger](bugs/YEARS-1-disclosures-read-the-whole-ledger.md) | Fixed |
