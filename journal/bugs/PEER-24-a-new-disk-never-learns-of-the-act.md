# PEER-24: a new disk never learns of a recovery that lost a change of the voters

**Open. Found by** the tester of the core, in a storm of recoveries before release 0.6.

**How it showed.** A recovery lost a change of the voters. A returning validator that had seen the change came back with an empty data folder and its old `keys` folder. It stayed `recovering` in the old epoch, and logged nothing about the act. So the other returning validators could not vote either.

**Cause.** `keys/validator-set` has the lost update. `advanced` in `ledger/validator_set.cpp` then takes the act only from one who knows the banks' keys, and a validator learns those from a certificate, which a new disk lacks. A relay saves them beside its set, and a validator does not.

**Meanwhile,** remove `keys/validator-set` along with the data. Later storms did that.

**Test.** `bug_PEER_24_*`, which is expected to fail.
