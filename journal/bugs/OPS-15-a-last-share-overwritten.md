# OPS-15 to 17: three steps of the runbook failed the second time, or with a documented setting

**Found by** the trial of the operator's tools.

| Id | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| OPS-15 | The second `new-sum` overwrote the first one's last share, since the block always used one name | The name has the seal's number | `test_a_second_new_sum_keeps_the_last_share_of_the_first` loses the first share with the old block |
| OPS-16 | After its proposal was voided, the block for a leaked seed refused to make the new keys again | It keeps keys that it has made | `replace_a_leaked_seed` runs it twice, and demands one seed. The old block fails at its second run. No act voids the proposal in between |
| OPS-17 | With the company's own `server.pem`, `wallet renew` rightly refused, and the block never restarted the wallet | The step says to leave that line out | `test_a_wallet_with_the_companys_own_certificate_is_restarted` leaves out what the step says to, and fails at `wallet renew` with the old text |

The tests are in `tests/runbook`. This file first said that two tests fail with the old blocks, though nobody had run that. The second reading ran all three as the table has them.
`change_the_banks`, which was OPS-15's test, did fail with the old block, but only for the file's name, since it makes one new sum.
