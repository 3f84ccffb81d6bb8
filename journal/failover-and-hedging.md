# Getting a call answered when validators fail, without feeding overload

Most of the throttles below were [later taken out](simpler-link.md).

## The problem

A call is sealed to one validator, so a relay cannot pass it to another: the wallet must choose, and
choose again. With 29 of 60 dead, a blind choice misses half the time, and the target is 100 ms at
the 99th percentile. Most wallets send a request a minute or less, so whatever they learned last
time is stale. And whatever sends again on silence adds load when the cause is load.

## Options

`wallet_bench hedging` runs the real client on a modelled network in virtual time, where a healthy
commit takes 24 ms and handshakes cost nothing. Figures are the p99 of 2,000 submissions, for a
wallet that sends one a minute, with envelopes for each call in brackets.

| | Again after 1 s (1799ac6) | Fixed 40 ms (f600504) | Adaptive, no Confirm | Adaptive (f391e18) |
| --- | --- | --- | --- | --- |
| One paused | 24 ms | 24 ms | 64 ms | 24 ms |
| 29 silent | 3,024 ms | 24 ms | 2,544 ms | 24 ms (1.47) |
| A site and its relay silent | 4,024 ms | 24 ms | 3,544 ms | 24 ms (1.50) |
| 10 slow by 500 ms | 524 ms | 24 ms | 184 ms | 24 ms (1.10) |
| All slow by 300 ms | (1.0) | (4.0) | (3.0) | (3.0, the extra all Confirms) |
| The same, 20 requests a second | (1.0) | (3.0) | | (1.0) |

What does the work is the Confirm, not the hedge. The proof's second is free time in which to find a
validator that answers, with calls that cost no verifying. Hedging the record alone cannot reach the
target: it takes seven blind copies to beat a half chance 99 times in 100.

A shared list of live validators, published by the relay, was considered and not built. It would be
blind to slow ones, and would let the relay steer a member to a validator of its choice.

## What failed

- **A hedge went to the other slow validator.** A quiet wallet whose Confirm met two slow ones
  trusted both, and its p99 was 124 ms. A hedge now skips any that is known to be as slow as the wait
  so far.
- **Backoff for each call was not enough.** I had reasoned that growing delays bound the load. On 60
  machines with 20,000 a second offered, 17,233 calls became 1,845,121 envelopes and almost nothing
  committed. The relays were drowning in handshakes, which no call could see as `busy`, and every
  call kept its own timer. HTTP/2 removed the handshakes, and dfb13dc added a window for each wallet
  and budgets that answers earn.
- **The first window did little.** In a test with twice the load that a queue can take, halving the
  window from 128 delivered 462 of a possible 2,000 answers, because only about 20 were out. Halving
  what is out gave 1,639. The rest of the waste was copies sent again after 1 s while the first was
  still queued; judging that by the latest latency passed the test's 1,700.
- **Sealing filled the busiest wallet's loop** at 2,200 transactions a second, with two X25519
  operations for each copy. With more than eight records out, it now runs on the workers.
- **The benchmark's count of envelopes misled.** Two runs of different lengths each had about 68,000
  more envelopes than calls. The count included the Confirms that 3,040 wallets repeat while they all
  connect at once, before the start, so it now counts from the start.

## Kept on purpose

Confirms are about 0.6 for each transaction at the peak, and a wallet that has just had an answer
does not need one. But a refusal must have one, so skipping the others would show the relay which
requests were refused. They are only limited to two a second.

The least hedge time rose from 40 to 50 ms when a real cluster's healthy p99 was 44 ms. In the model
that moves "10 slow by 100 ms" from 64 to 74 ms.

## Uneven validators, distance and overload, again

On 60 machines at 20,000 tx/s, validators took 276 ms on average and the p99 was 5.1 s. By our reading
of the code, one answer later than 750 ms halved a wallet's window, and with 60 uneven machines some
answer was always that late. The busiest wallets then queued behind their own windows, and 0.5% of
proofs went stale there. All figures below are from models in virtual time, not from those machines.

### Who knows how slow a validator is

| Option | State |
| --- | --- |
| Each wallet times its own records | The first design. One sample is noisy, and a quiet wallet has none |
| The relay publishes a list | Not built, for the reasons above |
| Each validator tells which peers it hears | Not built. An idle follower hears only the leader, and a liar could steer a wallet to a friend |
| Each reply carries that validator's own recent wait | Built (5e611c8). It averages every wallet's records, and costs 8 bytes |

The reply also says how long this call was held, which separates distance from slowness. A quiet wallet
with 40 of 60 validators and one of two relays 80 ms away now sends 300 records in 300 envelopes. With
all validators slow by 300 ms its envelopes for each call fell from 3.0 to 1.0. With 29 silent, a site
silent or 10 slow, `wallet_bench hedging` still gives a p99 of 24 ms. Without a Confirm it is a little
worse than before (224 ms against 184 with 10 slow), but no wallet sends without one.

Relays are pinged, rather than judged by calls, since a call's time mixes the relay's distance with the
validator's, and only a third of the samples would show that a relay is near.

### What to limit under overload

