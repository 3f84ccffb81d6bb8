# EPOCH-46 to EPOCH-48, and EPOCH-51: replays in another order, and wallets that stayed in a lost epoch

[The testers of the archive and of the old bugs](../testers-of-ten-years.md) found these. All four are fixed.

## EPOCH-46: a refund that had waited drew during the replay

One of 10,000 fresh histories had it: `recovery_sim 7304163`.

A bank had cut a line, reversed a payback, and then returned a payment. The return freed a part of the line, so the borrower's wallet put its last room aside for the cut. The refund of the payback needed that room, and so waited.
After the recovery the reversal came back a moment before the return. The refund found the room free and drew it, so the borrower had 1.00 more drawn than it had been told, and the bank's cut lacked that room.

A wallet already derived no refund while a cut or a reversal was still to come back. It now also waits for a return on a line that has been cut.
We did not make it wait for everything that its banks have lost, since a bank's later payback can need the refund's cash.

**Test.** `RecoveredHistory.ARefundThatHadToWaitStillDoes` has the seed, which failed before the fix.

## EPOCH-47: a false start after a second act

The script `wallets_stay_checking_after_a_second_act` failed once at a load of 170, and passed the next six times. So we timed it. In 12 runs, the wallets took from 11 to 72 of its rounds to list their losses, and a round is a little over a second.

Two validators recover a ledger and are then lost too. The other three come back with a longer history, and their act passes over the first act's epoch. Two faults then added up.

- To go back, a wallet takes its last state that is no later than the kept seal's *number*. Here that was its newest state, which was in the lost epoch. The kept seals did not follow it, but their certificates are of earlier voters and no longer count, so nothing told the wallet that it was wrong. It waited 30 s, and only then tried the genesis. A restart began that again.
- The feed that had followed the lost seals was stopped only in that nobody listened to it. It went on fetching the kept seals, and blamed the relay for each. The wallet avoids a blamed relay for 20 s, which starved its own reading.

A state is now tried only if its last *position* is within what the act keeps, and a bisection finds the newest such state. So a wallet that had not already gone back once uses its undo log here too, where it used to read the whole ledger. A source that is stopped halts its feed.

| On virtual time, with a full and a light wallet | Back within 20 s | Back after a long reading, and blames no relay |
| --- | --- | --- |
| Only the halt | No | Not run |
| Only the choice of the state | Yes | No |
| Both | Yes | Yes |

On real processes, the same script then took from 0 to 8 rounds in eight runs, at a load of over 130.

We first stepped back by doubling. That overshot the start of a short undo log, and the wallet then read the whole ledger for no reason.

**Tests.** `Recovered/PassedOver.*`.

## EPOCH-48: a host closed a wallet that was going back

Another run of that script, before the fix above, left a hosted wallet `checking` to the end, through a restart of its host.

A hosted wallet learns that its seals are lost from a contradiction. That stayed on its follower as a failure while it searched for the last common seal, at two tries a second.
A wallet with a failure counts as at rest, so the host closed it once its time to linger was over, and the next call began the search again. The operator was also told that a certificate contradicts the member's seal, and so was any clerk who entered a request.
The script lets wallets linger for 200 ms. With the default of two minutes, only a host that is nearly full would have closed it so soon.

A contradiction is now no fault while a recovery explains it. The wallet says `catching_up`, and stays open.

**Test.** `Hosting.AWalletIsNeitherAtRestNorAtFaultWhileItLeavesARivalHistory` failed before the fix. A first form of it had a thousand rival seals, and the wallet never came back in ten minutes of virtual time. That form took 20 s to run, so it was not kept.

## EPOCH-51: an accepted payment came back returned

One of 10,000 fresh histories had it: `recovery_sim 7509307`.

A payment of 5.00 had been over its line, and so went back. Meanwhile the bank returned an earlier payment, and then accepted a later one of 2.00. In the replay that return came first, so the 5.00 fitted and the 2.00 did not. The bank's wallet returned a payment that its clerk had accepted, and the loan was gone.

A bank's lost payback already waited for such a payment, for the same reason. Its lost return now does too.

**Test.** `RecoveredHistory.AReturnWaitsForThePaymentThatHadBeenOverTheLine` has the seed, which failed before the fix.
