# Request keys in place of markers

## The problem

Each request spent a marker: a nullifier made from its reference. So requests and inputs competed for
a transaction's six nullifiers, and a proof carried five requests at most. With one second of a core
for each proof, a party on 8 cores could not pass 40 requests a second, and the busiest needs 200.

## Options

| | Bytes a transaction, for 64 requests | What validators keep |
| --- | --- | --- |
| 64 more nullifiers | 2,048 | Twelve times as many nullifiers, for ever, nearly all dummies |
| One marker for a batch | 32 | Nothing more. But two copies of a wallet that group a request differently both commit it |
| **Keys of 10 bytes, kept for the window of roots** | 640 | 64 keys for each transaction of the last 64 seals |

Only the last was built. It works because the ledger need catch only the duplicates that a wallet
could not have seen: those newer than the root that it names. The price is that exactly-once now rests
on the wallet too. It must have read all of its member's transactions under its root, and so must
stop proving if one of them does not open.

Ten bytes are enough because a chance match harms nobody for long: the later transaction is made
again. At 20,000 transactions a second the window holds 20 million keys, and a key meets one of them
with a probability of 2 in 10^17.

The auction keeps real markers. One bid for each bank is a rule against a dishonest member, and a key
that expires binds only a wallet that wants to be bound.

## Dummies, which I first got wrong

I derived the dummy keys from the salt, as dummy nullifiers are. A transaction that failed and was
proved again then shared exactly its real keys with the first try. The validator that held the failed
one could count the requests, which the single shape is there to hide. No test saw it, since each
looked at committed transactions only. I noticed it while writing down what keys link.

Dummies now come from the real keys, so the same requests give the same 64 keys. With no requests
they come from the first nullifier, or a retried merge would stand out by sharing none. What is left
is a retry with a different grouping, which shows the size of the overlap. Keys that hid that too
would have to differ between tries, and could then not catch the duplicate.

## Keys after a change of the member's key

A request key comes from the member's present viewing key, and not from its first as a marker does.
The act that changes a key replaces the registry's roots, so nothing under the old key commits after
it, and a proof under the new key names a root that covers all that did. A thief with the old key
then cannot test guesses at references against the new transactions.
