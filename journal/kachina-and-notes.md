# What we take from Kachina and from note designs

The problem: 2,000 hidden updates a second to one contract, each proved for a second against a state
that has moved on by the time it arrives. This entry is reasoning from the published designs and
from building one of them. Only the figures marked as measured were.

## Kachina

A Kachina proof does not name a state. It names a transcript: queries on public state with their
answers, which validators replay. We took that whole, and with it the rule that a query should say
as little as it can. "Add one if that is within the cap" holds in any order until the cap; "the
count is 3, make it 4" holds once. The auction's test runs three bids in all six orders to show it.

Two things we left out. Kachina lets a transaction name those that it depends on, which links a
party's transactions in public, so we spend only sealed notes and pay up to 250 ms for it. And
Kachina's private state binds nobody, since a dishonest party can set it to anything. So whatever
must bind is a committed note.

Kachina has no state that is both shared and hidden. We added one query for that, a sum of ElGamal
ciphertexts. Midnight's counters commute too, but publish the amount.

## Notes

| From | We took | We did otherwise |
| --- | --- | --- |
| Orchard | The key hierarchy, a note's unique input from a nullifier, derived dummies | Tags in place of trial decryption; the relation covers the ciphertexts |
| Aztec | Tags from a secret that two parties share | A salt in place of counters, so there is no gap to lose track of |

## The statement is a function of the witness

The list of attacks on note systems is mostly one mistake: some field of the statement is left free.
A dummy nullifier that is not derived can block a victim, and a ciphertext that is not proved can
be garbage. Writing a check for each field invites forgetting one. So the relation checks the
witness, derives the whole statement from it with the builder's own code, and compares. A test flips
a bit in every byte of a statement, and none proves but the anchor's seal number, which the ledger
checks.

The cost is doing the work twice. Measured with `notes_bench`, on one core of a shared machine, for
building and checking together: 154 µs for a draw with one input, 245 µs with five, and 378 µs for a
grant, which has three X25519 operations. The risk is that an error in the shared code passes its
own check. The readers are separate code, and the tests restore every balance through them.

## Fitting the boxes

The feed allows 176 bytes for the receiver. The leaf is a hash of three commitments, so the receiver
needs the other two (64 bytes) and the first nullifier (32), which with the amounts and the
authenticator leave 32. Five amounts with their operations need 45, and a `ref` 64. So a receiver
sees one sum for each kind of request, and no `ref`. A bank that wants the payer's reference needs a
larger feed or a receipt. Blindings are derived from the channel and the salt, and are not sent.

The own box holds five requests with 64-byte refs in 499 of its 512 bytes, only because the
counterparty is written once and a ref has no length before it.

We do not shuffle outputs, as Orchard does. Commitments hide their notes, a spend names no slot, and
the only reader of a slot is its receiver, so a fixed slot shows nothing.

## What we got wrong

- **The first pair secret named only the receiver.** X25519 ignores one bit of a public key, so a
  member could register a second spelling of a rival's key and pass the check for repeats. A bank's
  scan would then have matched the rival's rows twice, and counted one note twice. We found it while
  writing the check on enrolments. The secret now names both ids, and a test tries the trick.
- **An act checks no anchors, and the first intake took any transaction.** An ordinary transaction
  proved against a made-up tree, slipped in among the openings of a raise, would have minted money
  under honest signatures. An intake now carries only transactions that require its own gate.
- **Netting the requests of a shared transaction** looked natural, and lets a member with nothing
  draw 9 and repay 9 in one. No money appears, but a draw commits that the limit never covered. So
  requests run in turn. This one was caught before it was built.

## Receipts

Revealing a box key is real cryptography and needs no prover, but shows up to four other requests and
the balances in the notes. A hash of each request inside a commitment needs 32 bytes that the own box
does not have. So a receipt is a second small relation under the same prover. We built only that.
