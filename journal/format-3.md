# Sharing out the bytes of format 3

This is the first plan, with sizes from arithmetic and costs from estimates. [Hints and whole leaves](hints-and-whole-leaves.md) replaced its scan row, its peer box and its search, and says why.
The 24 bytes of the own box were not needed, since a store's declaration fitted in the salt.

## The problem

Light wallets, loans, a consortium of ten times the size, and recovery each want to change the ledger's format. A switch needs the banks' act and an
upgrade of every wallet, so there must be only one. Three of the four want bytes in the scan row, which every full wallet reads for every transaction.

## The scan row

| Field | Format 2 | Format 3 | For |
| --- | --- | --- | --- |
| Leaf | 32 | 32 | The tree's leaf also covers a digest of the rest of the row, so that one row can be fetched and checked alone |
| Salt | 16 | 16 | It becomes wholly random, since authorship moves to the own box |
| Own tag, peer tag | 8, 8 | 8, 8 | An exporter's tag for a bank changes its rule, as below |
| Peer box | 176 | 176 | Its room grows from 94 bytes to 126, as below |
| Hint | | 8 | Light wallets: 6 bits of the anchor, a nonce of 10, and tags of 22 and 26 |
| Hash of the detail row | | 32 | Light wallets |
| In all | 240 | 280 | |

## The peer box

The longest request to an exporter takes 85 of today's 94 bytes: 10 for the note, and 1, 65 and 9 for the flags, reference and amount. A payback on a loan adds up to 29:
a second byte of flags, 8 for the loan's id, 2 for a value date, and 9 each for interest and fees. That makes 114.

The first thought was a box of 200 bytes, which costs every full wallet 9% more feed. But 64 bytes of the box are the sender's two commitments, which the receiver needs only to
work out the leaf. If the leaf hashes those two first, the box needs one hash, and 32 bytes come free. That leaves 12 spare. Extracts and receipts that list all three commitments still check.

## A request

Its first byte has four free operations and no free outcome. In format 3 the operation 15 means that a second byte follows, with a wider operation, a wider outcome, and
which optional fields come after the amount. So draws and repayments keep their size, and 64 still fit. The optional fields are dates (2 bytes each, in days), a loan's id, and
the interest and fees. `terms` and `amend` are new operations with fields of their own. All are content and not identity, so request keys are made as today.

## The own box

It keeps 1,600 bytes, of which 24 become the wallet's: which store made the transaction, the digest of its clerks, and a store's declaration that it replaces the others.
That costs less than one request with a reference of 36 characters. A smaller box would save validators bytes, but the busiest exporter needs 64 requests in a proof to reach 1,800 a second on 32 cores.

## A bank's search

A bank tries every member's key on every salt, which is 1.4 cores at the new target. One key exchange for each row would be 0.6 of a core. A key that all of a bank's senders share would let them recognise each other's rows.

So an exporter's tag for a bank comes from their pair's key, the anchor's number and a counter below 8, and the relation enforces that. The bank makes a table for each anchor, which is
240,000 AES blocks for 30,000 members, and then needs one look-up for a row. The hint's six bits name the anchor, so this takes no new byte. A repeated tag would link two transactions, so the ledger must
refuse one as it does a request key. Two copies of one wallet can still show a validator such a repeat, and that needs the same scrutiny as a repeated hint. Tags from a bank stay as they are, since an exporter tries only the banks' keys.

The table grows with dormant members too: 300,000 would take about 0.1 of a core. That must be measured before the counter's bound is fixed.

## The header and the public state

| What | Change | For |
| --- | --- | --- |
| Header | 32 bytes for the running hash of outlines | Light wallets |
| Registry | Depth 20 in place of 16. A note's owner keeps its four bytes: the id's high bits take the key number's unused byte, so old notes keep their commitments | A million members |
| A seal with an act | It no longer has the whole public state. Unless it is small, that is [copied by the count of rows](cheap-acts.md) | Cheap acts |

Certificates, signed votes, the bound on old disks and the recovery act take no bytes of format 3. They lie beside the seals or in system fields, so that a ledger has them before its banks switch.

## Two changes that were not made

The plan was to judge a removal of validators by the largest set that has voted, and so write no call-off. But the fields do not say which updates came before an act, so only the call-off fixes that number for later readers.
Logs and seals of release 0.4 may hold one, and its wallets need it until the switch. Format 3 would have had a second rule beside it, and no less code.

A validator that takes a fetched seal does not work out its hash of outlines again. The certificate covers the header, which has that hash and the scan file's, and a majority made both by replay.
The root and the nullifiers' hash are worked out again only because they test the validator's own state, and the outlines have none beyond the last header. The audit replays each seal, and so finds a false one.

## Left open

Spending change before it is sealed needs a nullifier that does not depend on the note's position. Format 1 had one, at 32 bytes of the peer box, which format 3 cannot spare. Only the sender's own
notes would be spent early, so the own box could carry it. No bytes are kept for this until a design hides the link between the two transactions. The same goes for epochs of nullifiers.
