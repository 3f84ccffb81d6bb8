# A new key for a member

A thief with a member's seed could pay out its cash even after it was suspended, and nothing could
replace the seed. The relation already numbered a member's keys. This is about the act and the wallet.

## How the new seed finds the past

A restore must know every request that the old key answered, or it would take an old reference for a
new one. So the act carries the old viewing key.

- **All earlier keys in each act, or only the last.** Each act carries one key, encrypted under the next.
  The tool that makes a new seed then needs one file and no ledger, and a reader follows the chain back.
- **Under the new spending key or the new viewing key.** The viewing key, so that an auditor who is given
  it can still check a statement from the first day.
- **Looking ahead or turning back.** A wallet could fetch the newest public state before it reads, but one
  that is started before the act would still need a second way. So there is only that way: the wallet
  reads as a stranger, meets the seal that names its key, saves the encrypted keys, and starts again
  from the genesis. A stranger skips most seals, so the first pass is short. The price is that a relay
  sees where it turned back.

Each seal is scanned with the one key that the member had then, or with all in a seal that changes the
members. So a new key does not make the running wallet's scan dearer.

The consent is a transaction, and so a row that the member's own wallets must be able to read. As first
written it took its maker's key number to be zero, which holds only for the first change. That was found
by reading, and `leaked_seed_test.py` changes one member's key twice because of it.

## What the consent covers

At first it named only the new spending key's public half, since the worry was the member's notes. But the
same act installs a bank's part of the key to the pool's total, and a consent lets the old part leave the sum
with no notice. A majority could have kept the consent, swapped in a part of its own, and started a sum that no
honest bank had a key to. So the consent names a hash of everything that the act installs.

## Where the seven days start

A transaction cannot read the time, so a member's own lock records none. Three places were considered:

| Start | Fault |
| --- | --- |
| The seal at which each wallet saw the lock | A wallet that skipped that seal would judge the act differently |
| A time that the banks write in the proposal | It must be later than the act, which nobody can know when signing |
| The time of the seal of the banks' `lock` act, which the ledger writes in `act_times` | A member that locked itself and then lost its seed needs one more act |

The last was chosen. A bank signs only when both its own clock and the ledger have passed the end of
the notice. The ledger's time never falls, so an act that honest banks signed cannot come too early and
stop the wallets.

None of this was measured: it is off the path of a request.
