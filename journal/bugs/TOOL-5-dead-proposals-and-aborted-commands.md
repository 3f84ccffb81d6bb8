# TOOL-5: dead proposals stayed listed, and slips aborted commands

**Found by** the testers of upgrades, of guards, of stress and of the wallet.

| What happened | Cause | Fix |
| --- | --- | --- |
| A raise or a new key could be signed after a lock or a new format, and the validators refused it for no stated cause | An opening or a consent is a proof, which names its format and a root of the members | `check_open` checks both, so the proposal is voided with the true cause |
| A posted signature was lost at a new format | Wallets renewed only their signatures of admissions | They renew any that no longer holds, after the usual review |
| A path that cannot be looked up aborted a command | The library throws | The program prints the path and the cause, and exits 1 |
| A count of 4,294,967,295 threads aborted a part | Settings had no bounds | A setting can state its largest value, which is 1,024 for threads |
| `balances --until` printed today's figures from a wallet of 0.4 | That release ignores the parameter | The command refuses an answer that lacks `until` |

**Tests.** The three `bug_TOOL_5_*` tests failed first. The last line has only its script, since it needs a program of 0.4.

Three of the row's scripts pass. `upgrade/switch_voids_open_proposals_in_silence` passes its freeze, and then cannot stage, because it expects the consent to outlast the format. Every transaction in an act has the act's format, and only the old key can prove the consent again. The row asks for a message that names the cause, which the script now gets.

**The tester of the fix** had a light wallet review a raise, and enact it after an admission. Neither was voided falsely. A wallet with 4,294,967,295 provers started soundly. If a lock makes a proposal's posted signatures a majority, it waits until some bank approves it again, and is then enacted. The test lost only its mark, and the manual's new sentence names proposals that could never pass before either.