`wallet_bench overload`: 110 wallets with uneven traffic offer a multiple of what one queue takes, for
30 s. The queue says `busy` past 60 ms. Both designs commit the whole ceiling.

| Offered | A window and a retry budget (fb33dcf): envelopes a commit, longest wait, stale | Limit what is proved (50eac36) |
| --- | --- | --- |
| 0.9 times | 1.00, 53 ms, 0 | 1.00, 53 ms, 0 |
| 1.2 | 2.47, 11.5 s, 0 | 2.08, 7.5 s, 0 |
| 2 | 2.92, 28.6 s, 99 | 2.41, 10.1 s, 0 |
| 3 | 3.26, 28.4 s, 500 | 2.61, 11.9 s, 0 |

Halving gives every wallet about the same share, so the busiest is left with a second's proofs and a
quiet wallet's rate. A floor under the window, of a twelfth of what is held, did not cure that: the
left column has it. The limit that works is on starting proofs, in proportion to the answers that the
wallet gets. The window remains for late answers, as from a queue that never refuses.

A flat pause of 0.7 s after `busy` gave 2.32 envelopes at twice the ceiling. We took the pause that grows
with the trouble instead, so that 80 ms in which all are busy cost no record more than 200 ms.
The model does not charge validators for saying `busy`.

### What failed

- **A cold start looked like overload.** `busy` comes back sooner than a receipt, so with 10 of 60 busy
  the first replies were all refusals, and the p99 was 1.27 s. They now count against what was sent.
- **A stall of the whole cluster made every call overdue.** A hedge now needs a later record to have
  been answered, apart from one call in 250 ms.
- **A held-back refusal outlived its reason.** In 3 of 2,000 simulator seeds a proof failed. In the one
  that we traced, the refusal's reason was no longer true. An attempt that waited across a change of the
  pool's terms is now judged again (862ef0d), and 3,000 seeds pass.
- **Two tests changed with the design.** One allowed 200 envelopes for 500 calls in an outage, of which
  the old window made 128 first copies; it now allows the same 72 repeats. Calls that come once nothing has been answered for 1 s are still held to 128, and a new test keeps the 200 for those. Another gave bare clients
  10 s to get through an overload, and they took 10.3 s once the limit had moved to proving, which bare
  clients ignore. A test of a whole wallet took its place.

### Wrong guesses

- We took the 320,000 Confirms of a run for idle polling. They are the one at the start of each proof.
  Only a feed polls, and a driver's wallets share one.
- We suspected cold connections of the 2.08 s answers in the first minute. Three validators on loopback
  show them too, while no commit took over 58 ms, and nearly all were entered 0.5 to 1.5 s after the
  start. That fits a busy wallet running out of pieces before its first seal.

## A lost site with two relays

On real machines in three sites 80 ms apart, at 2,000 tx/s, one site's nine validators and both its
relays were cut off silently. Commits never paused, yet for 5 s their p99 was 2.6 s and the longest
took 5.6 s. Fifteen seconds later some still took 2.3 s. Our model had missed it: it had one wallet,
only two relays, and for a busy wallet no validators that were nearer than the rest.

`LostSiteTest` has that layout, with 633 busy and quiet wallets, and showed the same tail at once. We
read five causes from the code and changed them together, so we do not know each one's share.

| Cause | Change |
| --- | --- |
| Only the overdue relay was pinged, so the next copy went to its dead neighbour | All are pinged |
| Copies took the relays in turn, even those known to be down | They skip those, for six copies |
| Each call waited for its own timer after its relay was known to be silent | All are sent again then |
| The lost validators had been the quickest, so they stayed the first choice | Those nearer than any working relay count as failed, and an overdue Confirm ends the trust in its validator |
| The second copy already waited 1 s, also when the relay was to blame | The wait grows from the third copy, and starts afresh after a lost relay |

Commit waits in the 20 s after the loss, in virtual time, on a draft of that test with slightly
different traffic. A healthy record takes 184 or 264 ms.

| | p99 | p99.9 | Longest | Envelopes a call |
| --- | --- | --- | --- | --- |
| Before, one seed | 1,632 ms | 4,552 ms | 4,792 ms | 1.22 |
| After, three seeds | 344 to 536 ms | 941 to 1,320 ms | 1,629 to 1,709 ms | 1.21 |
| One silent relay and no distance (8 s), before | 74 ms | 174 ms | 224 ms | 1.02 |
| The same, after | 74 ms | 124 ms | 157 ms | 1.02 |

`wallet_bench overload` gives the same figures as before. In `wallet_bench hedging`, a wallet that
sends no Confirm to a cluster that is slow by 300 ms now sends four envelopes rather than three.

**What remains.** A record that is out at the moment of the loss typically waits 0.4 to 0.8 s more. A
quiet wallet does not know where untried validators are, so about one blind copy in four meets a lost
one and costs another 0.5 s. Two blind copies at once would cut that, at the price of verifying twice;
we did not build it. The feed is not in this model, and was not changed.
[The next round](lost-site.md) began with a trace on real machines.

Reasoned only: a quiet wallet kept its first ping's time, handshake included, and would have been that
much slower to notice silence. A second ping now follows the first at once.
