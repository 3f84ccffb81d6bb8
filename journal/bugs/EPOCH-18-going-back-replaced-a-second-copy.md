# EPOCH-18: a wallet that went back replaced its member's second copy

**Fixed. Found by** the tester of the fix of [EPOCH-5](EPOCH-5-notes-erased-for-a-history-that-is-gone.md), which caused it, before release 0.6.

**How it showed.** A firm set its wallet up again from the seed, and later made a second copy beside it. A recovery lost one draw and the old history. Once the first wallet had gone back and was confirmed, the second counted as `restored`, and all its tokens ended. With the history served, both went on.

**Cause.** After a recovery, `Marks` takes its store's declaration for lost until it reads it again. A wallet that goes back does not read so old a seal, so it declared once more that it replaces all of the party's wallets.

**Fix.** `Marks::skip_to` takes the declaration as it was in the state that the wallet goes back to. One that came later is still looked for, and made again if it is lost.

**Test.** `bug_EPOCH_18_*` on real processes, which was seen to fail without the fix.

**The tester of the repair** had a rebuilt wallet and its second copy each lose a draw. Both went back, and were killed before their confirmations. After a new clerk and a new draw, both were `ready` and had the same amount drawn.
