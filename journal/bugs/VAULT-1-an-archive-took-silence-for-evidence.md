# VAULT-1: an archive called itself whole or level when it was not, and a recovery lost what it held

**Found by** the tester of the operator's tools, and the tester of outside services.

**How it showed.** Five scripts:

| Trigger | What happened |
| --- | --- |
| An archive returns when one validator of three has installed an act that lacks its seals | The other two install it, and ten committed draws are lost |
| One wrong bit in the newest object of updates | "Whole and certified up to seal 7" of 29 |
| Storage that lists in S3's first version | Whole up to seal 15 of 47 |
| A gateway answers a write with 200 and a page | The object counts as written |
| The archive is cut off with two of five validators | No lag, at seal 3 of 40 |

**Cause.** Each place took the lack of bad news for good news. The first had two causes. The archive went back as soon as it heard of an act. And the two blank validators, which had only heard of the act, made its first two seals from the link and signed them. So one operator's installation gave the epoch a certificate, after which `install` asks nobody.

**Fix.**

- A blank disk without the act does not make the epoch's first seals, as `new_epoch.h` already said. The first certificate thus needs a majority that has installed the act.
- The archive takes a recovery only when it is shown a certificate of that epoch.
- A validator asks the archives at each start until then, and not only in `install`. An archive also stops an act that declares a smaller loss than it shows, and one that claims later seals but cannot read its storage does so too.
- A draft on a blank disk goes on from before an uncertified act that leaves out an archive's seals. Without that, the refusal would have had no remedy.
- The archive finds lost updates in its seals. It remembers the newest seal that any object names, and answers for those with an error. The check reports them, the audit fails, and the draft declares the loss.
- The listings that decide the end are made three times, and a name needs two.
- A listing ends only with `IsTruncated` false. A write counts only with the content's MD5 as its ETag, or when it is read back.
- Only a validator in a quorum gives the ledger's end. An archive is not ready until it has once been level.

**What failed.** Making only the archive wait for a certificate, which was the tester's design, left the script failing: the certificate existed. Taking a majority of answers as the ledger's end was dropped, since the rule that ignores one liar would then ignore the one validator that is not cut off. The union of two listings was dropped, since a garbled name of a branch would cut the archive short.

**Cost.** An archive's start makes about 15 more calls. With managed encryption each write costs a read. `PledgerArchiveBehind` also fires while the ledger has no quorum. An archive that follows the side of a fork which the banks give up must be stopped while they install the act. If the list of updates is lost, a start reads the seals back as far as the oldest update that it lacks.

**What remains.** An archive that returns after a majority has started from the act is too late, even if commits have not resumed. A blank validator of release 0.7 still signs for an act that it has only heard of. If the newest objects are deleted and the archive's `data` is lost too, nothing shows it.

**Tests.** `archive/evidence_test.cpp`, `bucket/s3_replies_test.cpp` and `tests/archive/past_test.py`. Each test of them failed with the fixes taken out. Two of them spoil each call of a check, and of a filling, in turn.

**What is still open** shows in `OpenBugOfArchives.OneThatIsDownDuringARecoveryHasItsSealsKept`, which is expected to fail.
