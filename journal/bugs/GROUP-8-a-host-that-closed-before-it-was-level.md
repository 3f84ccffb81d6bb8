# GROUP-8: a host that closed before it was level read an empty optional

**Found by** CI, on a machine with four times its usual load. `lending_test` stopped a group's new leader while it was still catching up, and that aborted. Release 0.7 has the same code.

**Cause.** `HostOffice` looks every 10 ms whether its mail is level, through `host_`. A `std::optional` is empty from the start of its value's destructor, and the loop stops only within that destructor. A build without assertions reads the same, still living object, so only checked builds abort.

**Fix.** The loop's tasks hold the premises, which outlive the loop.

**Test.** `test_a_host_that_becomes_a_group_with_its_work_open` showed it once. No test forces the race.
