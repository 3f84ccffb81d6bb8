# Alerts that fire for what clerks see

Release 0.2 had a table of rules in its manual, which no test ran. In use, a wait of 53 s, a dead
wallet and a dead cluster each fired none of the rules that were meant for them.

## Why they were silent

- A dead process has no series, and a comparison with no series is empty, not true. The rules now start from
  Prometheus's own `up`, which is why they depend on the jobs' names, and why one alert fires if no job has them.
- The only wait that a wallet showed was that of its oldest call to the validators. A request that waits for a prover
  makes no call. The new gauge counts from a request's entry or approval. It leaves out files, since a bank's 2,000
  grants take minutes on a healthy wallet. It starts again at a restart, since the time of an approval is not stored.

## Rules that were replaced

| Before | Why not | Now |
| --- | --- | --- |
| `may_fail < 5` | Always true among ten validators or fewer | A quarter of the whole cluster's margin |
| Any busy answer | One costs a wallet only a call to another validator | A fifth of the answers, for 2 minutes |
| `restored == 1` | A restore ends the monitor's token, so it is never scraped | `up == 0`, whose remedy names this cause |
| `fault == 1` | A wallet at fault is not ready either | One alert |
| Fewer proof slots than cores | It harms nobody until clerks wait | Named in the remedy for that wait |

A certificate's expiry is that of the one which the process loaded, since a renewed file does nothing until a
restart. In a group, each member adds its own to the leader's metrics.

## How they are checked

`promtool` runs the rules on made-up series, and a short test checks that real processes give every metric that a rule
names. Neither shows that a cause moves its metric. So `scripts/alerts` gives 14 causes a cluster and a Prometheus
each, with the shipped intervals, and requires exactly the expected alerts in 390 s. All 15 alerts fired. The
forecast of a disk's growth needs a day, so only `promtool` has seen it.

Its healthy cluster has five validators, real proving times, 300 clerks on two wallets of three provers, a file of
10,000 rows and a request that awaits approval. At 185 requests a second on a shared 32-core machine, the longest wait
that a scrape saw was 2.8 s, against the alert's 15 s, and nothing fired. The rules have not been run at 2,000 a second.

The 14 causes were run again at 5d2eab6, after the changes to the relay, the planner and the validator's jobs, and each fired exactly
its alerts. The healthy cluster was not run again.
