# ORDER-4: a paid order went to the hub again

**Found by** the testers of the payment hub and of the page, on release 0.7.

**How it showed.** The hub repeated a reference, and got an order that had been wired by hand, or a file that a restore had brought back. A consent to send outlived the bank's `ACSC`. An order came back after a recovery, though its debit was waiting. A reference from after the backup gave another file. And the page saved the morning's file as if it were new.

**Cause.** A file was checked only when it was made, and news that changed no stage changed no revision.

**Fix.**

- Each giving counts as the first, and needs all of the file's orders to be current. Any ruling withholds the file, as does news that puts an order in doubt.
- Every word of the bank's raises the revision, which a consent covers, and shows in the order's message.
- The ids that a bank names, and that have no order, are kept. An order that comes later with one of them is `unknown`.
- A file's first mark has a keyed hash of its reference as its nonce. A restored store notes the marks that it has lost, and answers `undone` for those references. Release 0.7 reads such a mark as any other.
- The page sends `must_be_new`, so a name that has been used is refused.

**What we weighed.** A restored wallet could refuse all files until its `unknown` orders are settled. That stops sound wires, and the reference would still give another file afterwards.
One mark could carry both the hash and the chance by which two clones tell their marks apart. But the nonce has 24 bits, so the clones would then both give their file once in 4,096 times. An ordinary mark therefore follows the named one.

**Cost.** A file leaves after two transactions in turn, and not one.

**What stays.** A reference whose file was empty has no mark. After a restore it can give a file, which the hub must wire like any other. The same holds if a recovery has lost the mark too.

**Tests.** `hub/giving_test.cpp`, `hub/order_words_test.cpp` and `tests/browser/hub_page_test.py`, which fail on 0.7.

**What is still open** shows in `OpenBugOfOrders.AReferenceWhoseFileWasEmptyGivesNoNewFileAfterARestore`, which is expected to fail.
