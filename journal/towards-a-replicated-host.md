# Three steps towards a replicated host

Two exporters in three use a host, which is one machine. The plan is to run the wallet group around the whole host, with one log for all its members' stores. These steps come first, since each is useful alone.
All figures are from a machine of 32 cores whose load was between 70 and 115, so they are pessimistic and uneven.

## 1. A new request's answer needs no confirmation

A group's leader confirmed that it still led before every answer. Between regions that added a round trip to each draw.

The leader now skips that if the reply is a success that only says how this call's own new request stands, and a batch that it proposed after the call arrived has committed. That commit shows what the confirmation would: a majority followed it at some moment of the call.

| Also skipping it for | Why not |
| --- | --- |
| Every success of `POST /v1/requests`, as the prototype did | A repeat saves nothing. A deposed leader would show it to a clerk whom the new leader has removed |
| Acceptances | Their answer tells a clerk to wire, which depends on the clerks and on later requests |
| Errors | A deposed leader can wrongly believe itself `restored` |
| Calls with many requests | Not built. It is sound if every part qualifies |

`bench/distant-group` gives medians of nine calls at the leader, with a round trip of 170 ms and proofs of 1 s. The two programs ran in turn.

| ms | 0.6 | Now |
| --- | --- | --- |
| A commit | 1,236, 1,229, 1,253 | 1,045, 1,088, 1,121 |
| A 202 | 356, 361, 369 | 184, 188, 188 |
| A read | 177, 178, 182 | 180, 179, 179 |

`OwnEntry.OnlyTheAnswerToANewRequestIsOne` holds which replies qualify. No test fails if the leader's own condition is taken out, since the leader has no harness on virtual time.

## 2. A restart makes no key exchange

A host finds a bank's rows for a member by a key that takes one exchange. With 3,000 members and 200 banks, every start made 600,000 before it read a seal.

Those keys are now saved in `mail.db`, under the member's address and id and a hash of the bank's id and keys. So no row can become wrong, even when a recovery gives an id to another member, and the undo log leaves them out.
A new bank adds one short row for each member. The keys take 24 bytes a pair, or 48 MB for 10,000 members and 200 banks, in `mail.db` and its daily backup. A removed member's are erased.

We meant to wake only members with work. That needs a flag that is durable before each 202, which is another sync for a request. So all that were open still wake, but those whose logs were written last go first. Members' seeds are also read on every thread.

`bench/host --members 3000 --cores 4 --restarts 3` kills a host whose wallets are all open, and of which 100 have a request that they could not send. The stores are young.

| Seconds | Until 100 other members have an answer | Until those requests are reported final |
| --- | --- | --- |
| 0.6 | 12.2, 15.0, 13.3 | 14.9, 15.4, 13.3 |
| With the order of waking and the threads | 10.5, 9.9, 12.6, 13.0, 10.6 | 11.8, 10.6, 13.9, 13.0, 10.6 |
| With the saved keys too | 2.4, 4.2, 3.2 | 4.9, 4.6, 3.9 |

A wallet reports every two seconds, so the last column is up to that much late. The first change is hardly outside the noise, and the saved keys are nearly all of the gain.
Two further runs of three restarts are left out, because by mistake they shared their four cores. They gave 13.5 to 18.5 s for 0.6, and 3.7 to 9.3 s with both changes.
**The target of 3 s for 10,000 aged stores has not been measured,** and these figures do not show that it is met.

## 3. Remote provers

A host could use only its own cores. It now has one link to each worker, on a loop of its own, and counts the workers' cores in the queue that shares cores fairly among members.

A proof that no worker can take goes back to its member's wallet, which makes it on the host's cores as before. One shared pool for both kinds would have been less code, but a mistake in one member's witness would then end the host.
When workers die, all their proofs fall on the host's own cores at once, and may outlast their roots. The limit falls within 50 ms, so that is one burst.

`test_a_hosts_members_share_its_workers_and_outlast_them` runs two workers and kills both while they prove. We did not measure the rate that workers give a host, since the machine had no free cores to give them.

[A host on three machines](a-replicated-host.md) has the rest.
