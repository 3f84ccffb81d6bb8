# Storing an upload

## One large value

The first release kept an upload's rows as one value in the wallet's store. In 2 of 10 tries a file of
200,000 rows took 14 minutes and read 459 GB, while single draws waited 10 s. All tables share one SQLite
tree, ordered by key, and SQLite loads a whole overflowing record to compare its key. Our reading is that
the slow tries were those in which that record lay on the search path of the busy tables.

One row to a value would put 200,000 writes in the transaction that accepts the file, while other calls
wait. A slice of 500 rows to a value would still span several pages. We took chunks of 32 rows, about a
quarter of a page. We did not build the other two.

With a 20 ms prover, on a machine that was busy with other work, 50,000 rows took 61 s and read 0.4 GB, and
200,000 took 190 s and read 2.7 GB. Single draws beside them took 0.6 s at worst. That is one finished run of
each; a unit test holds the size of the values.

## A result that stays true

The first release saved each failed row with its answer, so the result went stale when a row later
committed. Now the rows are kept, and a result looks each one up, a slice at a time. Only the counts are
stored. The list of uploads is polled, so counting afresh each time would cost too much: instead each row
that did not commit is filed under its request, and moves between the counts when that request gets a new
answer.

Retrying the refused rows could have reopened the upload. Its counts are rebuilt after a restart by going
through its rows, which would then need a second cursor and a saved starting count. A retry is instead an
upload of its own, so it gets order, approvals and restarts from the same code.

## What became of a file's payments

An upload's counts stopped at `committed`, so a file whose payment the bank had returned read as a success.
A bank may answer weeks after the file has finished.

| Option | Why not, or why |
| --- | --- |
| Save the counts, and change them at each answer | Older imports would have none. In a group, a leader on release 0.2 would miss answers, and the counts would stay wrong |
| Look up every row at each call | The page asks every two seconds, and a file may have 200,000 rows |
| Read the rows once, and keep in memory those that can still change | Chosen. Later calls compare them with the book's open payments, and read only those that have moved |

A payment shows as over its line only once its seal is read, which is after its outcome. So a call waits for
that seal, or `pledger import` could exit 0 just before the counts changed.
