# EPOCH-38: an act lost what it did not declare

**Fixed,** together with the rest of [EPOCH-26](EPOCH-26-a-rebuilding-witness-counts-as-a-holder.md). A study of the ledger over years measured the first case below. The others had only been read, and each was staged here before it was fixed.

The cases had one cause. The draft took things on trust that it could have checked, and said nothing of what it could not check.

| Case | What release 0.6 did | What the draft does now |
| --- | --- | --- |
| Every disk is blank | Blank validators certify the genesis, so the draft kept that, and needed no `--accept-loss` | With no voter's log left it says so, and needs the flag. A disk that `init` has just made counts as no log |
| A shard has rotted | It counted the names of files | Witnesses read their shards, and only sound ones count |
| A whole seal has rotted at its only holder | It promised that the drafter would give it | The drafter reads such seals, and declares a damaged one lost |
| A returning validator has lost its shards | It counted them, and said nothing | The act says `HISTORY MAY BE LOST`, and up to which seal |
| The drafter is leaving, and alone has the ledger | The act removed it, and the blank validators had nobody to fetch from | The drafter always stays, and the act says that its removal lapses |
| A witness lies about a commit that has no certificate | The act said that nothing confirmed is lost, and installed with no word when a sound holder came back | See below |

## Reading shards

| Option | Outcome |
| --- | --- |
| Read shards only where a segment has under `k + 2` holders, as the triage proposed | Three rotten shards of one segment would pass, as after a bad release that spoils the same file everywhere |
| Each witness reads all its shards as it testifies | That reads three times what decoding needs among 60, and one request would last for hours |
| Rely on the scrub | A pass takes days, and its findings are lost in the restart that a disaster brings |
| The drafter asks for `k` shards of each segment, 16 segments a request, and asks others where one fails | Chosen. The survivors together read the coded history once, all at the same time |

The cost grows with the ledger. Five steady years are 36 TB, which 20 survivors that each read 1 GB a second would take half an hour over (extrapolated).
The question has a route of its own, so a testimony's form is that of 0.6. A witness on 0.6 cannot answer it, and its shards count like a returning validator's.
A witness can still lie about its shards. Only fetching them would show that, and it could erase them a minute later anyway.

We first meant to require `--accept-loss` for an act that relies on returning validators. We kept the flag for losses that another draft might avoid. This act removes no shard, and no other could keep more, so it declares the risk to the banks that sign it.

The count of segments that are whole only at the drafter used to include the returning validators' shards. The drafter could then drop the only copy that anybody had seen. It now goes by the shards that were read.

## The lying witness

A request commits at three of five validators, and one of those lies. It testifies together with the two that missed the request. Three logs are a majority, so `install` passed over any other validator's log, on the ground that a commit would be in one of the three.
The liar had two more ways. The act listed every request that any log showed, and `install` excused those, so the liar could show the commit in a log that loses. And whatever came before the end of the drafter's own log was excused, though a liar can win a term and overwrite that.

- An act from a bare majority of logs is now held against every log that turns up before it takes effect, as one from fewer was.
- A request that the act drops is excused only at the witness that showed it.
- Only the drafter's last seal excuses what came before it.
- The act says how many disks that are old *or whose operators lie* it would take to lose a confirmed request.

If no sound holder returns, nobody can know of the commit, and the last point is all that can be done. The cost is a second signing when a validator returns with a request that never committed.

The act's file keeps its form, so 0.6 can sign and install it. A validator on 0.6 that is shown a dropped request refuses the act as stale, and must be upgraded first.

## Tests

Eight tests were compiled against 43f3483d and failed there: both of `UndeclaredLoss`, both of `ALiarWithACommit`, and `AWitnessWhoseShardHasRottedIsNoHolder`, `OneBadBitAtAnyHolderCountsUntilAnotherHolderMakesUpForIt`, `AnActSaysThatItReliesOnShardsWhichNobodyCouldRead` and `ASealThatHasRottedAtItsOnlyHolderIsDeclaredLost` of `ShortOfShards`.
`bug_EPOCH_38_*` and `bug_EPOCH_26_a_witness_reads_*` use real processes.
