# PEER-13: one false position in a verdict hangs a wallet

**Found by** the tester of the core and its readers, before release 0.6.

**How it showed.** One of three validators answered one transaction with `stale root` and a position of a billion, and was later killed. That draw and the clerk's next stayed pending for as long as they were watched, over a minute, while the wallet said `ready`. In another run the transaction did commit, and the reply had that position. The wallet then answered `catching_up` to every call for balances, though later draws committed. With true replies neither happened. One liar may give a false quick answer, but should otherwise only slow others.

**Cause.** This is the mistake of [LAG-13](LAG-13-one-false-confirm-hangs-a-wallet.md), whose fix covers only replies to a Confirm. `Outbox::on_reply` waits for the feed to reach an abort's position, and never asks again. `Outbox::on_commit` raises `committed_end_`, for which reads wait, and the certified seal with the true position never lowers it. `await_certified_seal` waits in the same way, which was not tried.

**Fix.** `Outbox::await_position` is the one wait after any verdict. If the feed has not shown the position in three seconds, a position that is confirmed afterwards will do.
A transaction that was called committed, and is not in the feed by then, is sent again to a validator drawn at random. If it can no longer commit, its requests are pending again and are proved again, as after a restart.
Before, a second copy's transaction that beat such a one aborted the wallet. Reads wait only for the positions of open attempts, and the seal corrects a receipt.

The other things that a wallet takes from one validator were gone through:

| Its word | What it could do | Now |
| --- | --- | --- |
| An abort or `invalid`, each time | Keep a request pending, since each new proof went to the same quick validator | Three that the seals do not explain make the wallet choose at random for a minute |
| `committed`, for a lock, a post or an act | The same | These begin at a validator drawn at random |
| The position of a lock, or of a move in an auction | Hang that call | The wait is bounded |
| Too early a newest seal, at a restore | Make it turn back for ever | It then reads details as far as it has scanned |
| Too late a one | Make a new store fetch detail files that it does not need, or fail one call for a fresh seal | Unchanged, since answers stay right |
| The pace, its waits and the seal with a state | Cost only time | Unchanged |

**Cost.** A wallet whose feed is three seconds behind sends up to two more Confirms a second. A nearest validator that always says `committed` delays each seal of that wallet's by three seconds or more.

**Test.** `bug_PEER_13_*` has real processes. `FalseVerdict.*` and `CertifiedFeed.AValidatorThatNamesTooEarlyASealDoesNotKeepARestoreGoingRound` failed first. `Readiness.AFloodedLightWalletsLockDoesNotWaitForAFalsePosition` and `AuctionApi.AFalsePositionForASaleDoesNotHangItsCall` each fail without their bound.

**The tester of the fix** saw no answer taken back, and nothing drawn twice, in the honest runs of [LAG-18](LAG-18-a-wallet-keeps-asking-full-validators.md). A quick answer that a recovery lost was listed, and drawn once.
A false `committed` ended well for a pair, a file, a light wallet and requests that relied on it, though a file's counts keep the false answer until the true one comes. Hosts were not tried.
A false receipt for a refusal did not end well: see [PEER-20](PEER-20-a-false-refusal-that-was-tried-again-draws-twice.md) and [PEER-21](PEER-21-a-late-refusal-hides-a-commit.md).

Leaving a validator after any three aborts showed a relay true verdicts, and so weakened the privacy page. `FalseAborts` now counts only those that the seals do not explain, and a wallet then begins at a random validator for a minute.
`FalseVerdict.TrueAbortsDoNotMoveAWalletFromItsNearestValidator` failed first. A request key that clashes by chance still looks like a lie, since a wallet cannot see its cause.

The staged tests' helper could run out of tries without having misled the wallet, and the tests then passed. It now fails. On a slow machine it may still take three seconds' wait for a sign of the lie.
