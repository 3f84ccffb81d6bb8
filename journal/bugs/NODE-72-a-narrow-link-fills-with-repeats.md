# NODE-72: a validator on a narrow link may not catch up

**Fixed.** No answer was wrong, and the others went on.

`SlowLink` gives a returning validator half again the bandwidth that following needs. In 3 of 120 random streams the validator was not level 25 s later.

## The cause

We had inferred that it asked again for bodies that were still in its link's queue. A trace of the bytes by kind showed that those were a small part. Most of the waste was records that came once as bodies and once more in seals.

A reply to a request for seals names the peer's newest seal. That reply had been in the queue for two seconds, so the validator took itself for level while it was eight seals behind. It turned to the log, and asked for three seconds of bodies. The leader dropped those entries before the bodies were all there, so the validator fetched the same records as seals, and the queue grew with each turn.

## The fix

Where a reply has spent more than a seal's interval in queues, the validator fetches seals in rounds, and asks for no body meanwhile. It counts the time in queues as seals that it lacks. It stops when three or fewer are left, or when a round leaves it no less far behind than the last did.
All of this lapses soon after certified seals stop coming, since the next certificate may need this validator to follow the log.

These are the steps, each on top of the last, as the streams that failed.

| Step | Failed |
| --- | --- |
| Before | 3 of 120 |
| After a slow reply it asks once more, and fetches no body meanwhile | 2 of 120 |
| It waits for a reply as long as the last one took, where it had waited half a second | 1 of 240 |
| A seal's wait for its certificate counts from when the one before it was taken | 5 of 600 |
| That wait is three times as long while answers are arriving, and bodies that come anyway are kept | 1 of 600 |
| It also goes on when a quick reply tells of more seals than it has a certificate for | 1 of 600, **which never stopped fetching seals** |
| Rounds that must each gain | 0 of 600 |
| **Only where replies are slow** | **0 of 400** |

The step before the last made a healed minority on quick links 405 ms late, which `Split.AMinorityThatMissedMoreThanTheLog…` refused. It had waited for the newest seal's certificate, where the log was quicker.

`SlowLink.ItTurnsToTheLogOnlyOnceFewBodiesAreLeftToFetch` plays the three streams that failed at first. The link of these tests is a model, and no real narrow link was tried.
