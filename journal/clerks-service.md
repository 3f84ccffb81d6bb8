# The clerks' service

## Approvals sit in front of the wallet

A request above the threshold could be proved at once and held before sending, to save the approver a
second. But a proof is good for 64 seals, about 16 s, and holds notes meanwhile, while an approver takes
minutes. So nothing is proved or reserved until approval. This was reasoned, not built both ways.

The approver restates the request's content instead of naming an id. An id would have needed a hash
of the same content to be safe against a withdrawal and re-entry, and the restated form can be read in
a script. One class, `Desk`, is the only way to the wallet, for single requests, files and second tries.

At first an administrator could get round the rule alone, by raising the amount or by making a second
account. Such changes now need an approver's consent. We do not hold the change to apply it later, which
would mean keeping a password's hash and showing a new token to the wrong person. We keep only its
description, and the administrator repeats the call. A party whose approvers have all gone is not
locked out, since the wallet's operator, who has the seed anyway, can remove the amount.

## A file is saved whole, then fed in slices

The wallet can enter a file in one call, but that looks up every row on its one loop. We save the file,
answer, and feed it 500 rows at a time, saving the cursor with each slice. The first pause between slices
was 1 ms. With a file of 100,000 rows and free proofs, a colleague's draw entered at the start then took
3.6 s; we take it that each of the draw's many turns of the loop met a slice. With 25 ms, the first draw
during each of ten such files took 0.5 to 1.0 s, though the worst of some 800 draws took 2.3 s. The 3.6 s is one run, and all are from a shared machine with a load average near 60, so only the size of the difference means much.

An import's tally is not saved while it is open. After a restart its rows are looked up again, so the
tally cannot disagree with the wallet.

## The history is the event log

Events could have had a queue of their own, with pending and awaiting-approval states in it. Reading the
history from a cursor needs no second store and no retention rule, and its ids survive a restore from the
seed. The price is that the stream has only what the ledger holds, up to a seal after the answer.

## A statement that ended "now" lost the last request

A test entered a draw, got `committed`, and found the statement without it. An entry is dated by its
seal, which comes up to 250 ms after the commit, so it lay after the wallet's "now". The statement added
up and was still wrong. A period with no stated end now reads to the end of the history.

A statement is made whole before it is sent, so that a failure is an error and never a short file. For
a million entries as JSON, one string took the wallet from 0.3 GB to 1.6 GB; in parts of 1 MiB it
peaks at 0.8 GB. Both take 11 to 15 s. Streaming would need the server to tell when a client has room.

## Smaller choices

- **Metrics need a token.** Counts of a party's requests are the kind of thing that the ledger hides.
- **The page polls** every 2 s and does not use the event stream, since it also shows pending and held
  requests, which the stream lacks. A clerk's own answer comes back on the call that entered it.
- **No framework and no build step.** Every element is made by one function that turns strings into
  text nodes, and the content security policy requires Trusted Types, so a later `innerHTML` fails loudly.
- **Each wallet's cookie has its own name**, since browsers share cookies between a host's ports and a
  local cluster runs many wallets on one host.
- **Sign-in pauses are for a name and a source.** They were first for the name alone, so whoever guessed
  without stopping kept that clerk out. Addresses alone fail behind a proxy, and a cookie alone fails on
  a new machine, so both count.
