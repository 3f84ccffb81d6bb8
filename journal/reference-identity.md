# What makes two references the same

A request's marker is made from its reference, so whatever decides that two spellings are one reference
decides whether a retry draws twice.

## The installed ICU decided it

The first release normalised with whatever ICU was installed. We ran it over every code point, each in
five contexts, under ICU 72 and ICU 78.3: 108 code points gave different results. Most were unassigned
in Unicode 15.0, and so passed through unchanged. The others are old letters, such as U+0264, that later
gained a capital.

| Option | Why not, or why |
| --- | --- |
| Refuse characters that are new since 15.0 | The release accepted them, so they may be on the ledger. It also does nothing for U+0264 |
| Ship our own tables | Certain, but a second implementation of Unicode to keep |
| Filter by age: leave newer characters alone, and never produce one | Chosen. Unicode's stability policy covers the normalisation and case folding of assigned characters |

With the filter, the same 5.6 million inputs give the release's results under both versions. The filter
must include the ranges that were reserved as invisible: they have no age, yet ICU 72 drops them.
The policy does not cover which characters are invisible, so a unit test pins a digest of the results,
and fails if a future ICU changes any.

## Guards and dashes

`="004417"`, `'004417` and `A‑1` with a non-breaking hyphen were each drawn a second time. Folding them in
the normal form would have changed the identity of references already on the ledger, and so caused the
very fault for those. Stripping guards only in files would have left the page and the API open. Looking up
a fixed list of variants misses a reference with two kinds of dash, which is what a word processor makes.

So the identity stays, and the wallet's desk gives each new request the plain form. A small table leads
from a plain form to any other spelling that the ledger has. It is filled by the store's upgrade, and by
reading the ledger after a restore. An exact match comes first, since the ledger may hold both spellings.
