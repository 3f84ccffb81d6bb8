# Comparing a file's rows with the wallet's requests

A reference is what makes a repeat a repeat, and files change their references: spreadsheets respell them, and exports move them. Three rounds of rules about single cells did not end that.
So a new row is compared with what the party has already asked for. It is held back if a request has the same operation, amount and counterparty, and a reference that is like the row's or like another of its cells.

## Where the requests come from

| Option | Outcome |
| --- | --- |
| Look up each other spelling | Not built. `417` has over a dozen paddings and each cell is one more look-up, so a long file would take millions. It finds only the spellings that we thought of |
| An index of likenesses in the store | Not built. It adds a write to nearly every request, and needs a migration |
| Read every request once | Chosen. The file's rows are hashed off the loop, and the requests stream past them. Nothing is stored, so it holds after a restore and for what older releases entered |

A request moves from a saved file to the desk, and from there to the history, so they are read in that order. The first version read the pending requests, and then waited for a seal, since one that has an outcome is in neither place until then.
That would have refused files while the ledger is out of reach. It now reads all unsealed requests, and waits for nothing but the disk.

A preview of one row took 0.26 s with 100,000 entries, 0.49 s with 200,000 and 0.74 s with 300,000, on a busy machine. If that comes to matter, the index is the next step.

## What is alike

Punctuation, leading zeros and letters outside ASCII are dropped. Runs of digits stay apart, so `1-11` is not `11-1`. A plain decimal is compared by its value, so `2027.10` is `2027.1` but not `2027.01`.

Some changes lose what tells references apart: a prefix that a format added, or the digits after the fifteenth. Such remains are compared only with whole references, so `INV-900` is like `900` but not like `SO-900`.
They are not compared with other cells, since a column that numbers the rows would match every list of equal amounts.

## The clerk's answer

One switch for the whole file would let thirty repeats in with one honest twin. So the clerk lists rows, and may leave the others out.
A request that was refused counts too, since it may be tried again.
