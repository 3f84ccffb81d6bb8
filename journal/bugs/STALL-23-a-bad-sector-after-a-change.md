# STALL-23: after a change of validators, a bad sector was never mended

**Found by** the simulator's bad sectors, in 53 of 600 seeds, before either change that caused it was released.

**Cause.** Two fixes were made side by side. [NODE-1](NODE-1-a-passing-read-error.md)'s has a validator give an unreadable file up only once it hears a leader.
[NODE-7](NODE-7-joiners-follow-old-disks.md)'s wraps a leader's messages once the set has changed, and the waiting validator did not open that wrapping.

**Fix.** It does, and heeds the leader only if its log has every known update.

**Test.** The simulator's lone fault `ruin_sectors`: none of those 600 seeds shows it now. `ChangingValidators.ALogWithABadSectorIsGivenUpAfterAChangeToo` came later, and fails without the fix.

**What is left.** One of 1,600 further seeds had two founders on disks from before a change, and an unreadable checkpoint at one of them. Nobody led within the 30 s that the simulator allows.
We took that for NODE-1's wait of two minutes with too few peers. It has the signs of [STALL-24](STALL-24-voters-that-do-not-campaign.md).
