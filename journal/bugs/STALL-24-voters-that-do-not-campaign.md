# STALL-24: a validator with a bad sector waited for voters that were up, but silent

**Found by** the simulator at 3fb44a4: seeds 800012, 800704 and 803984 on three validators, and 802107 on six.

**How it showed.** During a change of the validators, one of them restarted with a bad sector, and the others needed it for a quorum. It kept the file "until others can replace it", and nobody led.
With the bad sector in its log or an index, that lasted for good.

**Cause.** [NODE-1](NODE-1-a-passing-read-error.md)'s fix counts the peers that ask for votes, on the understanding that every voter does so while there is no leader. Two kinds do not:

- one whose log lacks a known update, which may vote but not lead (the three seeds on three validators);
- one that the newest set counts as a voter, while its log does not yet (802107).

The limit of two minutes had ended the wait for an index, until [DISK-5](DISK-5-long-read-errors-on-an-index.md). It never did for a log.

**Fix.** A voter with every update and no leader already sends a `VotersReport`. A waiting validator that hears one pings the voters of the furthest such log, and their answers carry their standing.
It counts those voters, and not those of the newest set, which also fixes [STALL-26](STALL-26-two-old-voters-went-blank.md). No message is new, and no limit of time is back. A ping does not take its sender off a status's `waiting_for`.

**Not chosen.** Pinging at all times is simpler. But founders on old disks would then count as whole while nobody with the true ledger could be elected, and the joiners would give up the only true logs.
A timeout would bring back DISK-4 and DISK-5.

**Cost.** Up to four pings a second to each voter, from a validator that waits while there is no leader. Peers of release 0.3 send no report, so among those alone the count is as it was.

**Tests.** `UnreadableDuringAChange.AVoterThatMissedAnUpdateCountsThoughItDoesNotCampaign` and `JoinersThatNoLogCountsYetAreNotWaitedFor` failed before. The four seeds pass.
`FoundersOnOldDisks.AreNoReasonForTheJoinersToGiveUpLogsThatTheyCannotRead` guards against the simpler fix.
The first test's story was also run once on real programs. Before, a draw was still pending after 140 s. With the fix it committed 6.7 s after the start.
