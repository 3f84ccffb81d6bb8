# TURN-1: an invoice is financed twice under a reference that is nearly the same

**Found by** the testers of requests and of limits.

**How it showed.** In three ways.

1. `417` was drawn again after `INV-000417` once a wallet had had 4,096 patterns of references, and `70417` after `4711-70417` among 2,000 customers.
2. `INV 42` was paid after `INV-0042` if its due date differed, though a file's row was stopped.
3. A copy of the wallet that had lost its link drew `INV 42` after the other copy had committed `INV-0042`.

**Causes.** The search by patterns answered "none" when its budget ended. A typed request was compared with all its details, and a row without them. And the question was asked once, at entry, of the books as they were.

**Fix.**

- [An ordered index](../an-index-of-likeness.md) replaces the patterns. A search with more than 256 hits for one form answers `lookalike`. The index of a file's waiting rows had a silent bound of 1,024 too, and now has the same rule.
- `Catalogue::may_be_one` compares the operation, the counterparty, and the amount or whole sum. A row that states interest is now compared by its whole sum too. A bank's answers have no lookalikes at any door, since their references are ids.
- On reading a commit that it did not know of, a wallet withdraws the pending requests that are like it. A typed `different` is saved and holds. A row that still waits in its file is turned away in its turn.
- That leaves a transaction which is sent before the commit is read. Two copies often spend the same note, so that the second fails, but nothing promises it. A wallet that knows of another copy therefore holds each transaction with requests until it has read the position that its proof's usual question confirms. Its calls are the same as before.

**Cost.** The index's is in its own entry. A wallet that has another copy, or was restored beside one, sends a request no sooner than a confirmation and the seal that it names. That wait runs beside the proof, and was not timed. A lone wallet does not wait.

**What stays.** Two lookalikes at two copies can both commit if neither had committed when the other's proof began. They have different request keys, so only a new key on the ledger could stop that. `OpenBugOfCopies.OfTwoLookalikesThatAreEnteredAtOnceOnlyOneCommits` shows it, and is expected to fail. The two must spend different notes, which there comes about because one copy is busy with another draw. In 48 races between idle copies, only one of the two ever committed. Requests that move no money, and the steps of a recovery's replay, are not withdrawn.

**Tests.** `LikenessAtDoors.*` and `LikenessAtCopies.*` in `service/api/lookalike_doors_test.cpp`, and `LikeIndexTest.*`, which compares with brute force over 100,000 references in a store of release 0.7's form.

**A test that changed.** `CrashAfterAnotherCopys` slowed every call to the validators, to have a second copy's transaction on its way. That copy now sends nothing without a confirmation, so `send_slowly` lets that one call through first. The delays and the assertions are the same.
