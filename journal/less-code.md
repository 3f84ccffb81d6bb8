# Less code, and a quicker build

**Problem.** A first demo took most of a CPU-hour to build, and a run of CI in a fresh clone took
17 min 43 s of the 20 that we allow it. Production machines had the benchmark's provers, and every
read of an old answer went through release 0.1's decoder.

## Size and build time

| | 0.2 (83c87f1) | Before (dca87bc) | After |
| --- | --- | --- | --- |
| Lines of the product | 71,171 | 81,761 | 84,327 |
| Lines with the unit tests | 91,414 | 105,374 | 109,589 |
| Building `pledger`, CPU-minutes | 54 | 61 | 26, with `pledger-lab` |
| Building everything under the sanitizers, CPU-minutes | Not measured | 167 | 93 |

Lines are those of `.h` and `.cpp` files under `src/`; the product leaves out `*_test.cpp` and `testing/`.
The source did not shrink: this work added about 350 lines to the product, mostly the rewriting of
old rows and the second program, and other work added the rest. Times are user plus system CPU for a cold `ninja` with `CCACHE_DISABLE=1` and GCC 12, on 32
virtual cores that were busy with other work throughout. That inflates every column alike, so compare
them only with one another. The last column has the lines of 2be24fc, and the times of 7cf04bf
with `-DPLEDGER_UNITY=ON` and the last clashes of names put right.

## Compiling a folder as one unit

Each source spends most of its time on the headers and templates that its neighbours use too.

| Option | Result |
| --- | --- |
| Units of up to 12 sources or 5 tests of one folder | The table above. Chosen |
| A whole library as one unit | Not built. The validator's 60 sources would hold up a build on many cores |
| Precompiled headers | Not built. They save parsing, but each source would still instantiate and optimize the same templates |

[lint-time](lint-time.md) turned down renaming private names, as a cost for every later change. It took
about sixty renames, and the compiler reports the next clash. What it does not report is a private name
that hides a header's from a neighbour. One such `Retry` showed only because its members differed, so
`tests/layers/private_names_test.py` now looks for them, and found three more.

The price is that a change to one file compiles its unit again. `-DPLEDGER_UNITY=OFF` gives a command
for each file, and the linter's folder uses it. A unit is also linked whole, so a source that some
program replaces or must not link is listed as `ALONE`.

## Where CI's time went

In a second run in one folder the tests took 414 s. The longest took 408 s, and all of them, weighted
by the slots that they hold, fill 32 slots for 378 s. So that order cannot be bettered much. But CTest
learns it from the run before, and in a fresh clone it starts the tests of the whole system after
1,200 others. `tests/long_tests.txt` now gives it the times. The linters also ran before the
build, though the formatters use one core and the build's last steps few, so they now run beside it.
They do not run beside the tests, which would make those depend on the machine's speed. No check was
dropped. The whole run was not timed again on a quiet machine for this entry.

## The second program

The first plan moved only `bench` and `age`. But a test cluster's genesis is proved at no cost, and a
cluster can be aged, so `cluster` and `demo` had to go too. That still left `proving_ms` in a wallet's
settings. Refusing a low value would stop a wallet that started yesterday, and allowing it on test
ledgers alone would add a second of CPU to each proof in the tests of real foundings. So `pledger-lab`
has every verb, and `pledger` either hands such a wallet to it or spends the whole second.

## Upgrading a store once

| Option | Result |
| --- | --- |
| Decode old rows on every read | As before. Each later change of an answer or an entry has to carry that decoder along |
| Rewrite them in one batch through the store | Millions of rows in memory. In a group, a member on 0.2 cannot apply it, since its batches only append to history |
| Each member rewrites its own as it opens the store | Chosen. The rows keep their meaning, and 0.2 reads the new encoding |

The rewrite needs no mark of progress: the oldest row of history is rewritten last. A store of 200,000
answers and as many entries took 2.2 CPU-seconds, and came out whole after four `kill -9`s on the way.
Pending requests and the cursor do change meaning, so they stay in one replicated write. Approvals and
lines need the ledger's members, so they are upgraded once the wallet has read those.

`OldRows.*` cuts the power before each write. We also formed a group from the 0.1 fixture with release
0.2, upgraded one member at a time, and killed leaders in between, so that each release led the other.
All twelve checks found the old history and answers whole, and each member rewrote its rows once.

## Smaller decisions

- **Contracts lie below the consortium.** Governance needs the pool's rules, and only the total's routes
  and period ends pointed the other way. Those moved to `consortium/api`.
- **Three seal fetchers became two, not one.** The demo and the audit now share `download_seals`. The
  wallet's `SealFetch` reads no evidence, tries for ever and runs on a loop, and giving the audit those
  three things would take more code than the function has.
- **Duplicates.** Of 96 pairs of places that share six lines, 92 match only in shape, mostly lists of
  constants. The rest are `using` lines, overrides and a few lines of page layout, and stayed. Three
  functions had no caller.
