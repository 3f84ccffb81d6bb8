# WIRE-8: a row that could not be read passed for a missing one

**Found by** the trial of the known bugs.

**How it showed.** With one bad block in `wallet.db`, a returned payment read as awaiting, with exit 0 and `/readyz` saying `ready`.

**Cause.** `Engine::payment_of` turned the store's error into "none". A reading of every use of the store found the same in a history entry's payment, in what a bank did not keep of a release,
in a file's count of rows left out, and in the wording of a refused draw. Beneath them was a worse case: SQLCipher reads a damaged page as zeros, so the end of a long value could be wrong with no error at all.

**Fix.** The store checks each page that it reads, and remembers for good that a read has failed. From then on it saves nothing, so no decision that followed from the missing row lasts.
Every reply of the API passes one gate, which then sends `storage` in its place, or `no_answer` for a call that changes something, and breaks off any stream. `/readyz` says `storage`.

**Not chosen.** Passing a `Result` up from each of those five places would change the contracts' interface and every view, and the next dropped error would bring the bug back. They keep their defaults, which can no longer leave the wallet.

**Cost.** One more HMAC for each page that is not in the cache. After a failed read the wallet answers nothing from its store until it is restarted or restored.

**Tests.** `Readiness.ARowThatCannotBeReadIsNotShownAsADefault` fails without the gate. `DatabaseFaults.NoDamagedPageGivesAWrongValueOrPassesForABackup` gets a wrong value without the check of pages.
