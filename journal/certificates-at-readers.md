# Certificates at readers

## The problem

A review found three places where a reader took too few validators' word.

- A wallet took one validator's `committed` as final, and a clerk wires money on that answer. In `certified_test.cpp` a validator claims a commit that never happened. Before the change the clerk was told that the acceptance had committed.
- A wallet applied any seal that one validator had signed. A bank may run both a validator and its borrowers' relay.
- A relay published a seal on two validators' word, and two could stop a wallet with `feed_contradicted`. Sixty validators among forty banks means that some bank has two.

Validators now certify seals. The question was how thousands of wallets use that, without showing a relay when they wait for an acceptance, and without 31 signature checks for each seal.

## How the certificate travels

| Option | Why not, or why |
| --- | --- |
| Fetch it when an acceptance is sealed, as the review proposed | The request tells the relay which seal holds this bank's acceptance |
| Fetch it on a timer | A second stream of requests, and an acceptance waits for the timer |
| An HTTP header on every reply | About 2.7 kB of text that the relay must encode again for each connection |
| **One more item in the reply's body** | It is one shared buffer, as the seal is. Chosen. It needs a new path, since wallets of 0.4 would take it for a file |

Only the last was built. A certificate of 31 signatures is about 2.1 kB, which by arithmetic is 1.7% of an exporter's feed at 2,000 transactions a second and 0.2% at 20,000.

## Who checks how much

A bank's follower checks every signature, and applies only certified seals. The outbox gives an acceptance no outcome on the quick answer, so it gets one from its seal.
That makes every list, event and file result right at once. The first idea was a flag on each outcome, which every view would have had to test.
A draw that shares a transaction with an acceptance waits with it.

An exporter paid one signature check for each reply before. The options, none measured, were:

| Checks for each seal | Result |
| --- | --- |
| None, and all 31 when the seal has something for the wallet | At the peak about 15% of seals do, which is 4.6 checks a seal. False seals in memory would also have to be undone |
| One at random | A lone liar passes once in 31 tries, so it would spoil about 100 of 3,000 wallets |
| **Two at random** | A lone liar never passes, and two pass once in 465 tries. After one failure the wallet checks all. Chosen: it costs one more check for each seal |

## Old seals

Validators keep one certificate for 64 seals, and none from before this release. At first we wanted each reply to carry the headers up to the next certificate, so that the check needs no state.
Old headers lie in coded segments, though, so a reply of two seals could have needed 64 decoded.

Instead the wallet holds uncovered seals in the queue that it already had for seals that wait to be applied. A restore cannot do that, since years may pass before the first certificate, so it applies them and is not ready until one covers them.
A lying relay and validator can thus waste a restore, but cannot make it show anything.

For the same reason a relay cannot check most old ranges against a certificate. With nothing in its place, one validator could have spoilt restores through an honest relay.
So the second validator's word stays for old ranges without a certificate, as a few lines of `old_seals.cpp`. The relay's `Witnesses` and the wallet's `Claims` are gone.

A certificate of earlier voters counts for nothing at a reader, since a majority of retired keys may have leaked. The present voters certify the seal that named them again, so nothing waits for long.
