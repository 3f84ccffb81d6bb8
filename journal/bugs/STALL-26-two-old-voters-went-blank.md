# STALL-26: read errors that passed, in the middle of a change, stopped the cluster for good

**Found by** reading, while fixing [STALL-24](STALL-24-voters-that-do-not-campaign.md), and then shown on fake disks.

**How it showed.** Three validators were becoming five, and all restarted while their logs counted both sets. Two founders could not read their logs for 30 s, and no byte was harmed.
Both set their logs aside. The old set then had two blank disks of three, so no quorum of both sets could form again.

**Cause.** Each counted whole disks only in the new set, where it heard three of five.

**Fix.** `PeerWatch` takes the membership of the log that would be elected. While that has two sets, half of each must be whole.

**Cost.** A truly bad sector in the middle of a change waits for enough of the old voters too. No leader could be elected without them.

**Test.** `UnreadableDuringAChange.ErrorsThatPassMakeNoMajorityOfTheOldVotersBlank` failed before.
