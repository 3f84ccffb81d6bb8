# PAGE-4: old passwords came back unseen, and the recovery sheet's screens misled

**Fixed. Found by** the tester of the clerks' page.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Confirming a restore brought a replaced password back with no word | The confirmation showed only roles and policy | The page and the command name each clerk whose old password returns, so that the administrator can set another first |
| A firm could not read its fingerprint when the banks asked for it | It was shown at one stage only | It is shown until the admission |
| A reset by the sheet was shown as failed | The refusal of the sign-in after it was taken for its own | The page says that the password is set, and why the sign-in failed |
| A restored firm was sent to commands that it cannot run | All wallets had one message | A hosted one names the sheet and the Clerks screen |
| A reset by the sheet was blamed on the operator, and ended a token unsaid | It shared the operator's code | Ended sessions name the sheet, and the form says that the token ends |

Ending every password at a restore was not chosen, since a bank would have to hand out hundreds in its worst hour.

**Cost.** None.

**Tests.** The four of `tests/browser/joining_page_test.py`, in a real browser, all failed before the fix.

**The tester of the fix** only read it. The check of the staged test that was removed is now in `joining_page_test.py`, at the same step and a later one.
