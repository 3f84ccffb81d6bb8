# NODE-71: a validator crashed while it chose a co-signer

**Fixed,** and never released. `scripts/faults tour --seed 2 --validators 10 --regions bench/regions.json` found it, just after a split healed.

The choice sorted peers by their expected round trip, which included how long a ping had been unanswered. That grew with the real clock during the sort, so a peer compared as less than itself, and `nth_element` left its range.
Virtual time stands still within a task, so no story or simulator could show it.

Distances now change only at a tick or an answer. Taking a copy before that one sort would have left other callers that ask twice. `Distances.DoNotChangeBetweenTicks` holds it.
