# Many wallets on one reading of the ledger

## The problem

A wallet that someone ran for an exporter cost a process, a port, 25 threads and its own feed. A host must hold 10,000 in 8 GB, start in 30 s and idle under a core, while the ledger carries 12,000 rows a second.
So a closed wallet must cost nothing, an open one nothing for each seal, and waking must not grow with the ledger that it slept through.

## Paths

A wallet's notes need the nodes that the tree completes after them, and it used to take those from every seal.

| Option | Why not, or why |
| --- | --- |
| Give each open wallet every seal, from one shared feed | A closed wallet would have to replay them |
| The host keeps every member's leaves, and the stores have no tree | A member's backup could not run elsewhere, and two stores would have to change atomically |
| Wallets pin their cursors, and the host drops what they have acknowledged | An old backup, or a wallet that turns back, would need the whole ledger again |
| **The host keeps its members' rows for good, and the nodes that lead on from each seal that has any** | Chosen. Nothing is acknowledged, and either store may be ahead of the other |

What a wallet lacks after a sleep depends only on the position at which it stopped: the next right-hand node of each level. A node is worth keeping if the last such position lies beyond the start of its left sibling, which is one comparison.
In memory, each level's next node is a shared slot that is filled when the tree completes it. An open wallet holds the slots of its last look, so a seal costs it nothing, and reference counts collect the rest.

The price is a second copy of each member's transactions, MAILBYTES.

## Old rows under the present state

Keeping the public fields of every seal with mail would have been most of the store. The readers already allowed for a registry that is newer than the row, and nothing that they read is ever removed. So a late row comes under its own header and epoch, with today's fields.
The fates of proposals and the ends of periods do need their own seals. They are public, so the host works them out once.

## One way to fill a gap

A new host, a lost `mail.db`, a member that moves in, a new key and a recovery all lack some past. In each case the host first reaches the present as a stranger, and then a second reading fetches the past for all who lack it.
The first design erased only the seals after a recovery's. But a recovery may keep a history that differs earlier, so the host now drops all its mail. A sleeping wallet has saved only its last seal with mail, and may have shown a later one, so every wallet turns back if the host did.

## Waking

WAKING

A woken wallet asks no quorum, which would cost a call and up to a seal. It closed with nothing in flight, and the host has had its own confirmation, so it is where a lone wallet that had kept running would be.

## Provers

A queue of finished drafts would let their roots grow old: with more than 16 waiting wallets for each core, every proof would be stale. So a wallet waits for a core first, and drafts only then. Its requests gather meanwhile.

## Addresses

A name for each member needs a wildcard in DNS and in the certificate, and shows an observer whose clerk is calling. A prefix in the path needs neither. But then all members would share one origin in the browser, and the page, the commands and every client would need the prefix. So it is names.

## Not done

- A lone wallet shares the wallet, the service and the listener with a host, and keeps its own follower. As a host of one it would read every detail file, which is eight times its feed, and could not be light.
- The pairs' keys are worked out at each start, and again for a reading of the past. A cache would save nearly all of the start's CPU time.
- Mail that awaits a certificate is held in memory. That is much only in the years of a ledger from before certificates.
- A host proves only on its own cores.
