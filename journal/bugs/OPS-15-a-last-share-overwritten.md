# OPS-15 to 17: three steps of the runbook failed the second time, or with a documented setting

**Found by** the tester of the operator's tools.

| Id | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| OPS-15 | The second `new-sum` overwrote the first one's last share, since the block always used one name | The name has the seal's number | `change_the_banks` opens the total with that file, and fails with the old block |
| OPS-16 | After its proposal was voided, the block for a leaked seed refused to make the new keys again | It keeps keys that it has made | `replace_a_leaked_seed` runs it twice, and fails with the old block |
| OPS-17 | With the company's own `server.pem`, `wallet renew` rightly refused, and the block never restarted the wallet | The step says to leave that line out | None, since only the text changed |

Both tests are in `tests/runbook/runbook_test.py`.
