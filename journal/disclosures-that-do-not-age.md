# Disclosures that do not age

## The problem

Making an extract, and checking any disclosure, read the ledger from its genesis, so that a relay could not tell which seal mattered. The command gave up after five minutes.
At 100 Mbit/s, an extract of one draw over two million rows failed (YEARS-1). At 70 transactions a second, that is the ledger's first day, and banks must show their records for ten years.

## The decision

1. A wallet keeps every row that did something to its member, with the row's path to the root of its seal. An extract or a receipt is made from those, and carries them.
2. Format 4 has [an index of its seals](../docs/developers/formats.md#the-index-of-seals), of a few kilobytes, in the state that every wallet has.
3. The reader needs two things from the ledger: that the root is true, and the time of the seal that has the position. It asks a validator for the 65 headers of that block, in an envelope, and checks them against its own index.
4. What must still read the ledger keeps its place on disk, and reports its progress.

A row's delivery now comes from the maker and not from the ledger. That is sound from format 3, whose leaf covers the delivery, since the relation rebuilds the leaf. Earlier rows keep the old form and the old check.

## Why the reader fetches anything

The study's design had the disclosure carry everything: its row, its header, and a path to a list of roots that every reader downloads whole. That works only for a seal whose stretch had closed when the disclosure was made.
But a receipt is usually made within seconds, and checked again years later. Its maker cannot know the hashes that will link its seal to a later root. So the reader must get that link from somewhere:

| The link comes from | Why not |
| --- | --- |
| A list that every reader downloads whole | It needs an entry for each point at which a disclosure can be made. One for every 64 seals is 63 MB a year, and the maker still waits 16 s |
| A certificate in the disclosure | It is only as good as the keys of that day's validators, which may have left and leaked them. A wallet counts no certificate of earlier voters for the same reason |
| A certificate while the voters last, and the index after that | Two forms, and a receipt from an open stretch still goes bad at the next change of voters |
| The plain feed | The relay knows who asks, and would see which seal |
| An envelope that asks for the row, as a light wallet's does | Old disclosures would gain too. But a validator would see the very transactions of an extract, and so that they are one party's |
| **An envelope that asks for a block of 64 seals** | Chosen. The relay sees no number, and the validator sees no name and no single transaction. A relay and a validator together already know whose each transaction is |

The choice also spared the wallets most of the work. With headers in the disclosure, a light wallet, which sees few headers, and a hosted one, which sees only seals with its mail, would each have needed a way of their own to keep them.
Now all three kinds keep the same thing, which they had in hand anyway. It lacked one hash, the partly filled node to the right of the leaf.

Each reply has one size, and leaves at a multiple of 200 ms after its call.

## The shape of the index

| Option | Why not |
| --- | --- |
| One root for each 16,384 seals, as items of a field | The state grows by 650 kB a year, which every new wallet and every snapshot carries |
| Only the peaks of one tree | Validators would need a file of its nodes, which they must mend, and which one that joins by a snapshot lacks |
| A new hash in each header | The header's size is in the feed, the cache and the archive, and a light wallet could not check it across a leap |
| **Lists of 32 on several levels, of which the state has the newest** | Chosen. A full list is a change in the seal that filled it, so it is stored, coded, mended, archived and audited like any other. The audit needed no line |

It costs a commit nothing, and every 64th seal one write of 0.5 kB on average. A light wallet reads 33 bytes a second more.

## Seals from before the switch

No validator can put those in the index, since one that joined by a snapshot lacks their headers and a leader's word is not enough.
Such a block comes with the next certificate that the validator has kept, which counts while its signers are the present voters. Once they have changed, the reader reads the ledger as far as the switch. That cost is fixed, and does not grow afterwards.

The full cure is an act that carries the old lists, which each signing bank works out from the headers. It is not built. It would help only disclosures of transactions from before the switch, after a change of validators.

Until the switch, wallets write the old form, since a reader may still run release 0.6. That release would call a document with one more key false, which is why the new form has a new version.

## Readings that resume

We first planned jobs that run in the background, with ids. But a job must keep its place on disk anyway, and then it needs no life of its own: a call reads for as long as its `wait`, saves, and answers 202. The command asks again.
That one mechanism also covers a stopped command, a restarted wallet and next year's statement. Its store is an ordinary wallet's store with an ordinary follower, under a key that needs the viewing key.

- At first each call went back to the follower's last waypoint. The test that counts bytes found 83 MB where 2 were due. A call now ends by making its last seal the waypoint.
- A statement's first check begins at the genesis, and not at the member's admission, although only the latter is its period. Admissions are public, so the relay would learn whose statement it is.
- A reading that ends before the newest seal has no certificate of the present voters. Its last header is checked against the index.

## Cost to the main job

A wallet stores about 0.7 kB more for each of its transactions. It now also stores the rows that it receives: 1 kB each, or 2.7 kB at a bank. They go in the batch that has the history's entry, after the clerk's answer.

The relation for an extract used to make a channel to every member for each transaction, which is 1.5 s of CPU at a bank among 30,000. It now makes only the one that the claim names. An extract's proofs run on half the machine's cores.

## Measurements

`bench/ten_years.py member ROWS ENTRIES` times the commands, with the feed held to 100 Mbit/s. Over 2 million rows, with 100,000 entries in the wallet, and on four shared cores, three runs of each gave:

| | To make | To check | Feed read |
| --- | --- | --- | --- |
| A receipt | 1.37 to 1.45 s | 0.30 to 0.34 s | Under 0.1 MB |
| An extract of one transaction | 1.40 to 1.65 s | 0.31 to 0.33 s | Under 0.1 MB |

Over 100,000 rows, on a busier machine, they took 1.3 to 1.8 s and 0.27 to 0.32 s.
The mock proof is 1 s of the making, and the reply's fixed delay 0.2 s of the check, which also fetches 28 kB for each block. An extract takes one proof for each of its transactions, so a long one is not made in 2 s.

Over 20 million rows, with the same wallet and on a quiet machine of 32 cores, three runs of each gave:

| | To make | To check | Feed read |
| --- | --- | --- | --- |
| A receipt | 1.03 s | 0.26 to 0.29 s | Under 0.1 MB |
| An extract of one transaction | 1.04 to 1.05 s | 0.26 to 0.27 s | Under 0.1 MB |

That is within 0.1 s of the mock proof and the fixed delay. The transaction was a new one, and the ledger had one validator, so its seal was not coded.

## Tests

`old_ledger_disclosure_test` has real processes, with a light wallet, a full one and a bank. It bounds the bytes of feed, alters documents, restarts the reader's wallet in the middle of a check, damages the reading's store, and crosses the switch.
`SealIndex.*` has three levels of the index. `RowProofs.*` forge times, paths and headers. `BlockServer.*` serve a full list, a coded block from a validator that had lost its disk, and a block of format 3.
