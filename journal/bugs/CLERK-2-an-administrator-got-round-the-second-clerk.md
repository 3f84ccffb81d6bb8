# CLERK-2: one person got round the second clerk

**Who found it.** The tester of guards and privacy found the first four, and the tester of the page the next two. The last was found by reading.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a consented `hub off`, an administrator made an approver and sent 70,000 to another account | The guard was "the hub is on", though its orders still went out | It lasts once a bank has had a hub | `Guards.TheHubsGuardOutlastsHubOff` |
| Before a restore was confirmed, an approver of the provider's got a token of the wallet's | A restore cleared the credential by which such a clerk is known | A restore leaves it a credential of that kind that is nobody's. A token that 0.7 gave such a clerk ends when the store opens | `Persons.SheStaysTheProvidersThroughARestore`, `ATokenThatAnEarlierReleaseGaveHerEnds` |
| A consent showed five orders of 60.00, and hid a sixth of 50,000 | The words named five orders | They have the sum and every order, with its state and whether a statement has its debit | `Guards.AConsentToSendAgainShowsEveryOrderAndTheirSum`, `guards_page_test.py` |
| `accounts approve 12345678` approved that number at another bank than the approver had seen | The command restated only the number | The wallet remembers what was proposed for a borrower. Once a number has come with two banks or holders, the proposal has a revision, which the command needs | `Guards.AProposalThatItsNumbersDoNotNameHasARevision`, `guards_page_test.py` |
| Page 15: a required second factor did not bind approvers with passwords | `keep_passwords` was an exception | It binds all. It cannot be required, under a guard, before an approver has signed on | `Persons.ASecondFactorBindsThoseWhoKeepTheirPasswords`, `guards_page_test.py` |
| Page 19: a write-off on a line committed alone | Only a loan's write-off counted as above any amount | Every write-off does | `Guards.EveryWriteOffNeedsASecondClerk`, `guards_page_test.py` |
| A `resume` behind an open grant needed no approval | It counted with the sealed limit | It counts with the open grants too, and with those in the rows above it | `Resuming.*` |

**Options that lost.** None was built.

- The hub's guard could end with its last open order. But any order can be sent again, and an administrator can switch the hub back on, so money can always leave.
- The approver could type the bank beside the number. That leaves the holder out, and changes the command for everybody. A short hash of the proposal could be matched by a proposer who varies the holder's name, which a counter cannot.

**Cost.** A bank that has given its hub up goes on needing consents. A question about 1,000 orders has about 70 kB. A password can no longer approve beside a required second factor.

**What stays open.** A restored wallet's `admin` changes clerks with no consent until an approver can sign in again. That is by design: the backup's approvers may have left, and a restore takes the operator or the seed, either of which can end approvals anyway. `OpenBugOfTheSecondClerk.ARestoredWalletsAdminMakesNoApproverAlone` shows it, and is expected to fail.
