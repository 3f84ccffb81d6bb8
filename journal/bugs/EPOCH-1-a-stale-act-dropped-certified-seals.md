# EPOCH-1: a stale act halted a working ledger and dropped certified seals

**Found by** the tester of recoveries.

**How it showed.** Two of six machines came back while the banks signed an act that said "Nothing confirmed is lost". The ledger resumed, and a clerk was told to wire. The act then installed with no warning, halted the others, and dropped the payment. The new draft that one refusal advised could not be made.

**Cause.** `install` looked only at the certificate that its own disk had saved, which lags by seconds, and the drafter had been stopped all along. A validator that had merely heard of an act could not open its disk to draft, and its log counted as blank.

**Fix.**
- `install` asks the other validators for their logs and newest certificates. Until the new epoch has certified a seal, it refuses if any holds a certified seal that the act neither keeps nor declares lost, or if a new voter has logged a request since the draft. `--accept-loss` does not override that.
- The ledger can still resume between an installation and that validator's start, which halts it. So a disk that has not installed an act can now draft one that takes its place, and logs of the drafter's own epoch count.
- A draft at a disk that did install the act now declares what the others hold as lost.

[The design](../stale-recovery-acts.md) has the options.

**Cost.** An installation waits up to seven seconds for validators that do not answer, and three for those that serve. A stale act costs the banks a second signing.

**Tests.** The five of `AStaleAct`, which need the new interfaces and so were not run against the old code. `test_two_return_from_a_power_cut_while_the_bank_signs` and `test_two_return_between_an_installation_and_its_start` follow the runbook on real processes under load. The first was seen to fail on 0.5.

**A test that was wrong.** The simulator's operators used to add `--accept-loss` when an act was refused, and excused the seals that this lost. They now draft again, and no served seal is excused.

**The tester of the fix** followed the runbook under load while the missing machines returned at twelve points, from before the draft to after the last installation. Nothing confirmed was lost. A ledger that the real 0.5 had recovered opened, took back its returning validators, was recovered again and passed the audit. Three other forms of the bug showed on real processes, and are fixed:
- Two of five validators drafted the act, and a third then returned with a wired acceptance in its log and no saved certificate of it. `install` dropped it. When an act comes from too few logs to hold every commit, every witness's log now counts. The cost is a second signing, even for a request that never committed. `AnActFromTooFewLogs` was seen to fail without the fix.
- The refusal named a validator that the act removes. Once that one had heard of the act it could not draft, and the others would not have given it their logs. It can now draft, and gets the logs of its own epoch until the new one has certified a seal. `test_one_that_the_act_removes_returns_with_what_only_it_holds` was seen to fail without the fix.
- A validator returned with a certified acceptance and still ran 0.5. `install` could not read its answer, and passed over it in silence. It now refuses until that validator is upgraded or stopped, unless the act has taken effect. `AWitnessThatAnswersWithNoTestimony` needs the new function, so only a script on real processes was seen to fail.

As second reader, the tester found the simulator's oracle stricter than before, and the altered tests of `NewEpoch` as strict. The simulator's operators now stop the liar before a second draft, as the runbook has them block it. They install with no witnesses, so the simulator does not test the asking itself.

**The second fix.** Two of six could install an act of their own and stay stopped while the other four resumed. Once started, they certified a second history. A validator now repeats the installation's questions at each start until its epoch has a certificate, and does not start on a stale act. Such a start takes up to five seconds longer if machines drop packets. `test_a_quorum_installs_the_act_and_stays_stopped_while_the_rest_go_on` shows it. `test_two_return_between_an_installation_and_its_start` used to expect that the start halts the ledger and needs a second act. It now requires that the ledger goes on.

On the way, a test met another stall. A validator that had saved a rival's certificate halted on it again after `install --accept-loss` had set its seals aside. That file now goes with them.

**The tester of the fix**, of the second one, found that it refused a sound act. A validator installed the act, and started only after the new epoch had added a voter. It could not check the certificates of those voters, said that the act was out of date, and never started. It now asks for the set's updates first, as `install` does, which can take two seconds more. `bug_EPOCH_1_*` was seen to fail without this.

As second reader, the tester found the altered tests of `NewEpoch` and of the disasters stricter. The runbook's test excuses the new step, which a test of the disasters follows. The wait that was added to `test_one_that_the_act_removes_returns_with_what_only_it_holds` fixes the order of two starts, and weakens no check.
