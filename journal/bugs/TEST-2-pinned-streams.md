# TEST-2: five tests passed only on their pinned random stream

**Found by** the review, which shifted the stream of `testing::SeededRandom` by drawing numbers from it before each test. The fifth test turned up while the others were mended.

**How it showed.** Any sound change that drew one more random number could turn CI red. In each case the system was at fault. No test's limits, timing, workload or seed changed.

| Test | Failed on | Now | Cause | Fix |
| --- | --- | --- | --- | --- |
| `Split.AMinorityThatMissedManyEntries…` | 12 of 20 streams | 0 of 80 | A follower forgot the loose bodies of its next entry one by one, and never had them all at once | `BodyStore::keep` |
| `ClientTest.AQuietWalletLooksFurther…` | 14 of 200 | 0 of 200 | After three slow validators a quiet wallet looked no further | It tries a fourth |
| `Snapshot.PeersThatAreFetchingTheirOwn…` | 2 of 32 | 0 of 80 | A blank validator does not know the leader, which offers no snapshot, and could read all of history from it. And a peer passed over the ask for its snapshot while seals waited to leave, after which the next ask came in 500 ms | A peer that has coded history and offers no snapshot is asked last. The ask is repeated after 50 ms, and then at doubling gaps |
| `Split.AMinorityThatMissedMoreThanTheLog…` | 5 of 40 | 0 of 80 | A courier that was catching up dropped the bodies that it should pass on. A missing body was asked twice of random peers, and not of the leader, if the number missing fell below 32 between the tries. One slow sender had most of the seals to send | A courier always passes bodies on. Each body remembers whom it was last asked of. A short way is shared among six requests |
| `BusyFeed.ItCatchesUpAtOnceAfterALongOutage/2` | 12 of 50 | 0 of 100 | Both polls went round the dead relays in the same order, and a relay whose ask timed out went to the back. Both lanes could also leave the only live relay at once | Relays in trouble are tried by when they were last asked. A relay that delivers a later seal is asked for the earlier one. The only lane that delivers stays |

**Wrong guesses.**
- We blamed the first test on the wait for a co-signer. A cap on that wait mended four streams of five, by luck.
- A trace of the snapshot test seemed to show one fetch starting again and again. Those were the test's own rounds.
- Sharing a short way among six requests, alone, made the snapshot test fail on 14 of 80 streams, since more replies then waited at the giver.
- The new order of relays made `FeedRelays.IfNoneDelivers…/2` fail on 18 of 60 streams: a wallet that was behind waited 400 ms for each dead relay in turn. Now it waits 50 ms once a later seal has come.

**Cost.** A validator that is catching up checks the bodies for which it is the courier.

**What is left.** The new `SlowLink.CatchingUpNeedsLittleMoreBandwidthThanFollowing` fails on 1 of 80 other streams. See [CORE-5](CORE-5-catching-up-on-a-narrow-link.md).
