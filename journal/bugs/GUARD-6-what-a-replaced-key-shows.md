# GUARD-6: a replaced key showed later bids and pledges

**Found by** the tester of changes of keys and validators. Bids are fixed. Pledges are open.

**How it showed.** After a new key, the member's first viewing key named the auctions that it bid in, and, given guesses at references, the invoices that it pledged.

**Cause.** Every marker came from the member's first key, so that it is spent once across keys.

**Fix for bids.** A bid's marker comes from the bank's present key. For a bank that never had a new key that is the same marker. A wallet knows its member's earlier bid from history, and refuses another.
An altered wallet can bid again after a majority has given its bank a new key. The seller's wallet ignores that bid, though it takes one place under the cap. A listing's and a closing's markers
stay as they were, since the seller is public.

The key that the bank had at the listing would have kept the ledger's rule whole. But a listing does not say which keys the members had, and a bidder cannot prove its key number under a registry that an act has replaced.

**Why pledges have no cure here.** A bank relies on the ledger to refuse a second pledge of an invoice, whatever the member's wallet does. The ledger can only compare nullifiers. An invoice that was pledged before the act left a nullifier that the
old key computes from its reference. To be refused, a later pledge of it must publish that same value, and the relation cannot know which invoices those are. So every later pledge publishes a value that the old key computes.
A marker from the new key would let a member pledge every invoice again by asking for a new key, which is worse. A cure needs a proof that the old marker is absent from the spent set, without showing it.
That takes a commitment to the set with proofs of absence, and so a new ledger format. For the same reason the old key sees when its own notes are spent.

So `changes/old_key_reads_later_moves` still fails, for the pledge alone.

**Tests.** `Auctions.AReplacedKeyDoesNotRecogniseALaterBid` and `Auctions.OnlyTheFirstBidCountsAcrossANewKeyAndThatKeySeesTheAward`. `Pledging.AReplacedKeyDoesNotRecogniseALaterPledge` is expected to fail.
