# PEER-24: a new disk never learns of a recovery that lost a change of the voters

**Fixed. Found by** the tester of the core, in a storm of recoveries before release 0.6.

**How it showed.** A recovery lost a change of the voters. A returning validator that had seen the change came back with an empty data folder and its old `keys` folder. It stayed `recovering` in the old epoch, and logged nothing about the act. So the other returning validators could not vote either.

**Cause.** `keys/validator-set` has the lost update. `advanced` in `ledger/validator_set.cpp` then takes the act only from one who knows the banks' keys, and a validator learns those from a certificate, which a new disk lacks. A relay saves them beside its set, and a validator does not.

**Fix.** A validator keeps its `ledger::Grounds` in `keys/validator-set-grounds`, once the set has changed. They are the banks of its newest certificate, and the version of the set that it began with, which [PEER-25](PEER-25-status-follows-a-lost-change.md) explains. So a new disk judges an act just as the old one would have. `recovery draft` and `install` use them too, and a validator that cannot check an act logs that once.

| Option | Outcome |
| --- | --- |
| A reader that knows no banks takes any act that follows from the charter | Not built. The leaked keys of the founders could then take over every validator on a new disk |
| It falls back on the banks of the genesis | Not built. Their keys may have been replaced for good reason, and it fails once a bank has joined |
| It keeps the banks beside its set | Chosen |

An act stays refused if it lost a change of the voters and the validator last saw other banks, or if only release 0.5 wrote its keys folder before the disk was lost. Such a validator has nothing by which to tell the act from one made with retired keys, so no check can take the one and refuse the other. The runbook has the operator's steps.

**Cost.** One small file, which is written when the set or the banks change.

**Tests.** `bug_PEER_24_*` now waits until the validator is ready, where it had waited only for the epoch. `Recoveries.WinOverUpdatesThatAReaderWithNoCertificateOnlyHeardFirst` has the acts that must stay refused.

**The tester of the fix** ran the finder's script again, and it passes. In [the storms](EPOCH-27-a-lost-joiner-aborts-a-validator.md), new disks kept their keys folders, and all came back. Validators that had changed their set on 0.5 wrote the new file when they were upgraded.
With a keys folder that only 0.5 had written, a new disk refused the act, its log and `pledger status` said so, and the runbook's steps brought it back. That refusal is the safe answer, so it is no known issue. The staged test is stricter than before. A read-only keys folder was not tried, nor an act that loses a change of the banks too.
