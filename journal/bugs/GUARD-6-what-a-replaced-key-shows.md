# GUARD-6: a replaced key showed later bids and pledges

**Found by** the tester of changes of keys and validators. Bids are fixed. Pledges are open.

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

We first wrote that no cure is possible without a new ledger format. That was too strong: the last two ways below need no change to a validator. None was built.

| Way | Why not |
| --- | --- |
| A marker from the new key | A member could pledge every invoice again by asking for a new key, which is worse |
| The new key's marker only for references that are first used after the act | Only the wallet knows which those are, and an altered one would call an old invoice new. The contract takes any reference, so none is provably new |
| As for bids, allow only one key for each invoice | An invoice has no listing that could name the key. If the pledge named it, each bank would have to check the invoice's date by hand |
| Keep each member's pledges in a note, and prove absence from that | It lacks the pledges that are already on a ledger, and nothing proves that a member has added them all |
| Send the old marker only to the bank, which looks for it in the detail files | It is sound only if every bank looks. One on 0.3 does not, and one that was admitted later has skipped those files. Either would accept a second pledge in silence |
| The act of a new key carries a root of all pledges' nullifiers so far, and later pledges prove absence under it | This is the sound one. The member must be locked first, and each signing bank must read all details to check the root. It changes the act and the member's record, at which wallets of 0.3 stop, and it does nothing for keys that are already replaced. It is a new protocol, and we had no time to build and review one |

So `changes/old_key_reads_later_moves` still fails, for the pledge alone, and `Pledging.AReplacedKeyDoesNotRecogniseALaterPledge` is expected to fail.
