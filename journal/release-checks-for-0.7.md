# The release checks for 0.7

CI runs only fixed seeds, on a machine that has every package, and without ThreadSanitizer. These are the longer runs, as [for 0.5](release-checks-for-0.5.md).
They shared a 32-core machine whose load was between 40 and 190, so they say nothing about speed. Each names its commit, and most ran before the release's last changes.

## Found and fixed

| By | Fault | Fix |
| --- | --- | --- |
| `scripts/race-check` | It did not compile. The test cluster had begun to use Asio without the settings of `net`, and GCC refuses Asio's fences under ThreadSanitizer | Both use the same settings |
| The fuzzers `pool_requests` and `messages` | A bank could send a reversal that made its borrower's disclosure unreadable | [BOOK-95](bugs/BOOK-95-a-reversal-could-spoil-a-borrowers-disclosure.md) |
| The fuzzer `summary` | A summary was read though its first byte named format 4 and its header format 3. Its content was still checked. Scan files already had a later check of that byte | `read_header` refuses any such file. `SummaryTest.ItsFirstByteMustBeItsHeadersFormat` failed before |
| The fuzzer `relay` | The tests' stand-in for a validator threw when asked for a summary from the genesis. The relay was not at fault | The stand-in gives that summary |

`pool_requests` had also required the API to show every detail, though since 0.6 it leaves out the marks that a wallet sets by itself. It now requires a disclosure to have them all, and the API to have the rest. `messages` had only required some JSON, and now makes the same two checks.

## Planted bugs that had gone blind

All 77 patches applied, but five were no longer found. The simulator's had not been hunted for 0.6.

| Planted bug | Missed by | Why | Now |
| --- | --- | --- | --- |
| `book-past-a-parked-row` | 10,000 histories | The judge's model had been loosened to let paybacks that state their shares pass each other. That also excused one that passed a payback which awaited approval | The excuse holds only once the earlier one has been approved. Seed 397 finds the bug |
| `count-a-hung-follower` | 2,900 seeds | Since [PEER-15](bugs/PEER-15-an-idle-hung-disk-counted.md), such a follower also says that it is stuck | The patch takes out both guards, and seed 5 finds it |
| `lead-from-before-a-change` | 2,900 seeds | The simulator puts back no more old disks than the bound allows. We think that [PEER-4's fix](bugs/PEER-4-two-old-disks-of-five-reversed-a-draw.md) now covers those cases by itself | The patch names stories with more old disks, of which three fail |
| `pass-a-dropped-transaction`, `pass-on-an-unconfirmed-view` | 4,700 and 5,000 histories | A request that has been passed is now bound, so it ends as `overtaken` and breaks no order. **The model does not notice that this was needless** | The patches name the stories `RoomThatIsGone`, of which two and three fail |

The hunt also met a history that failed with nothing planted, `judge_sim 2168`. e139ee7f dealt with it.

## Runs

The table of runs follows once they have ended.

## Fuzzers for the new parsers

Banks' ISO 20022 files, a provider's tokens and format 4's messages already had fuzzers. `archive_object` is new, and reads an archive's objects, the words of its names and the replies of S3. So is `proxy_header`, for the PROXY protocol.
`business` gets through only about 100 inputs in two minutes, since each is a whole story, so its run shows little.
