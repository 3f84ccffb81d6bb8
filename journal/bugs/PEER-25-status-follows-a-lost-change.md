# PEER-25: `pledger status` follows a change of the voters that a recovery lost

**Fixed. Found by** the tester of the core, before release 0.6.

**How it showed.** A recovery lost a change of the voters, and the ledger committed again. Validator 0, which the act had left out, was then started. `pledger status` listed the lost set, said that the cluster cannot commit, and advised another recovery. Draws committed meanwhile.
A relay with an empty scratch folder took the lost set too, in four starts of six. What it then serves was not checked.

**Cause.** `require_updates` in `discovery/discovery.cpp` applies the answers one after another, in the order of the addresses. Once it has the lost update it rejects the act, as in [PEER-24](PEER-24-a-new-disk-never-learns-of-the-act.md).

**Fix.** Until a reader has seen a certificate, `ledger::after_hearing` also judges an act by the set that the reader began with. That trusts nothing new, since the reader would have taken the act had it come first. Judging only the answers of one round alike would not have helped `status --wait`, or a relay whose first answer is the lost one.

| Reader | What it begins with, and what it keeps |
| --- | --- |
| `pledger status` | The founders, in every round |
| A relay | Its saved set. It now saves a set only once it knows the banks, so that a restart does not begin with hearsay |
| A validator, with `join` and the commands of a recovery | [Its saved grounds](PEER-24-a-new-disk-never-learns-of-the-act.md) |
| A wallet, a host or a group's member | The founders, or its saved set once it has applied a seal. It saves its grounds with the updates. A new wallet had the same mistake, and kept it over a restart |

**Cost.** A reader with no certificate checks the chain once more for each answer that claims a later recovery.

**Tests.** `bug_PEER_25_*`, `RelayCoreTest.WithNoCertificateItTakesARecoveryThoughItHeardALostChangeFirst` and `SavedUpdates.ANewWalletTakesARecoveryThoughItSavedALostChangeFirst`.

**The tester of the fix** ran the finder's script again, and it passes. The staged test asserts what it did, and only waits longer. By reading, a reader that has seen a certificate takes no act that it refused before.
One that has seen none gives up a little. An act that is made with the retired keys of the set that it began with now wins whenever it arrives, where it had to arrive first. For `pledger status` that holds in every round. This is the manual's limit on the keys of an earlier set, and was read and not staged.
