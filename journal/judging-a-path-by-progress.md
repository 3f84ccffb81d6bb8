# Judging a path by its progress (NET-1, NET-2)

## The problem

Release 0.6 judged a relay, and a group's leader, by whether small messages came back. Two faults pass that test for ever.

- **NET-1.** A site loses its links to the others, and wallets still reach every relay. The site's two relays reply at once that they reach no validator. Nine to twelve of twelve wallets then had no answer for the whole split, while six validators and four relays served.
- **NET-2.** The link to a group's leader loses large packets. Its pings pass and its feed does not, so a bank's clerks waited for the whole fault, and `may_fail` stayed 1.

## Wallets and relays

Any reply excused a relay, and an excused copy went to the *best* relay, and not to the excused one. So copies went A, A, B, A, A, B, and B never counted as tried. The same replies suppressed the pings that would have shown both to be cut off.

| Option | Result |
| --- | --- |
| Count `unreachable` as a failure of the relay | Not built. With 29 of 60 validators down, half of all first copies get that reply from a sound relay. A validator could also use it to drive a call to its own operator's relay |
| Trust the pings alone | Not built. It would leave every relay that passes its pings and leads nowhere |
| **A reply excuses a relay for a call's first second. After that only a final answer does** | Chosen. The first second is unchanged, and so are the privacy rules of the first four |

An excused copy now stays with its relay, so every relay that a call leaves counts as tried. Each relay that a call tried in vain is charged a loss, and one that keeps losing is shunned for twice as long each time, up to two minutes.

| Case | 0.6 | Now |
| --- | --- | --- |
| Real processes, nine validators, six relays, twelve wallets, one run | No answer in 45 s | 0.3 to 0.4 s |
| Virtual time, 6 to 18 relays, the cut-off ones fail their pings, 24 seeds | No answer in 60 s | Under 4 s at first, and then under 1.5 s |
| The same, but they pass their pings | No answer in 60 s | Under 10 s, and at most 12 calls in 100 take over 1.5 s |

The 59 older tests of the link pass unchanged. Among them are the bounds on copies and on the relays that a wallet joins in an election.

## A group's leader

Each stream of the feed now reports its *backlog*: the seals that it knows of and has asked for, and since when. The client reports how long its transactions have had no reply of any kind.

| Option | Why not, or why |
| --- | --- |
| Resign whenever progress stops | A leader that starts in an outage takes no requests, so an outage of the ledger would also close the wallet. A long restore would change its leader for ever |
| Measure from the last seal that the wallet applied | That also stands still while a recovery awaits its confirmation, or the disk is slow. A new leader cures neither |
| Pad the pings | It finds a wrong MTU, and not a link that is merely too narrow for the feed |
| **Have the other members fetch the very seals that the leader lacks** | Chosen. The leader resigns if one succeeds, and it still lacks them after twice that member's time and 1.7 s more |

The first draft gave the other member a fixed 1.4 s. At peak a bank's backlog is several megabytes, which a cold connection to another continent does not carry in that time, so the leader would have stayed just when it mattered. The comparison is now relative.

A member that has resigned so is unfit. It hands the lead on if it is elected again, and counts against `may_fail`, until it can fetch those seals in the time that it was given.
No follower can try a transaction, so after a silence on transactions a ping must do, and the old leader stays unfit for a minute. The lead therefore goes round at most once a minute when nobody is heard.

| Real processes, one run each | 0.6 | Now |
| --- | --- | --- |
| The leader's link loses packets over 2 kB: the longest wait | The whole fault | 1.7 s |
| It is narrowed to 400 kbit/s | 29 s in one of two runs | 2.1 s |

**What it does not see.** A follower with a bad link counts as fit until it has led, since only the leader reads the feed.

## Tests

`CutOffSite.*` failed with the old rule. `group_slip_a_leader_that_cannot_read_the_feed_makes_way` failed on 43f3483d. `GroupsReach.*` holds the cases in which a leader must stay.
