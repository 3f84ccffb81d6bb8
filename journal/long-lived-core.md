# The core lives as long as the process

## The problem

Every repair of the ledger, such as a snapshot or a reopening after a failed sync, destroyed the consensus core. A restarted core is not trusted, so a `Continuity` carried the standing to the next one, under conditions.
[CORE-1](bugs/CORE-1-a-snapshot-cost-the-standing.md), [NODE-2](bugs/NODE-2-a-failed-sync-cost-the-standing.md), [NODE-63](bugs/NODE-63-a-snapshot-began-before-a-term-was-saved.md) and
[NODE-64](bugs/NODE-64-half-a-snapshot-cost-the-standing.md) were each a path on which it was not carried. Each stopped commits with a minority down.

## The decision

The core, its log and the bodies that the log names now outlive the ledger. While no ledger can replay, the core votes and logs, and hands nothing out. The next ledger is given every entry after its last seal.
That deleted `Continuity`, the wait for a term to be saved, and *stranded*, which guessed from one peer's answer when a validator without its seals had to vote.

The log cannot be dropped meanwhile, so it takes at most 256 MiB of bodies. Such a node says so in its acknowledgements: it signs no seal, so it must count in no margin, and must not be handed the lead.
It may still be elected, since its log may be the only one that can be, and it hands over as soon as another is fit. Making it wait for its turn would save one quick election, and needs a timer, so we did not.

## What the tests corrected

- **The only validator with a ledger became the leader,** now that the others could elect it. A leader offered no snapshot, to spare its link, so the others never got one. It now offers one when no other voter has a ledger.
- **A volume may come back old after a fault.** Reading the log again had caught that by the way. The end of the log is now checked before the ledger is reopened, and if it has gone the core ends too.
- **A validator that waited for a damaged recent seal now hears the leader,** and so fetches newer seals meanwhile. In one seed of the simulator the damaged one left the window and was dropped, and the validator waited for good. It now opens its ledger again then.
- **Blank validators took over 20 s to fetch a recovered ledger.** We first blamed their choice of peers for headers, and changing that did nothing. They were waiting for a snapshot's certificate that needed their own signatures, anew after each seal, and each wait doubled a timeout. They now wait once.

## Where the core is still silent, or ends

- It is silent while a file cannot be read. Each such validator counts on those that it hears, so if they all spoke they would all give their files up.
- A blank disk is silent until it has its first seal from consensus, or a test ledger's filler. Only the blank mark shows that filler is missing, and trust clears that mark.
- It ends at a halt, and with its epoch.
