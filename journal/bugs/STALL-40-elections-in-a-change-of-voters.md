# STALL-40: two ways to elect nobody during a change of the voters

**Fixed.** Nothing was lost in either. `order_sim 3 1 8000 4` found each about once.

**A leaver split every vote.** A voter that is leaving campaigns until it knows that its removal has committed. The others do not ask it for votes, so it never heard of a rival and never gave way. At a distance both passed each pre-vote, and they split the vote in step for ever.
A voter that already backs a better candidate now refuses a leaver's pre-vote. Refusing every worse candidate would have changed all elections, for a fault that only leavers have. `Storm.ALeaverDoesNotSplitEveryVote` fails without it.

**A joiner had the longest log.** The last leader's disk came back old, and only a joiner had that leader's entries. The best of the voters had an uncommitted change from an earlier term, by which it needed the joiner's vote. The joiner refused, and did not campaign, since by its own log it was no voter. Release 0.6 has this too.
A node now campaigns for a while after it has refused a shorter log, even if it is no voter. If it wins, it hands over as a leaver does. `Storm.AJoinerWithTheLongestLogDoesNotBlockEveryElection` fails without it.
