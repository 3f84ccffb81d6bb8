# TOOL-14: a mistyped `--out` destroys a seed or a private key

**Found by** the tester of the runbook.

**How it showed.** `genesis open --keys SAFE --out SAFE/seed` replaces the bank's seed with its opening. `certificate request new.pem --out member.pem` replaces a private key with the request. Both exit 0.
`member keys` and `certificate request` do refuse to write a new key over an old one. No block of the manual makes this slip.

**Cause.** `open` in `genesis_verb.cpp` and `make_request` in `certificate_verb.cpp` write over any file, so that a step can be run again. They do not look at what it holds. By the code, `recovery sign` does the same.

**Fix.** The program gives every `--out` and `--result` one check, so a new command has it too. It refuses a file that has a seed or a private key in it, or that bears the name of a passphrase, a sealed seed, a store or a validator's secrets.
Refusing every file that exists would have been simpler, but the manual's steps may be run again. Going by the file's mode would refuse those too for an operator whose files are all private.

**Test.** `bug_TOOL_14_*` was expected to fail, and now passes.

**The tester of the fix** gave `--out` a copy of each kind of file in a cluster's folders. No seed, key or passphrase was replaced, nor one behind a symbolic link. It still replaced a login, a setting, `mail.db`, a store's log and a validator's data, which is [TOOL-22](TOOL-22-a-mistyped-out-destroys-a-store.md). The test is stricter than before.
