# POOL-9: between two banks, a draw-and-pay did not wait for the acceptance before it

**Found by** the trial of what a wallet does with money.

**How it showed.** A bank's file accepted another bank's payment of 1,000, and then made a draw-and-pay of 600 to that bank, which the set-off covers.
The draw was refused with `no_room`. One by one, both rows commit.

**Cause.** A request waits on a line for the earlier ones that it reads. The table of those knew only the line that the member gives, and not that
accepting a bank's payment also raises the line on which the member borrows.

**Fix.** If the counterparty is a bank, a draw-and-pay, a payment and a release read an acceptance. Paybacks to exporters do not, so a bank's ordinary files are as quick as before.

**Cost.** A turnaround wherever those rows alternate for one bank.

**Test.** `LineOrder.BetweenBanksAPairWaitsForTheAcceptanceThatSetsItOff`, which failed before the fix.
