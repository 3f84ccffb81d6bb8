# WIRE-3: a file of acceptances told two clerks to wire, or none

**Found by** the trial of the service.

**How it showed.** A second uploader of the same file got the first one's result. After a colleague's retry, both were told not to wire.

**Cause.** Rows were judged against the file's first uploader, and not against the caller.

**Fix.** A file counts its acceptances by clerk. Its counts, setbacks and result ask `who_wires` for the caller, and the command's own guess is gone.

**Cost.** A result depends on who downloads it, so a clerk must not wire by a colleague's.

**Tests.** `test_of_two_who_upload_one_file_only_the_first_wires` and `test_whoever_tries_a_files_acceptances_again_wires_them` in `tests/api/wiring_test.py`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). Both tests fail if the counts are judged for the first uploader.
