# One binary codec, and no Protocol Buffers

## The problem

Whatever is hashed, signed or sealed needs exactly one encoding, or one transaction has two ids.
Protocol Buffers does not give that, so the starting design had two mechanisms: fixed layouts for
the ledger, and Protocol Buffers between validators. Peer messages mostly carry ledger records, so
each would have been encoded twice and converted by hand.

## Options

| | One encoding | Code for each type | |
| --- | --- | --- | --- |
| Protocol Buffers and fixed layouts | only for the latter | a schema, a converter, a reader and a writer | Not built |
| cereal | no: it reads any byte as a bool or an enum | a `serialize` function | Not built |
| **Reflection over plain structs (Boost.PFR)** | yes | none | Chosen: one header of 200 lines |

With one decoder there is one thing to fuzz. The hasher takes the same stream of bytes, so nothing is
copied in order to be hashed.

## The price

Reordering a struct's fields changes a format without a compiler's complaint, and fields cannot be
added compatibly. Each format starts with a version, test vectors pin the layouts, and a stored
ledger and wallet are kept as fixtures.

## A wrong guess

We expected libdecaf to ignore the top bit of a point, as some Ristretto decoders do, which would
have given each transaction a second encoding, and wrote a guard. A test showed that it refuses such
bytes itself. The guard went and the test stayed.
