# REPLAY-4: a lost admission killed a wallet, and with it a whole host

**Found by** the tester of operators' tools.

**How it showed.** A recovery lost a firm's admission. If the firm had an open request, its process died of SIGSEGV at every start. If it had lost an answer, the process died at each confirmation. At a host that process has every member's wallet.

**Cause.** The replay knew that a wallet with no member can prove nothing, but it found that out after it had asked the pool's trial about the step. The trial asked the engine for its duties, which read the member's record through a null pointer.

**The fix.** While the ledger lacks the wallet's key, `RequestReplay` asks no contract about any step. Each step waits and says why, and is dropped and listed when patience ends. That also holds for a lost new key, whose steps used to go into waves that could only stall. `Engine::has_duties` and `Lending::may_draw` also allow for a stranger now.

**The same mistake elsewhere.** The other reads of that record in the wallet follow a finding, a draft or a check of the key. One test calls each of the API's reads that has no parameter in its path, on such a wallet. A host could also have handed a row to a wallet with no member, if the banks admitted a new key as a first one after a recovery had lost the earlier keys. `Keyring::lacks_keys` now stops that wallet with an error. That case has no test.

**Cost.** One look at the key for each step.

**Tests.** The four of `LostAdmission` in `tests/recoveries/lost_membership_test.cpp`. Each crashed without the fix.
