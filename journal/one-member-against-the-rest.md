# Keeping one member from harming the others

**Decision:** the relay, which alone knows the sender, limits each member to what a large honest
wallet does. Validators answer cheaply whatever cannot commit, and mark for the relay only the calls
that no honest wallet sends.

## The problem

A review found that 15 acts a second, each with 5,000 wrong signatures, took the others' p99 to 47 s,
and that 128 unread feed replies made a relay mark every validator down. A relay allowed each member
5,000 calls a second, and could name nobody. The hard part is that the relay must not learn answers,
and validators must not learn senders.

## What each cheap call costs now

| Call | Before | Now |
| --- | --- | --- |
| An act out of turn, or under-signed | Every validator checked every signature, and stored it | One validator reads its turn, and checks at most one signature for each governor |
| A signed act with junk signatures added | The same | The junk is dropped before it is spread |
| A committed transaction, copied from the feed | Two proof checks, and a place in every log | One lookup |
| A stale or spent transaction with a good proof | The same, each time | The same once for each validator, which remembers the refusal |
| A bad proof or envelope | Up to two proof checks | The same, a few times. Then the relay shuts the member out of that validator |
| Confirms | 5,000 a second | Within the limit on calls |
| Long or unread ranges of the feed | Unlimited | Limited in number, at once and in bytes. They no longer queue ahead of the newest seal |
| A body that never ends | Closed, after a minute, the connection that all members share | Ends alone |
| Handshakes | Unlimited | Limited for each address, counting only those that prove no member in good standing |

## Options that we did not take

These were reasoned, not measured.

- **Marking every wasted call**, repeats and stale ones too. Honest wallets send those after a lost
  reply, so the relay would learn their answers.
- **Counting a member's faults over all validators.** One validator that lied, or had the wrong key,
  would then shut every member out of the whole ledger.
- **Answering `spent` and `stale root` from one validator's state.** A fault in its nullifier store
  would then give a wrong answer that no peer had checked. Only a commit that a peer has vouched for
  is answered that way.
- **Making `prepare` refuse junk signatures.** A released ledger may hold such an act, and must still
  pass its audit. So it is a rule of admission.
- **A plain limit on handshakes for each address.** A load balancer, or a benchmark, puts thousands of
  members behind one.
- **HAProxy's own resolver**, for names that are not found at the start. It reads neither `/etc/hosts`
  nor search domains. A child process uses the system's, and tells HAProxy through its socket. Our
  first try failed because HAProxy 2.6 cannot give an address to a server that began with none.

## Measured

`bench/flood/run MANNER 2000 15`: five validators, two relays, 3,040 wallets and the flooder on one
quiet machine of 32 cores, with the delay prover. The feed's limit was then 64 MiB/s. Three runs each.

| Manner | Entry to answer, p99 | Submission to commit, p99 |
| --- | --- | --- |
| none (beside paced) | 1.144, 1.145, 1.144 s | 28, 26, 27 ms |
| paced | 1.147, 1.145, 1.159 s | 36, 34, 43 ms |
| none (beside the next two) | 1.143, 1.144, 1.157 s | 25, 29, 44 ms |
| sly | 1.147, 1.145, 1.202 s | 38, 31, 109 ms |
| flat-out | 1.147, 1.144, 1.155 s | 39, 30, 45 ms |

The machine's host was busy during the third round of the last three rows. The clerk's wait rose by
3.9% at worst. The commit alone is more sensitive, by about 10 ms, partly because the flooder shares
the machine. Every run named the flooder and nobody else.

We then raised the feed's limit to 192 MiB/s, since 64 held a restore to a quarter of a 2 Gbit/s
link. On a relay with a slower link it should be lowered, or one member can fill that link. With that
default, just after b9a958e on a quiet machine, `none` gave 1.144, 1.145 and 1.146 s, and `sly` 1.149, 1.150 and 1.151 s.
The commit's p99 rose from 26, 31 and 27 ms to 34, 34 and 36. On a machine that was overloaded by other work, the two
had given 1.26 and 1.18 s, then no result within 70 s, then 1.40 and 2.38 s.

## What remains

The limits are for each relay, and members that act together add up. A validator's own HTTPS port has
no limit on calls, so it belongs behind a firewall. A signed act that is in turn but fails is still
ordered each time that it is sent, within the limit on large calls.
