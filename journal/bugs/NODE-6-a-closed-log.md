# NODE-6: a validator died when the reader of its log went away

**Found by** the trial of the core.

**How it showed.** With its standard error piped to a program that had ended, a validator died of SIGPIPE at its next line. systemd ignores that signal, so packaged units were safe.

**Cause.** Only writes to sockets were guarded against it.

**Fix.** Validators, relays and wallets ignore it. Commands keep it, so that `| head` still ends them quietly.

**Test.** `test_a_validator_outlives_the_reader_of_its_log` failed before.
