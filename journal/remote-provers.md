# Proofs on other machines

## The problem

A transaction has one counterparty, and its proof takes a core for a second. At ten times the first peak the busiest bank answers about 260 exporters a second, and a wallet on 32 cores served 29.

## Options

| Design | Why not, or why |
| --- | --- |
| Several counterparties in one transaction | Every transaction must have one shape, so every draw would pay for it |
| Several copies of the wallet | They compete for notes, and no copy knows what the others have under way |
| A worker that sees no key | The mock's witness holds the spending key. A real system could split off a signature, but the worker would still see every amount |
| **A worker on the party's own machines** | It needs no state, so losing one loses nothing |

## Choices

The two ends pin each other's self-signed certificates, as the members of a wallet group do. Sealing jobs to a static key would have been less setup, but whoever later stole a worker's key
could then open recorded jobs and take the spending key. TLS 1.3 prevents that.

Only the pool's requests travel, since nothing else comes in bulk. The witness carries the terms and two paths of the registry, so a worker needs no ledger.

The wallet verifies each proof, which is 2 ms, or two thirds of a core for 320 a second. Otherwise a faulty worker would look like a faulty wallet to the validators, and its requests would wait out the 10 s pause after a fault.

A slow worker is given up after 2.5 s. Proving everything twice would hide that wait, and halve the cores. A proof that two workers fail is made by the wallet, whose error is then the true one.
A worker has no setting for a cheaper proof, since it cannot know whether the ledger is a test's.

`bench/service/bank_file.py` [times them](pieces-for-a-rush.md#on-real-processes) with a benchmark's worker that waits out the second. Verifying, with scanning and building, took the wallet 2.4 ms for each proof.
