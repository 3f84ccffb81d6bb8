# Signed votes

## The problem

The core believed whatever an authenticated peer said. On the in-memory cluster, with 7 and with 60 validators:

- One `Ping` with the largest term stopped the ledger for good, since every validator saved that term.
- An `Append` made its sender the leader, with no election.
- Two more took every validator's standing, by saying that a later copy had started. With two down, nothing then committed.

By reading, a follower could also claim that the leader had handed over to it, and a leader could log any voters that it liked.

## What we built

A *mandate* is a majority's signatures, on the pre-votes for a term or on the votes for its leader. It is attached to the first message that needs it, and is sent again to whoever asks.

| Choice | Not chosen | Why |
| --- | --- | --- |
| Send it once, and on request | With every heartbeat to a silent follower, or with every request for a vote | It has 2 kB among 60. That would be 40 kB/s on a link that is already too slow, or 20 MB/s in a cluster with no leader |
| Save it with the term | Let a voter grant any term within some leap of its own | A liar could gather pre-votes for many terms in one election, and unseat a leader with each. After some leaps, a blank disk could never reach the term |
| A plain majority | The whole quorum rule, with standings | A candidate's word about its log cannot be checked, so a liar gains nothing by the difference |
| Only sets from the follower's committed one on | Any set that ever voted | Two keys of three founders would then claim a term among 60 |

Terms from earlier releases have no proof, and differ between disks. So a node whose log no leader of this release has written does give pre-votes for other terms, up to 2³² ahead.
A node that cannot prove its own later term also grants an earlier one, and the candidate then climbs to it one election at a time.

## Rejoins

We first meant only to make the leader's "superseded" name a logged rejoin. That is not enough, since the leader writes the log. A signature on the rejoin is not enough either: the leader can log the node's previous rejoin again.
So a node signs which start it replaces, and followers check that this is the newest. Two more rules follow from that.

- A nonce replaces only one other. Otherwise an old copy could be logged twice, and trust itself on the first entry while it lacks what the start in between had promised. A node that is asked to replace another start draws a new nonce.
- That nonce must be secret beforehand. It used to be the last plus one, so a leader could have had a start agree to replace its own successor. It now comes from a signature that is never sent, which needs no random source in the core.

## Starts in the replicated state

With starts in seals and in a group's store, a node's own log always says whether it is trusted or superseded. That deleted `NewestStarts`, the state of lacking starts with its exceptions in elections, and both of the leader's words about a rejoin.
A voter that calls itself trusted now counts as such only if the candidate's log has that start. Before, an unknown start was believed.

Rejoins in logs of earlier releases do nothing. Some validators may have sealed them without a trace, so replay must not write them now. No start of those releases can connect, so nothing is lost.

Wallets of 0.4 pass over the new field. On real processes, three of them went on through an upgrade of five validators and two relays, a restart, and an act that added a sixth, and logged no error.

## Cost

Among 60, no node makes or checks a signature while a leader lasts, and none makes or checks over 80 in a failover. `Mandates.SignaturesCostNothingBetweenElectionsAndLittleInOne` holds both.
Four rounds of 31 checks lie on a failover's path, which is about 12 ms at 100 µs each. No round trip is added, except one at a cold start, where the leader waits for the signed rejoins.
The tests of failover time on virtual time pass with their limits unchanged.

With 60 idle validators as processes on 32 cores that other work kept full, we killed the leader and timed the moment at which 31 had logged the next. Each release had three runs of five kills, in turns.

| Release | Quickest | Median | Slowest |
| --- | --- | --- | --- |
| 0.4 | 38 ms | 43 ms | 63 ms |
| With signed votes | 47 ms | 58 ms | 72 ms |

## What failed

One storm of 4,000, with second copies and changes of voters, took 5.5 s to recover where 5 are allowed. An old copy now learns that it is superseded only from the entry, which was behind slow fetches. It then halted for three seconds while its vote was needed.
A halt now ends when peers have had no leader for a second.

## A leader that dates ahead or censors

A follower that simply refused dates ahead of its own clock would turn every slow clock into a dead validator, and could stall a bare majority. So its limit runs on from the latest time that it has had reason to believe:
its own clock at any moment since it started, the dates on its disk at the start, or what a majority of the voters report when it asks. It asks only when it would refuse. Accepted entries must not move the limit, or a leader could go ahead in small steps.

We first allowed one second. In one seed of 500, whose clocks were half a minute apart, a member of the majority that had dated an entry restarted. No majority was left to vouch for the entry, and nothing committed for ten seconds.
A follower cannot tell that from a lie, so it now allows two minutes. A lying leader can thus end a period that much early, once.

A follower that holds an unordered body reminds the leader before it leaves, so an origin cannot unseat a leader by sending it nothing. A reminder names four bodies at most, since the leader fetches from everyone who reminds it.
A follower that leaves also stops taking entries. If it did not, a busy leader would keep every candidate's log behind its voters'.

## What one liar can still do

It can claim a long log, and so win or spoil an election once the leader has failed. As leader it can commit nothing, give followers different entries, or log another bound on old disks until the next leader corrects it.
Among an odd number it can vote twice. It can also acknowledge what it has not saved. Certificates, and not votes, keep all this out of the seals.
