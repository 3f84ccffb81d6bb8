# NODE-70: three races that other random numbers showed

**Fixed.** The validators' stories draw from one seeded stream, so anything new that draws from it replays them all differently. Pings with random serials did, and these failed. Each is the test of its fix only under that stream, which no longer exists, so **no test holds the first two now**. `Stuck.ANodeThatCannotWriteStillHearsThatItMustFetchSeals` holds the third.

| Story | Cause | Fix |
| --- | --- | --- |
| `NewEpoch.GivesUpNoHistoryOfWhichAValidatorThatIsDownHasTheLastShardNeeded` | After a recovery, an empty disk took seal 2 while it was still asking who could vouch for a snapshot. Every snapshot then had to be checked against seal 3, which hardly anyone could decode | It takes no seal until that roll call has had time to be answered. If the vouchers come later than that, it can still happen |
| `ShortOfShards.TheNewestSealsOutlastARecoveryThatLosesAllCodedHistory` | The status said `serving` up to 50 ms before the feed opened | The first certificate opens it |
| `ATrustedLaggard.DoesNotWaitForATermThatItsDiskCannotTake` | We infer that its first failed write came before the leader's first message. It then heard nothing, and never learned that it should fetch a snapshot | A node that cannot write still notes where the leader's log begins |

A fourth, `SlowLink.BodiesThatComeTwiceDoNotMakeItAskForMore`, failed for 5 of 60 streams at a1ba4bcb, when a narrow link filled with repeated fetches. That story is written for its own random numbers. The serials now come from a hash of the validator's secret, which leaves the stream alone, and we did not fix that collapse.
