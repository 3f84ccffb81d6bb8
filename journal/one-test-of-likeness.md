# One test of likeness, at every door (ANSWER-52, CELL-16)

## The problem

A reference makes a repeat a repeat, and people and spreadsheets respell references. Release 0.6 had three tests for that.

| Door | What it took for alike |
| --- | --- |
| A single request, a call of many, and a retry's row at its turn | Only other spacing or punctuation |
| A file's row, against the wallet's requests | Also lost zeros, prefixes, accents and digits ([no-guesses-in-files](no-guesses-in-files.md)) |
| Two rows of one file | The first, and the second only for plain references |

So a corrected row `417` passed its upload, a colleague typed `000417`, and the retry financed the invoice again (ANSWER-52). The same pair passed whenever the second of the two was typed. And a retry did not know which rows its clerk had stated to be different (CELL-16).

## The decision

`notes/likeness` is the only test. A reference has an *outline*, which is its letters and its numbers without punctuation and needless zeros. It also has *remains*: the outlines that it would have without a prefix, without all but one number, and so on. Two references are alike if their outlines are equal, or if one's outline is among the other's remains.

An upload still has more evidence than a typed request: a known reference in another cell of the row, and the file's encoding. Those are facts of the file, and no second test of references.

The hard part is to find the like references of a single request without reading the history, which takes a quarter of a second for each 100,000 entries.

| Option | Outcome |
| --- | --- |
| An index in the store, by outline and remains | Not built. It adds about four scattered writes and as many reads to every request, on the main job's path |
| A filter in memory, and the history on a hit | Not built. It needs about 20 bytes for each request ever made, and a reading of the history at each start |
| Narrow the upload's test to what patterns of spacing can find | Rejected. `INV-2027-0417` and `417` would pass again |
| Patterns, filled with the request's digits | Chosen. It extends what 0.6 did for spacing |

The store keeps each *pattern* once, such as `INV-2027-0###`. A pattern keeps leading zeros and years, so the next reference of a series fits no pattern but its own, and costs no read and no write. `417` fills that pattern completely, which gives one look-up.
Where digits stay open, as in `C##-417`, the search leaps through the ordered keys, from each reference in use to the next text that could match.

A seeded test compares the search with brute force, over references that were made to collide. Its only finding was a bound on the leaps that was too tight.

## The doors

- **A retry** heeds `different_rows`, which the upload saves with the time. The statement covers what had been entered by then, so a lookalike that comes later still turns the row away. Rows of the same file were compared at the upload, and are not compared again.
- **An approval** asks about a lookalike that another copy of the wallet has entered, since neither clerk could know of the other. So does a try again with unchanged content.
- **A try that failed** no longer hides an earlier one that stands, nor the reverse.
- We considered asking the approver about every lookalike. A program that approves would then stop at each request that a clerk had already stated to be different.

## Costs and bounds

- A program that uses both `17` and `INV-17` for equal amounts now gets `lookalike`, and must send `different`. The changelog has the step.
- Two references whose letters outside ASCII differ are no longer alike in themselves, so `合-5` and `同-5` pass. An upload still holds them back if an encoding explains the difference.
- A code such as a UUID is like only its spellings with other punctuation. All such codes of one shape share a pattern, which also [made long files of them quicker](bugs/ANSWER-53-a-long-file-of-uuids.md).
- A bare number is tried against the first 4,096 patterns of an operation, and against 1,024 values of the digits that stay open. Beyond that, only an upload finds that it is a *part* of a longer reference. Zeros, punctuation and prefixes have no such bound.
- The first start of 0.7 reads the keys of all answers once, to make the new patterns.

**Tests.** `bug_ANSWER_52_` and `bug_CELL_16_` in `tests/bugs/correction_bugs_test.py` fail with 0.6. `Lookalike.EveryDoorHasTheSameTest` tries ten pairs both ways round at four doors. `Lookalike.ARetry…`, `TypedAgain.*` and `SpellingsTest.*` have the rest.
