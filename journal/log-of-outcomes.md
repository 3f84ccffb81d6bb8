# The log of outcomes

## The problem

A lane is one clerk's requests, or one file. Release 0.6 kept its order by [sending one transaction for each commit](lanes-in-turn.md), and gave that up for lanes with more than 8, 64 or 4,096 open requests.
So a busy lane could lose its order ([ANSWER-7](bugs/ANSWER-7-a-held-payment-takes-a-later-rows-cash.md)), and a lane at a distance fell ever further behind.

The cause was that the judge took outcomes back. Whatever was not on its way was judged again, even once a later request had committed.
The model did not see it, since it let a request pass another whenever that was harmless at the moment of passing. It now also demands that the passed request gets the outcome that it had then.
With that rule and the new histories of `judge_sim --overtakes`, the judge of 0.6 fails 31 of the seeds 1 to 200.

## The options

| Option | Verdict |
| --- | --- |
| Send every lane strictly in turn | Right, but a file that alternates between two banks takes a proof and a commit for each row. Not built |
| A fence around the party, so that only one process writes | A stop at a second copy would take five seconds, and a thief who keeps writing would beat a lock. Not built |
| Let a passed request keep its outcome whatever happens | It waits for ever in a suspension, and draws on room that the wallet knows to be cut. Not built |
| **Bind a passed request, and withdraw it if it cannot keep its outcome** | Chosen. No transaction waits for a commit that it does not rest on, and no wait is endless |

[The manual](../docs/developers/note-choice.md#the-log-of-outcomes) states the rule, and `judge/judge_binding.cpp` has it.

## Where it departs from the design

The design was one log for the party, with every outcome saved, and with lanes still in turn in format 3 and beside another copy.

- **Only success is bound, and only within a lane.** A refusal can be passed only by requests that leave its lack alone, so no later answer rests on it. One bit for each request is therefore enough.
- **The bit is saved when the later request is taken up, and not when it is sent.** Its sync runs beside the proof, so sending needs no second one. If the earlier request is judged again meanwhile, the saved bit errs toward a withdrawal, which is always true.
- **After a restart only those requests count as passed.** The design bound every saved outcome, so a lone draw that met a freeze in a power cut would have been withdrawn, and not refused.
- **An image needs no number of its store's last save.** A request's turn is saved before it is sent. So a store that reads its own commit of a request with no turn knows that it is an image, and binds all that came before in that lane. One that reads requests which it has forgotten binds its clerks' open requests. This works in format 3 too, so lanes go in turn in no format.
- **Another copy puts no lane in turn.** The only harm that it adds is that a bound request could commit on what a later one has added. That is tested just before the later one's transaction is applied.

No design protects an image from what its original still has on the way. It may refuse a request, and a later one may then commit, within the window of roots. That is [COPY-3](README.md#bugs)'s limit of one disk.

## What failed

| First version | What showed it | Now |
| --- | --- | --- |
| Withdraw every bound request that may have been fed, at another store's first commit | Five tests of copies and images lost requests that their books covered | Only one that lacks its balance just before the gift |
| An image binds all of its clerks' open requests | Two copies in tests have one store id, so new requests were bound, and true refusals became withdrawals | Only those from before its start |
| Let any request pass an earlier one that lacks notes | A file of draws and repayments lost a row to a short freeze, for no gain | Passing needs another counterparty, since only that saves a proof |
| Nothing passes a repeated row, which has no outcome in this lane | 900 new rows waited for an approval in another file | They pass if that row waits for a person, and else wait for it |
| Bind every request that an old store had given a turn | The upgrade from 0.4 gives turns with no verdict, and its refusals became withdrawals | Only in stores of 0.5 and 0.6 |

## The new ending

`overtaken` has the status `rejected`, like any withdrawal, and a reason of its own. A status of `refused` would have said that the rules turned it down, and would differ between copies in format 3.
Format 4 records the reason on the ledger. In format 3 only the store that withdrew it knows, and another copy or a restore shows `withdrawn`. A file's retry takes such rows with the refused ones.

## What it costs

- A race that 0.6 ended with a true refusal, since a small lane went in turn, can now end as `overtaken`. Four scenes changed in that way.
- Two payments to one bank that are on their way at a cut can commit in either order, so the earlier may be the one that is returned. Both have committed, so neither can be withdrawn.
- A row that adds to a balance now always waits for a row above it that takes from it and awaits approval ([ANSWER-51](bugs/ANSWER-51-a-parked-payback-lives-off-a-later-row.md)).
- Each bound request takes one more row in the store until it is sealed.
