# Changing the voters

## The problem

The validators were fixed at the genesis. A bank that joined could not add one, and two that had left made
every cold start need the risky override. The consensus core had no notion of membership at all: a voter was
a number below `n`.

## One voter at a time, or two entries

Raft's usual answer adds or removes one voter in one entry, since any two majorities of neighbouring sets
overlap. Our quorums also allow for disks that come back old, and the overlap may be exactly that disk.
Going from four to three, A removes D and commits with B. A restarts on an old disk, and C wins with A and D.

We built the two-entry change, and then planted the one-entry change in it, to see whether the tests would
notice. The staged history fails at once. Random storms are far weaker: of 1,500 seeds at four voters, with
2,904 changes, one reversed a commit. So a storm alone would be thin evidence for the right rule too, and the
rule also needs an exhaustive search.

With two entries, 1,500 seeds each at three, four and five voters (12,410 changes) broke nothing. Those storms
remove the leader, change up to two voters each way at once, leave removed voters running, and spoil disks
as far as the stated limit allows.

## Smaller choices

- **The highest commit under two sets.** A recovering voter's acknowledgement counts only from its rejoin
  on, so support has a lower end, and the lower of the two sets' highest values may fail in the other. The
  plain minimum looked safe by argument. We have the sets lower the value in turn until both pass, which
  needs no argument.
- **A leaver campaigns** until it knows that its removal has committed. It may be the only holder of that
  entry, and then nobody else can get its vote.
- **Unknown senders.** The first version took messages from any id, as Raft allows. A test of malformed
  messages showed that a stranger could then raise the term. The core now hears only those that its log
  names, and the learners that its host names.
- **The membership at the log's base is in the log,** not only in the seals. A validator that has lost its
  seals still votes, and must know among whom.
