# OPS-10: a new command had an old wallet accept a payment that nobody would wire

**Found by** the runbook trial.

**How it showed.** The report's details were lost, so about 25 commands were run again at a wallet of 0.2. One did harm: `wallet accept` committed the acceptance, and then told the clerk not to wire.
`--try-again`, `--leave-out-bad-rows` and `audit-trail` fail there before any effect, and `history` leaves out a payment's status.

**Cause.** Installing the package replaces the command at once, and the wallet only at its restart. Earlier releases do not say who wires.

**Fix.** `wallet accept` and `import` first ask the wallet's release, and refuse an earlier one. Other commands go on working during an upgrade.

**Cost.** One more call for each of those two commands.

**Tests.** `OldWalletTest` in `commands_test.py` failed before. Both refusals were also seen at a real wallet of 0.2.
