# Proving a date to a slow clock

## The problem

A follower refuses an entry that is dated over two minutes ahead, since one false date would end every period for good. Of three validators, two with right clocks dated an entry, and one of them died before its seal was certified. The third was slow, and refused that entry until its own clock reached the date. A majority was up, and nothing committed ([PEER-5](bugs/PEER-5-a-false-margin-and-a-slow-clock.md)).

To the slow one, this looks just like a lying leader and a silent peer. So only something that the dead validator left behind can tell the two apart.

## Options

| Option | Why not, or why |
| --- | --- |
| The leader dates nothing later than its slowest follower takes | One wrong clock would hold time back always, and the slow one may have been cut off when the entry was dated |
| The follower takes the entry, but not its date | The dead one may already have served a seal with that date |
| Each acknowledgement is signed | That is a signature for every entry, on the path of each commit |
| An entry carries the signatures | It needs a new format of the ledger, and so an act |
| **Each voter signs its clock once the last seal is a minute old** | A busy ledger pays nothing, since its certified seals prove the date |

Only the last was built. A voter sends its signature to all, and repeats it each minute. A follower that refuses a date gets them from any peer, and takes the time that a majority have signed.

A signature names its signer's newest seal, and counts for nobody who has a later one. Otherwise a liar could collect those of clocks that were wrong in different years. It can still use a clock that was wrong since the last seal, but only if those clocks and its own are a majority.

Each validator saves the signatures in `clocks`. Among four, a power cut can leave just the slow one and two that have restarted.

## A wrong guess

We first dropped the signatures once a later seal closed. But the leader closes that very seal with the dead one's help, and the slow one still needs them to get there.

## Cost

An idle validator makes one signature and about one small synced write a minute, and checks one signature a minute for each peer. A validator of release 0.5 logs these messages as refused.
