# TOOL-14: a mistyped `--out` destroys a seed or a private key

**Open.** Found by the tester of the runbook.

**How it shows.** `genesis open --keys SAFE --out SAFE/seed` replaces the bank's seed with its opening. `certificate request new.pem --out member.pem` replaces a private key with the request. Both exit 0.
`member keys` and `certificate request` do refuse to write a new key over an old one. No block of the manual makes this slip.

**Cause.** `open` in `genesis_verb.cpp` and `make_request` in `certificate_verb.cpp` write over any file, so that a step can be run again. They do not look at what it holds. By the code, `recovery sign` does the same.

**Test.** `bug_TOOL_14_*` is expected to fail.
