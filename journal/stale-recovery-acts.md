# An act may be stale by the time that it is signed

**Problem.** A draft describes the validators at one moment, and the banks take hours to sign. If machines return meanwhile, [the act drops what has committed since](bugs/EPOCH-1-a-stale-act-dropped-certified-seals.md).

**Options.** Only the last was built.

| Option | Why not, or why |
| --- | --- |
| A witness promises to commit nothing more | It closes every race. But any one validator could then prolong an outage until the banks met, and an abandoned draft would need an act of its own |
| Validators ignore an act that leaves out their certified seals | Relays and wallets follow the act anyway, and a majority behind a partition could never be fenced out |
| `install` asks the others for certificates only | A second power cut can lose a certificate that a wallet has seen, since validators save them seconds later |
| `install` asks for certificates and logs, and a later act can take the place of one that halted the ledger | Chosen |

If the act was drafted from enough logs to hold every commit, only the logs of the new voters count. A returning validator's log often ends with entries that never committed, and counting those would refuse most acts after a power cut under load. With fewer logs, every witness's counts, since it may be the only one with a confirmed request.

**Signing the losses.** Putting the findings into the link would change a record that is in seals, and that every wallet and relay reads. A second signature in the act's file changes nothing in the ledger, so a ledger that 0.5 recovered reads as before. Removing those signatures gains nothing, because the act then accepts no loss at all.

**Between the installation and the start.** Enough operators may all install an act and leave their validators stopped, while the rest resume. So each start asks the witnesses again, until the epoch has certified a seal. A validator whose act is stale does not start. One that started and only kept silent would tell peers and relays of the act, and so halt a working ledger. Having `install` fence the others would miss those that are down just then.

A validator that answers neither question is out of reach, and the runbook says that a recovery loses what only such disks hold.
