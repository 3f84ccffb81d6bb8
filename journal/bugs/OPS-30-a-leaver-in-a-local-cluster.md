# OPS-30: a local cluster went on counting a validator that an act had removed

**Found by** the trial of the operator's tools.

**How it showed.** After `cluster change-validators --remove`, `cluster status` said "4 of 4" and no margin, and after a stop `cluster start` exited 1 on the leaver.

**Cause.** Both trusted the set in the cluster's folder, which only `add-validator` and `remove-validator` bring up to date.

**Fix.** `cluster status` asks for updates, as `pledger status` does. A start of the whole cluster passes over a validator whose own saved set lacks it. The folder's set stays as it was, so `stop` and `remove-validator` still find the leaver.

**Test.** `test_the_clusters_verbs_pass_over_one_that_only_an_act_has_removed` failed before.

**Cost.** `cluster status` waits up to two seconds longer for a validator that is paused.
