# GUARD-6: a replaced key showed later bids and pledges

**Found by** the trial of changes of keys and validators. Bids are fixed, and so are pledges on a ledger that deploys `pledge/2`.

**How it showed.** After a new key, the member's first viewing key named the auctions that it bid in, and, given guesses at references, the invoices that it pledged.

**Cause.** Every marker came from the member's first key, so that it is spent once across keys.

## Bids

A bid's marker comes from the bank's present key. A listing names the key number of each bank that has had a new key, and a bank may bid only with that key. So each bank has one marker for a lot, and no replaced key can compute the marker of a later bid.
Nothing checks the seller's list, since a false number only keeps a bank out of the seller's own auction. Where no bank has had a new key, listings and bids are as in 0.3. Validators judge as before, and old ledgers stay auditable.
A listing's and a closing's markers stay as they were, since the seller is public.

**The first fix weakened a promise.** It had no list, so the ledger took one bid from each key of a bank, and the seller's wallet ignored all but the first. A review found who lost by that. After a new key, an altered wallet could take another place under the cap
from an honest bank. The public count of bids could exceed the number of banks that bid. And a seller on 0.3 would list both bids.

A bank whose key is replaced while an auction is open leaves three choices:

| Its new key | Gives up |
| --- | --- |
| Bids with its own marker | One bid for each bank |
| Bids with the marker of the key that it had at the listing | That the old key reads nothing after the act |
| Cannot bid there | Only availability. We chose this |

**Cost.** Such a bank gets `not_allowed` in those auctions, and also in any that a wallet older than 0.4 listed. A listing has room for 200 such banks. While some banks still run 0.3, their bids for a lot that has a list lack one query, and so show their release.

**Tests.** `Auction.NoAlteredWalletBidsAgainWithANewKey`, `Auction.TheMostKeysFitEveryMoveAndClosingClearsThem`, `Auctions.ANewKeyCannotBidInAnAuctionThatWasOpenBeforeIt`, `Auctions.ABidFromBeforeANewKeyStandsAndThatKeySeesTheAward` and `Auctions.AReplacedKeyDoesNotRecogniseALaterBid`.

## Pledges

A bank relies on the ledger to refuse a second pledge of an invoice, whatever the member's wallet does. An invoice that was pledged before the act left a nullifier that the old key computes from its reference.
A later pledge must either publish that value too, or prove in private that the ledger lacks it. The ledger has nothing to prove that against. For the same reason the old key sees when its own notes are spent.

No change to a wallet alone can cure it. `pledge/1` takes any pledge whose marker is unspent, so a pledge that hides the marker leaves it for a second one, which the program of 0.3 can prove.
A cure must therefore shut that relation out by an act, and still count the pledges that were made under it. It need not change a validator.

### The attempt: a book of pledges

[The patch](GUARD-6-a-book-of-pledges.patch) applies to 5d9559a. In its `pledge/2`, each member has one note with the root of all that it has pledged. A pledge spends that note, proves that the invoice is absent, and makes the next.
A new key then needs nothing more, since it inherits notes. For the past, the banks withdraw `pledge/1` and publish its markers once, and each pledge proves absence from those in private.

| Part | Result |
| --- | --- |
| The relation | It works. No nullifier depends on the invoice. An old book, a second book, a book that omits the invoice and another spelling all fail, also after a new key |
| The wallet, on a ledger that never had `pledge/1` | It works on the real programs, through a restore from the seed, a new key and a restart. The trial's script passes once it deploys `pledge/2` |
| The move from `pledge/1` | It works in the ledger's own code, with acts that the test forces. Old invoices stay pledged, and the old contract commits nothing |
| A list that lacks one old pledge | **That invoice is pledged twice.** The test's list is read just before the last old pledge. Only the detail files name a row's contract, so no wallet could check the act as it checks the others |
| Deploying `pledge/1` later, which a bank on 0.3 can propose and sign | **An invoice is pledged twice** |
| What the old key still sees | When the member first pledges after the act, since that spends the old book or opens one. It does not see which invoice |
| Speed | A member's pledges go one after another. With two provers and proofs of a second, 16 took 18.6 s in place of 8.6 s, in one run of each |

The two failures are the last two tests of the patch. Closing them takes two new kinds of act, at which wallets of 0.3 stop, and a rule against deploying `pledge/1` again. Each signing bank must also read every detail file since that contract was deployed.
Those parts were not built, nor was a reader for the old contract's rows. The list must fit an act, and every wallet would keep it for ever.

So the attempt lost. Where it is complete, nobody has yet used the contract. Where somebody has, one wrong list would let a bank lend against an invoice that another holds, and the bug only shows a guessed reference and its time to a holder of the first key.
For a consortium that has not deployed `pledge/1`, this is the design to build on.

### Ways that were not built

| Way | Why not |
| --- | --- |
| A marker from the new key | A member could pledge every invoice again by asking for a new key, which is worse |
| The new key's marker only for references that are first used after the act | Only the wallet knows which those are, and an altered one would call an old invoice new. The contract takes any reference, so none is provably new |
| As for bids, allow only one key for each invoice | An invoice has no listing that could name the key. If the pledge named it, each bank would have to check the invoice's date by hand |
| A marker from the spending key, which no viewing key gives | The old markers are already made, a seed's thief would still compute it, and a member that has lost its seed could not |
| No pledges at all after a new key | It is sound, but takes the contract for good from each member that replaces a key. References that cannot be guessed hide as much |
| Send the old marker only to the bank, which looks for it in the detail files | It is sound only if every bank looks. One on 0.3 does not, and one that was admitted later has skipped those files. Either would accept a second pledge in silence |
| The act of a new key carries a root of all pledges' nullifiers so far, and later pledges prove absence under it | It is sound, and pledges stay parallel. But the member must be locked first, and each signing bank must read all details at every new key, where the book needs that once. It changes the act and the member's record, and does nothing for keys that are already replaced |

### The fix, for ledgers that have no pledges yet

`pledge/2` is the attempt without its list of old pledges, which was the part that could be wrong. A ledger has one of the two relations for good, and wallets use whichever that is.

- A bank's wallet refuses to propose, sign or enact the other. This is not in the steps of the act, since wallets of 0.4 work those out again and would stop at a difference.
- If banks on 0.4 deploy both all the same, `pledge/2` commits nothing more, and wallets use `pledge/1`. An altered wallet could then repeat a pledge from its book. That takes a majority of the banks.
- A wallet of 0.4 does not see a pledge under `pledge/2`, so it is deployed only once all are upgraded.
- The attempt hashed the whole set for each path, which is about 50 hashes for each invoice ever pledged. The set now keeps its upper 16 levels.

A member's pledges still go one after another. A book for each range of invoices would let them overlap, but the old key would then learn the range of the first pledge in each.
On a ledger with `pledge/1` the first key still shows guessed references, and the guide to privacy says so.

**Tests.** `Pledging.AReplacedKeyDoesNotRecogniseALaterPledge` was expected to fail. `pledge_test.py` runs under both relations.
