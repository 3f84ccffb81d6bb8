# CORE-5: catching up needed twice the bandwidth of following

**Found by** the ledger trial. Only the one-line report survived, so we reproduced it on virtual time, and not on separate processes.

**How it showed.** On a link with one and a half times what following needs, a validator that had missed 5 s was 56 seals behind after 25 s.

**Cause.** It was sent everything twice, in four ways.
1. Peers went on sending it every new body, which it dropped, and it then fetched the same records in seals.
2. A request for seals timed out while another peer's reply filled the link.
3. Once it followed the log again, entries overtook their bodies. It asked for those after 15 ms, which kept the link full.
4. While second copies filled the link, no missing body arrived. It took that for a loss, and asked for all that were queued behind them, which made the next run of second copies.

**Fix.**
1. A validator that has fetched seals for a second, or fetches a snapshot, sends everyone an empty `BodiesWanted` five times a second. Origins and couriers then pass it over. Earlier releases ignore that message, so the version of messages is the same.
2. Any part of any reply postpones all its requests.
3. While missing bodies keep arriving, it does not ask for those that come later in the log, nor ask again.
4. A body that it asked for and already holds shows that it asked too soon. It then asks for none for as long as that answer took, up to 150 ms.

**What we tried.** The test failed on 9 or more of 16 random streams with the first fix alone, on 4 of 16 with two, and on 1 of 80 with three. Waiting as long as bodies had lately taken did not cure that one, so we left it out.
A trace of the link's queue then showed the fourth cause. These figures are from streams that were not used to find it:

| The link, against what following needs | Streams | Failed with three fixes | With four | Second copies in a run, with three | With four |
| --- | --- | --- | --- | --- | --- |
| 1.5 times | 300 | 12 | 0 | 16 | 0.8 |
| 1.35 times | 80 | 31 | 0 | 149 | 3 |

At 1.2 times, 3 of 40 other streams had still not caught up after 25 s.

**Cost.** For up to 400 ms after a long catching up, the validator must ask for new bodies. A request to a silent peer is replaced only once the other replies have come. A body that is truly lost may be asked for later, while second copies are still arriving.

**Tests.** `SlowLink.CatchingUpNeedsLittleMoreBandwidthThanFollowing` failed before the first three fixes, and `BodiesThatComeTwiceDoNotMakeItAskForMore` before the fourth.
