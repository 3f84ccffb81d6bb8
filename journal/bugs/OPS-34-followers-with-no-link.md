# OPS-34: `may_fail` was 1 although two followers had no link

**Found by** the trial of the operator's tools.

**How it showed.** One of three validators had a mistyped line in `peers`, or two members of a group ran on each other's machines. Every status and metric said that one may fail. When the leader died, nothing committed.
`group replace` also took such a member for dead while it ran.

**Cause.** The margin counted only the leader's own links, and followers repeated it. `replace` took another member's answer at that address for silence.

**Fix.** `order::LinkWatch` sits beside the core and only reads it, so it cannot change who leads or what commits. Each follower tells the leader which voters it has no connection to, and the leader tells all what that leaves.
Any survivor may have the longest log and must then reach a majority, so the margin falls by the most links that one voter lacks, unless it is better to count that voter as failed. The search for those is greedy, so it may say too few, and never too many.
A link to a voter that does not count anyway costs nothing, so a restart costs one, until its links are back. `/v1/status` and `/groupz` have `no_link_to`, and `pledger status` names the links. `replace` and `go-alone` look for a member at the address of the one that answered in its place.

| Not chosen | Why |
| --- | --- |
| Work it out in `pledger status` alone | The metric, its alert and `/groupz` would stay wrong |
| Count a link as missing only after some seconds | The wait for `--may-fail 1` between two restarts would pass in just those seconds |
| A field in `Ack` | Release 0.3 could not read it |

**Test.** Both of `missing_links_test.py` failed before. `link_watch_test.cpp` has the counts among 3 to 60, and a restart.

**Cost.** Nothing is sent while all are linked. Otherwise each follower sends and gets one small message a second. Validators of 0.3 neither report nor are told, so until the upgrade ends a link between two of them is missed, and under such a leader the count falls by one at most, at the link's ends.

**Restarts of real validators.** With one of 60 restarted, three times, the leader never said less than 28. Five went from 0.3 to this release one at a time, and the margin was back within a second of each start. A new leader may say 0 for a moment, as it did before this fix.
