# What one disk cannot know

Three known issues of release 0.6 have no fix, and a second reader has checked each proof. Each proof gives two runs that a program cannot tell apart, and that need different behaviour. It then names the promise that any change would have to give up.

## A removal or a request that never left its disk (COPY-1, COPY-3)

Take a wallet whose machine can reach nothing else at time `t`: no relay, no other member of its group that keeps its disk, and no backup folder. An image of its whole disk is taken at `t`.
We assume that the machine keeps nothing outside its disk. A counter in a TPM, or a hypervisor's generation id, would tell the two runs apart on the same machine. It would not on a replacement, which looks like a disk that was moved.

- **Run A.** An administrator removes a clerk (COPY-1), or a clerk enters a request (COPY-3). The answer is 202. The machine is then lost, and the image is started in its place.
- **Run B.** Nobody calls. The power fails at `t`, and the machine starts again at the same moment as the image does in A.

At that start, both runs have the same bytes on the disk, the same clock and empty memory. Every other machine is in the same state too, since nothing left the wallet after `t` but the 202, which only its caller has.
Let the clerk call first. The wallet has then had the same inputs in both runs, so it does the same, or has the same chances of each thing.

Run A needs it to refuse that clerk, or to say that it may have lost a request. Run B needs it to carry on, since a wallet must outlast a power cut with nobody's help.
Nor can it know that B's power cut came in an outage, since `t` may be the outage's first instant. So to be right in A, it must count as restored after every crash. The same holds for a clean stop, with the image taken then.

The only other way out is never to reach A, by withholding the 202 until something else has a trace of the change.

- For a removal, that is worse in every run. If the wallet refuses it, the clerk stays in for certain. If it applies it and answers with an error, the disks are as in A. The answer is already true: `recorded` is false, and the command exits 3.
- For a request, the wallet could take nothing in an outage, which it promises to do. The caller loses nothing that it was told is final, since a 202 is not final and the same reference can be sent again.

The image may also be older than `t`, if the wallet has left no trace elsewhere in between, as when it was idle. A mark on a timer would notice such an image, but only moves the boundary to the last mark.
We did not add one. A mark is a proof and a row: one an hour for each of 30,000 wallets is eight transactions a second for ever, and would wake every hosted wallet. Every change that does reach the ledger already leaves a trace.

A group is the same once every disk that had the change is put back: its third member was down in both runs.

**What we tried to get round it.**

| Idea | Why it is no fix |
| --- | --- |
| Record the store's inode and birth time | An image of the volume has both. It would catch only a copied folder, and would end every token when a folder is moved to a larger disk |
| A witness in memory, as [a host has](bugs/HOST-12-an-old-image-rewrites-the-members-in-the-backups.md#release-07-a-host-knows-its-removals-before-it-serves) | A boot clears it in both runs. A host can then ask its backup folder, but here nothing else knows |
| A witness in the backup folder | It helps only while that is in reach, and so only makes A rarer |
| Keep the evidence in the administrator's browser | The clerk calls first |

Whoever puts an image back does know, and `reset-admin --restored` takes that word. The tests of both rows now hold that this step keeps the clerk out and shows the loss.

## A follower behind a long queue (READ-1)

Take a follower whose link delivers everything `d` seconds late.

- **Run A.** At time `t` a split puts it in a minority.
- **Run B.** There is no split.

Until `t + d` it reads the same bytes at the same times in both runs, so it gives the same answers. If it says `unavailable` at some moment of A before `t + d`, it says so in B, where the cluster is sound. Since `t` is arbitrary, it then says so for as long as the queue lasts.
So a follower can notice a split within less than `d` only if it never serves while its link is `d` late. [We built that](bugs/READ-1-a-minority-that-hears-late.md), and it took a sound follower out of service.

The answer that it gives instead, `unknown`, is true: the call was passed on, and has no outcome yet. No bound can remove that answer either, since a call that is passed on just before any split may or may not commit.

## Two issues that have no such proof

These stay among the known issues, since a fix could exist.

- **COPY-4.** A backup that release 0.4 made cannot know whether another store is a second copy or an earlier restore of itself, as [the rule's last pair of histories](which-copy-replaces-which.md#what-no-rule-can-do) shows. But a later backup could, if each store of 0.4 drew an id of its own and went on answering to the shared one. A restore would then have to widen its declaration whenever it meets one under the shared id. We did not build that: it adds a rule for stores that one command already mends, and its mistakes would let clerks in, where today's only end tokens.
- **TOOL-3.** No wallet can hide a pledge from a replaced key under `pledge/1`, whose relation makes it publish a marker that this key can compute. But the banks could move a ledger to `pledge/2`. [That attempt](bugs/GUARD-6-what-a-replaced-key-shows.md#the-attempt-a-book-of-pledges) lacks two kinds of act, and could pledge an invoice twice without them.
