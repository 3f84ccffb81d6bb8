# REC-28 and 30: `pledger import` gave up at a restart, and called a row failed that was pending

**Found by** the trial of the record of requests.

**How it showed.** While a restarted wallet caught up, `import` exited 1, which the manual gives for a file that cannot be read (REC-28). With `--try-again` it exited 2 for a row that had just been approved, and that then committed (REC-30).

**Cause.** Only the watching of a file outlasted passing errors. And after a retry the command looked at the file once, and took anything but success or a wait for approval for a failure.

**Fix.** The upload and every read go through `ApiClient::send_patiently`. The call that begins a retry is not repeated, since that could try a row twice, and its error says how to find out. After a retry the command watches the file until nothing is pending.

**Tests.** `test_it_waits_until_a_restarted_wallet_has_caught_up` and `test_a_row_that_is_approved_as_its_retry_ends_is_not_called_failed` in `tests/api/import_command_test.py` failed before.
