# Signers add up a batch's ciphertexts

## The problem

Every transaction of the pool adds a ciphertext, two curve points, to the encrypted total. Each of 60
validators decoded both. At 16,700 transactions a second that took about a quarter of a core on each,
and validators' CPUs were what kept format 2 from 20,000. The [hints](cheap-bodies.md) that once spared
this work had been removed, because they needed a second decoder of consensus data.

## Options

| Option | Why not, or why |
| --- | --- |
| A faster decoder of our own | Reasoned only. It has the same fault as the hints |
| Decode only when a seal closes | Reasoned only. It moves the work and saves none |
| **The origin and its co-signer each add up the batch, and sign the sums with it** | Built (`f834f40`) |

We had turned this down for three reasons, and each had an answer:

- **A transaction that does not commit** is decoded after all, and subtracted. So is one that was sent again.
- **A query that reads a sum within the batch**, an act, or a malformed record means that the batch gets no sums.
  If a signer names a bad proof, the sums are ignored.
- **Two liars could spoil the total.** They already could, by signing a forged proof of any ciphertext, and
  the audit finds either. Where one operator signs, or everyone verifies, no sum is taken.

The sums follow the batch in the bytes that are hashed. A co-signer makes those bytes itself, so a wrong
sum just gets no matching signature, and no message changed. Logs without sums read as before.

A test plays 600 random batches with and without sums, with stale, failing, rival and repeated
transactions among them, and requires the same receipts and seals.

## Measured

In a profile of one of 60 validators at about 22,000 transactions a second, libdecaf took 0.05 core on all
threads together. A body of one record gains nothing, so nothing changes at the peak.
[twenty-thousand-again.md](twenty-thousand-again.md) has the whole runs.
