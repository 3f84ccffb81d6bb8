# LOSS-6: a true answer to the runbook's question reversed a spend

**Found by** the trial of the validators' core.

**How it showed.** After a stop of all five, one validator stayed away, one was put back from an image, and one made itself blank over a damaged byte. The operators truly counted one restored disk.
A rival spend committed, and the confirmed one got `spent`.

**Cause.** The quorum doubted the greater of the operators' count and the blank disks, which assumes that their count includes the blank ones. Nobody had asked them for those.

**Fix.** The blank voters of a quorum are added to the operators' count, up to the usual bound. Operators now count only what the cluster cannot see: disks that were put back from a copy, or made again with `init`.

**Not chosen.** Asking operators to count blank disks too would leave the rule to the manual, and a disk can turn blank after they have counted.

**Cost.** An operator who also counts a replaced disk makes the cluster wait for one more validator than it needs.

**Test.** `Recovery.ADiskThatMadeItselfBlankIsAddedToTheOperatorsCount` in `src/order` failed before the fix. The rule only ever asks for more voters than the old one did, and is unchanged with no override.
