# OPS-59: an image that lacked only an approval passed unnoticed

**Found by** the trial of the operator's tools.

**How it showed.** An image was taken while a draw awaited approval. The draw was approved and committed, and the image was put back. The wallet said `ready`, and showed the draw as committed with no approver.
A later request that had not reached the ledger was gone with no sign.

**Cause.** [REC-40](REC-40-an-image-after-a-second-copy.md) compares an entry's clerk and time with the salt, and an approval changes neither.

**Fix.** A transaction whose salt names this store, for an entry that still awaits approval here, is a sign of a restore. A rejection or a withdrawal that the image lacks counts in the same way.
No crash leads to it: the outbox takes no request that awaits approval, nothing is ever held again, and nothing is sent before the decision is durable.

**Not chosen.** Putting the approver in the salt's digest would change the format, and would make the entry count as another clerk's.

**Cost.** None was found. The approver's name is still lost with the store that had it.

**Test.** `test_an_image_that_lacks_an_approval_is_noticed` in `tests/api/images_test.py` failed without the fix. It also restarts the sound store, which must not count as restored.
