# Hints and whole leaves

## The problem

Three readers could not afford format 2's tags, which cost one AES block for each key and row.

- A bank has a key for each of 30,000 exporters. One seal of 2,900 rows took it 214 ms, and there are four a second.
- A host of 10,000 exporters has two million keys, since each may hear from any of 200 banks. That is 57 cores by the same rate. The [first plan](format-3.md) had missed this, and changed only the tags that go to banks.
- A light wallet cannot download the salts at all.

The first plan gave each its own answer, and its scan row grew from 240 bytes to 280.

## One hint for all three

| Design | Bytes added | A bank's seal | A host | False hits in 17 million rows, with 200 banks |
| --- | --- | --- | --- | --- |
| A public nonce of 10 bits, beside today's tags | 8 | Needs a second mechanism | 1,024 blocks for each key and anchor | 4 own and 50 others (arithmetic) |
| The same with 8 bits, and a hidden counter for the peer | 0 | Look-ups | Look-ups | 4 and 101 (arithmetic). A bank could make only 256 transactions under an anchor |
| **Two hidden counters** | 0 | Look-ups | Look-ups | 4 and 50 (arithmetic) |

A public nonce spends bits that filter nothing. A hidden counter below 8 costs the peer's part three bits, and one below 128 costs the own part seven. Nobody searches for a bank's own part, so its
counter goes to 65,536. The hint takes the peer tag's place, and four bytes of the peer box confirm it for a full reader.

The first idea was to key AES with the pair's secret, as a tag does. But changing OpenSSL's key takes 113 ns, which for a host is 0.9 of a core before any block. So the anchor keys the cipher,
and the secrets are its input and mask its output. That is the one-way function of Matyas, Meyer and Oseas, and it treats AES as an ideal cipher. One call then covers all keys, and one block serves four counters.

CPU time for one seal whose rows name five anchors, by `notes_bench`, in single runs on a loaded machine:

| Keys | Rows | By tag | By hint |
| --- | --- | --- | --- |
| 200, an exporter | 2,900 | 1.41 ms | 0.027 ms |
| 30,000, a bank | 375 | 29.5 ms | 1.9 ms |
| 30,000 | 2,900 | 214 ms | 2.0 ms |
| 2,000,000, a host | 2,900 | Not run | 161 ms |

So a bank needs 0.008 of a core where it needed 0.85. The floor for a key and an anchor is two blocks at about 1.3 ns and eight look-ups at about 0.5, or 7 ns, and it takes 13.
A sender that names all 64 anchors in every seal would make it 13 times dearer, for 256 proofs a second.

## What it costs

- **A pair has 8 transactions under an anchor,** or 32 a second. An exporter's payments share transactions by the dozen, so this binds only a bank that sends one exporter some hundreds of requests a second. The outbox parks a further draft until the next seal.
  Asking an idle ledger for empty seals would be quicker, but would show everyone that one pair was busy.
- **Two copies of a wallet can draw one counter.** Under one anchor, the chance is 1 in 128 for two transactions, or 1 in 8 with the same counterparty. One is then proved again, and the validators see that the two had one sender.
  They already see that whenever two copies spend one note, which is far more likely. Wallets draw at random and not in turn, since two that counted from zero would always meet.
- **Two strangers match** about once in 100,000 transactions at the full rate (arithmetic), which costs one of them a second.

A first draft let a bank's own part come from its salt. Someone with another member's viewing key could then have searched salts for that member's next parts, and blocked it with a few dozen cores. So every part has a bounded counter.
A thief of the spending key could likewise have used all 128 counters to hold off the owner's lock, so a lock has the wide bound. It names its sender anyway.

## The leaf

The first plan put the detail row's hash in the scan row, for 32 bytes, and made every full wallet hash each row to get its leaf. Neither is needed. The row keeps the tree's own leaf, and the detail's hash goes
into the one hash that the receiver already gets in its box. A fetched row comes with its three commitments, which are public, so anyone can check all of it. That includes a decoy's detail row.

So a transaction keeps its 3,200 bytes and a scan row its 240, while the peer box's room grows from 94 bytes to 122. A validator hashes 2 KB more for each transaction, and stores the hint a second time in the evidence,
so that a start reads only that file. A held note grows by 64 bytes.

## Outlines without the sum

The encrypted total changes with every seal, and takes about 120 bytes. Over a quiet weekend that would be as much as the hints. The ledger does not know what a field means, so it lists the fields that were added to,
leaves those out of the outline, and states them again at each act and at each period's end. Those are the only seals at which a wallet reads a sum.

## A bug that it showed

Eight more bytes moved a test's coded segments, and showed that a validator could drop seals that its own snapshot needed. A peer then depended on shards for them. They now stay until the next snapshot.
