# Proposals that pass each other

A proposal was for the next act's number, so any act voided the signatures on all the others. With 40
banks and 21 signatures to an act, one urgent suspension would have restarted every collection.

## What the banks sign

- **The proposal alone,** with the steps worked out when it is enacted. Nothing would ever be voided. But
  validators do not know the measures, so whoever held the signatures could attach any steps, and every
  wallet would stop. Rejected.
- **The steps,** as before, with a random id and the version of what they read. Chosen. Its price is that
  two admissions still void each other, since each writes the root of the whole registry. To end that,
  the ledger would have to compute the root itself.

Requiring the old value is not enough, since values come back: suspend, reinstate and suspend again gives
the same registry root, and a kept `reinstate` would hold. So each subject has a counter that only rises.

## Several acts in one seal

Wallets have the fields only at seals, and used to stop at a second act. Replaying scripts in the wallet
was considered, and is not needed. Banks sign on a sealed state. If the act commits, the versions that it
names have not moved since then, so they are the same at the seal before it, and it can be made again from
there. This holds only while a measure names every subject that its steps or its checks read, which is why
`new-sum` names three.

## The time

The last seal's time can be days old on an idle ledger, so an expired act could commit by it. The next seal's
time is not known when the verdict is given. So each log entry that orders records now has the majority's
time, at 8 bytes an entry. An audit has no log, and checks the expiry only against the seal before.

## How they travel

A mailbox at the relays or the validators would need storage, replication and its own answer to floods. The
ledger has all three, so a proposal or a signature is an ordinary transaction that writes a public field. It
costs its bank one proof. Fields are copied into every wallet, so each bank has a fixed number of slots: 40 banks
can hold at most 2.3 MB there. An approver signs by the hash of the whole proposal, so what was on the
screen cannot be swapped for something else under the same id.

A thief with a bank's seed could fill its slots with proposals that never expire, and the bank could then
never post a signature again. A cap on a proposal's life would only shorten that, and having the new key's
act clear the slots would leave them on every screen during the lock. So a posted proposal names its bank's
present address, and counts only while the bank has that address and may post.

Reviewing a proposal about members builds the whole registry, and one bank decides how many there are to
review. So the agenda is reviewed on a thread of its own, and never on the wallet's loop.

## Two proposals about different members

Using the screen showed that suspending one exporter voids the signatures on suspending another, and that the second
proposal then vanished as an enacted one does. We looked again for a cure within the present format, and found none:

- **A version for each member** is not enough. The signed steps require the registry's old root and write the new one,
  so the second act would fail on the validators, or else undo the first.
- **Steps that leave the root to the ledger** would cure it. Validators would need the registry's tree, and every
  wallet must build the same bytes or stop, so that is a new ledger format.
- **Signing a voided measure again unasked** needs no format. But the wallet would then give a vote on a state that no
  approver saw, which is what versions exist to prevent.

So they still void each other. Each wallet now notes what became of a proposal, and the screen offers to post it again.
The posts could not serve as that record, since a bank's next post takes the first free slot. An act is matched by its
proposal's hash, since a hostile bank could post another proposal under the same id.

A wallet posts for one call at a time, and used to refuse a second signature during the first one's proof. It now waits.
