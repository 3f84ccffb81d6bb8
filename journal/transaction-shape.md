# The shape of format 2

## The problem

The requests in one proof decide how many cores a party needs. All transactions must still look
alike, so every byte of room for the busiest party is paid by the idlest too. Two sizes matter
differently: the scan row goes to every wallet, and the rest only to validators and restores.

The relation also had to gain what lenders' lines and changes of keys will need, because each change
to it is a change of the ledger's format.

## What was chosen

| | Format 1 | First sketch | Chosen |
| --- | --- | --- | --- |
| Request keys | 5 markers | 48 | 64 |
| Own box | 528 | 1,800 | 1,600 |
| Peer box; scan row | 176; 240 | 224; 288 | 176; 240 |
| Transaction | 1,480 | 3,288 | 3,200 |
| Bytes for a draw with a reference of 12; 36 characters | 76; 76 | 18; 42 | 15; 33 |
| Draws in a transaction | 5; 5 | 48; 38 | 64; 42 |

The middle column is arithmetic, with references as plain bytes. The last is pinned by
`Pool.DozensOfRequestsFitATransaction`, with amounts of 50,000.00.

- **64 keys.** Four cores at 48 a proof give 192 requests a second, just under the busiest party's 200.
- **Six bits a character.** A normalised reference is in upper case, and ASCII from the space to the
  underscore is exactly 64 characters. Other references take their own bytes. This paid for the
  extra keys. It also hid references from the search for planted values, which now looks for the
  packed form too.
- **The fit is judged for the worst notes.** `Batch` keeps back room for six inputs and three notes
  of the largest size. That wastes about two requests of 36 characters, and lets a planner choose
  requests before notes.

## Keeping the scan row at 240 bytes

An exporter reads only scan rows, and must get a payment's reference, of up to 64 bytes. That seemed
to need a peer box of 224, and so a fifth more feed for 3,000 wallets. But 32 bytes of the old box
were the transaction's first nullifier, from which a note's nullifier was made unique, as in Orchard.
Sapling uses the note's place in the tree for that, which the receiver knows already and the path
proves. With that, and packed amounts, the longest request fits the old size.

An old note is known by its unique input, which is zero in a new one. The owner's key number shares
four bytes with its id, so key 0 gives the old commitments, and stored notes are read unchanged.

The design had a payment to an exporter travel alone. Packing as many as fit is no more code, and
keeps five short grants to one exporter in one proof, as before.

## The bank's part

A bank must read the requests addressed to it, and nothing of the rest. A third box of fixed size
would be empty in nearly every transaction, and a second copy of each request would halve a batch of
payments. So those requests are written once, at the end of the own box, under the pair's key. The
sender reads them back from there. The boundary is masked, and the bank is told it in the peer box.

A payment's index counts only the requests addressed to the bank. My first plan counted all of the
transaction's, which would have told the bank how many draws came before it.

## Returns in a freeze

Returning room is a grant by another name, so in a freeze it must come out of the released note
itself. "Spends a note at that position" is not enough: a bank could merge its own room into a note
and return that to anyone. A note that holds released room is therefore marked with who released it.
Returned cash has no such rule, since a payment is allowed in a freeze anyway.

## Receipts

Checking a receipt fetched one detail file, which showed the relay the seal. The box could not be left
to the prover, because the leaf did not commit to the memo, and a member could have encrypted another.
The first note's blinding now covers the memos, and the reader needs only the scan row.

## Cost

One check of the relation hashes 1,009 blocks of SHA-256 at its fullest, against about 746 before.
Building and checking a transaction takes 0.2 to 0.35 ms of CPU, and hardly longer for 64 requests than
for one, since dummy keys cost the same as real ones.

With six inputs, one draw hashes 838 blocks, 64 draws 861, and 45 grants to a bank, which fill the box, 1,009. The paths are 576
of those and the request keys about 140. With a hash of a few hundred constraints, the paths and keys would come to some hundreds
of thousands of constraints. That is an estimate.
