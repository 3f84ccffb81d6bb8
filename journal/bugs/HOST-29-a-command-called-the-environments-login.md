# HOST-29: a host's command called the login in the environment

**Fixed. Found by** following the manual with `PLEDGER_LOGIN` set.

**How it showed.** `pledger host VERB --login FILE` ignored that file, and called whatever the variable named. With two hosts it would have acted on the wrong one, and `add` would have sent it a seed.

**Cause.** All the verbs bound their `--login` to one variable, and CLI11 also fills the options of the verbs that were not called from the environment.

**Fix.** Each verb has its own.

**Test.** `test_a_command_calls_the_login_that_it_is_given_and_not_the_environments` failed before.
