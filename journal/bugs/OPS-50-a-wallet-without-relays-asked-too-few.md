# OPS-50: a wallet without relays asked too few validators

**Found by** the trial of the operator's tools. It is what was left of [STALL-14](STALL-14-direct-wallet-after-the-founders.md).

**How it showed.** A wallet that had seen one change of validators never started again once that day's voters had all been replaced, though its list had every joiner.
And after three founders had grown to seven, the loss of the founders ended its feed while the cluster went on.

**Cause.** The feed has as many sources as the list has addresses, and each stood for one fixed voter. Updates were asked of those same few.

**Fix.** Updates are asked of any validator that is listed or known to vote, drawn at random. Where the voters outnumber the sources, a source that fails moves on to another voter.

**Cost.** An ask for updates may go to a listed validator that has left, and is then repeated a moment later.

**Tests.** Both of `OneLiveValidator` failed before, and the trial's three cases pass.
