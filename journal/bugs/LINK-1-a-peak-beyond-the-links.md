# LINK-1: a peak beyond the links took commits to zero

**Found by** the tester of the core, on 0.7.

**How it showed.** Seven validators were in three regions, on links of 1.5 Mbit/s. A peak of 96 requests a second stopped all commits, with a dozen elections, and waits were 70 s a minute later.

**Cause.** We counted the bytes between regions by kind of message, on real processes. Nothing held load back for a link, and five things answered its slowness with more traffic:

| What | kbit/s abroad at the worst |
| --- | --- |
| Bodies that were fetched while their first copies were in a queue | 4,700 |
| Wallets' copies by way of relays abroad, and relays' to validators abroad | 2,600 and 1,200 |
| Wallets that read a late feed abroad | 2,900 |
| Relays that read late seals abroad | 2,000 |
| Relays that hung up on slow validators and shook hands again, 164 times in a run | Not counted apart |

The last three showed only once the first were mended.

**Fix.** [Full links](../../docs/developers/validator.md#full-links) has the rules, and [the decision](../pacing-by-the-links.md) the steps with their numbers. The script's peak now commits 68 to 79 transactions a second, which carry all 96 requests, with no election and a usual wait of 0.4 s.

**Cost.** Nothing changes until pings wait 40 ms in queues. While they do, a lost leader or body is noticed later, by up to twice that wait. While a wallet keeps to its region, a silent validator costs it a second or more in place of a hedge. A relay does not hang up on a lost far validator for two seconds, so calls that were out to it fail that much later.

**Tests.** `FullLinks.*`, `FullLinksAbroad.*`, `RelayCoreTest.ItKeepsItsConnectionToAFarValidatorWhoseProbesMeetAQueue` and `RelayCoreTest.OnFullLinksItWaitsSomeSecondsForFilesThatAreLateNearby`. All failed without the fix, but for `OneValidatorsWordIsNotEnough`, which guards the fix itself. The mesh's rule against spilling onto a full link was run only on real processes, and has no test of its own.

**What is still open** shows in `OpenBugOfValidators.ARegionOutsideTheMajorityKeepsUpInAPeakBeyondItsLink`, which is expected to fail.
