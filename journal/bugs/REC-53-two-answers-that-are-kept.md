# REC-53: a payment's id must be typed as it is, and a command may call its own entry a repeat

**Kept by design. Found by** the trial of the record of requests.

- An acceptance whose id has a leading apostrophe or an en dash gets `bad_ref`, though those do not count in a clerk's own references. An id is the wallet's text and not a clerk's, and the refusal enters nothing. In a file its message wrongly names the counterparty.
- A command whose first answer was lost sends its request again, and then prints `repeat: true`. That is true of the second call, as it is for any program that retries. Nothing depends on it, since `wire.by` alone says who wires.

The first was fixed as [ANSWER-26](ANSWER-26-a-payments-id-had-to-be-typed-exactly.md). The second stays, since it is true.
