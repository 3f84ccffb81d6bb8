# Prints of pages

**The problem** is [COPY-14](bugs/COPY-14-a-dropped-page-passed-unnoticed.md). SQLCipher authenticates each page by itself, so an earlier state of a page is as sound as the latest.
A disk that lies about its cache, or a copy that is overwritten in part, can leave such a page. Of 19 pages that we put back under release 0.6, two let the wallet say `ready` without ten committed draws, and four made it abort.
Each earlier fix looked for one way in which a page can go wrong. We wanted one check of every page that is read, whatever went wrong.

## The options

A page's *print* is six bytes of its authentication code, which is new each time that the page is written.

| Option | Result |
| --- | --- |
| A tree of versions inside the store, with its root in each commit | Not built. It changes the format, and adds pages to every commit |
| The prints in a file beside the store, synced at each checkpoint | Not built. It costs a sync and a read-back. Backups and a group's copies would travel without it. Nothing would tell a store that was put in place on purpose from one whose first page went back |
| Only the sum of the prints, in the first page | Not enough. Each opening would read the whole store, and a page that goes back while the store is open would pass |
| The sum in the first page, the prints in memory, and a file beside the store that only saves time | Chosen |

## The design

SQLCipher ends each page with twelve random bytes that it neither authenticates nor reads. The guard already held a checkpoint's first page back until the others were durable. It now puts the sum of all prints in those bytes.
So the format is unchanged, an earlier release's store is taken as it is, and its first checkpoint gives it a sum.

An opening gets the prints from `wallet.db-prints` if they have that sum, and otherwise from the store itself. If those do not have the sum either, the store is damaged. Every later read compares one print.
Since the file beside the store is believed only by its sum, it needs no sync and no check, and may be lost. A store of up to 64 pages has none, and nor has a backup.

**A crash in a checkpoint** leaves old and new pages under the old sum, and the prints that the new ones replaced are gone. Our first plan was to skip the check then. But a power cut is just when a disk loses its cache.
So every other page uses its twelve bytes for the sum and its own print as they were before the checkpoint. A page that names the current sum is of an unfinished checkpoint, and counts with the print that it replaced. The log has its content.

**The log has the same fault.** Its file is used again, so a frame can go back to one from before the last checkpoint, which would then be copied into the store and given a print. The guard therefore keeps the print of each frame in memory.

## What it does not replace

We hoped to delete the two read-backs. But they *prevent* a loss: they fail the sync while the log still has the only good copy. A print can only *notice* one, once the log has gone.
Without them, a thin volume that fills would cost a restore in place of a restart. A backup's checksum stays too. It shows that the wallet finished the file as a backup, and the backups of 0.4 to 0.6 have no sum.

## What still passes

- A whole store that goes back, with its first page. That is an image, which [the wallet's marks](which-copy-replaces-which.md) notice.
- A mix whose first page is from before release 0.7.
- A page that goes back in the same power cut that garbles a page of the checkpoint under way. The garbled page has lost its label, so the sum cannot be checked, and refusing the store would turn an ordinary crash into a restore.

A small store with a page of zeros now fails at its opening, where it used to fail at the first read of that page.

## Cost

A request makes no further sync, read or write. We ran `wallet_bench stores` for 0.6 and for this change in turn, on four cores of a machine whose load was 35. Its synced batch is what a request writes.

| µs of CPU | 0.6 | With prints |
| --- | --- | --- |
| A synced batch | 315, 346, 293 | 330, 353, 390 |
| Closing a store | 1,234, 1,168, 1,085 | 1,387, 1,146, 1,451 |

The medians differ by 38 µs for a batch, which is within the spread of either. A profile puts about 0.2% of the time in the new functions, so we take most of that for noise, but have not measured it on a quiet machine.
On a store of a million entries and 199 MB, three queries took 0.54, 4.68 and 1.32 ms before, and 0.56, 4.75 and 1.26 ms after, in one run each. Its prints take 388 kB, on the disk and in memory.
A large store is read once in full at its first opening under 0.7, and again after a power cut that loses `wallet.db-prints`.

## Tests

`Rows/OldPages.*` put pages back in a closed store, an open one, a copy, a half-finished checkpoint and a log, for a small store and a large one. `DatabaseFaults.APageThatGoesBackToAnEarlierStateIsNoticed` was expected to fail, and passes.
