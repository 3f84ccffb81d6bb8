# TEST-11: another test could take a cluster's port just after it was laid out

**Found by** a run of CI, in which `long_extract_test` failed with `Address already in use` before its cluster had started.

**Cause.** `pledger cluster lay-out` holds its ports until it ends, and the test reserves them afterwards. Tests share the loopback interface, so another lay-out can choose one in between.

**Fix.** The test lays its cluster out again if it cannot reserve them all. No part has run by then, and nothing that a test checks is repeated.
