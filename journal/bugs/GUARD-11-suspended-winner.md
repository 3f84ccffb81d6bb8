# GUARD-11: a suspended bank could win an auction

**Found by** the trial that followed the manual as a user.

**How it showed.** A bank bid and was then suspended. The seller awarded it the invoice, for good.

**Cause.** The relation and the wallet checked only the sender's standing.

**Fix.** The relation requires the winner to be neither suspended nor retired, and the wallet refuses such an award with `not_allowed`. The seller can choose another bid. A suspension clears the old registry roots, so a proof
from before it cannot commit.

**Test.** `Auctions.ABankThatWasSuspendedAfterItsBidCannotWin` failed before.
