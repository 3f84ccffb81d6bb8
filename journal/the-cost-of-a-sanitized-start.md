# The cost of starting a sanitized program

## The problem

CI took 25 to 26 minutes, and tests on real processes failed now and then on its busy cores. Those tests start the program thousands of times, and each of about 3,400 unit tests is a process too.
Under the sanitizers, `pledger --version` took 0.47 s of CPU and 71,000 page faults. The program had 199 MB of data and 169 MB of relocations.

GCC gives each of UBSan's checks a record of its place in the source. AddressSanitizer takes each record for a global variable, pads it, and adds a second record that describes it. At every start the loader relocates all of them, which copies their pages, and AddressSanitizer registers them. At the end the check for leaks reads them all again.

## The options

The sizes are of one large object file.

| Option | Code, data in MB | What it loses |
| --- | --- | --- |
| As it was | 2.37, 2.05 | |
| Fewer stack frames for each allocation, or a smaller quarantine | The same | Reports say less. It saved 10 to 25% of a start, in single runs |
| UBSan traps, and keeps no records | 1.79, 0.02 | Its check of dynamic types, and the message that says what was undefined |
| **No fences around global variables, and a fixed address** | 2.05, 0.46 | A pointer that runs past the end of a global array is no longer reported |

We chose the last. This code's globals are constant tables and texts, which it reads through `std::array`, `std::span` and `std::string_view`. So the sanitized build now also has `_GLIBCXX_ASSERTIONS`, which checks every such index. That also finds an index that is past a vector's size but within its capacity, which nothing found before.
UBSan still checks the indexes of plain arrays. The fuzzers are built with Clang, and keep the fences.

Ten starts took 4.73, 4.59 and 4.83 s of CPU before, and 1.09, 1.04 and 1.09 after, in alternating runs on a busy machine. A start has 8,900 page faults, and the program's data is 46 MB. We did not time the two options apart.

In CI, 3,944 tests took 1,242 s before, and 4,024 took 930 s after, in one run each on different machines of 32 cores. Tests that call many commands gained most: `repeated_steps_test` went from 256 s to 86.
A second reader asks that a release's last checks use one build with the fences on. To make it, take `--param=asan-globals=0` out of `cmake/toolchain.cmake`.
