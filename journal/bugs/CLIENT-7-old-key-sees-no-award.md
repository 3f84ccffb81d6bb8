# CLIENT-7: a bidder's old key saw no award

**Found by** the trial of the clients' record, whose script was lost. The steps below were worked out from its one-line report and the code.

**How it showed.** A bank bid, got a new key, and won. An award goes to the bank's present key, so its old wallet showed the auction as closed, with its bid and no award, which is how a lost auction looks.

**Fix.** The old key must not read the award. So a wallet whose key was replaced no longer answers about auctions, and says `locked`, with the advice to use the new seed. A member that is only locked still reads them.

**Tests.** `AuctionApi.AWalletWhoseKeyWasReplacedDoesNotSayWhoWon`. `Auctions.OnlyTheFirstBidCountsAcrossANewKeyAndThatKeySeesTheAward` shows that the new key sees the award of a bid that the old one made.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The first test fails without the check of the key.
