# BOOK-3: a busy copy starves another

**Found by** the tester of the fix of BOOK-3. Release 0.5 does the same.

**How it shows.** One copy of a bank's wallet booked ten paybacks a second, and another one a second. After 40 s, none of the second's first 20 had an answer. That was so on different lines too. They commit once the stream stops.

**Cause.** Copies compete for the notes that hold cash, and now for serials. The winner learns of its commit first, so it is also first with the next proof. It never hears of the loser.

**Tried, and not kept.** A copy whose request had kept losing for 4 s sent an empty transaction, and the others then sent nothing for 8 s, doubling up to 32 s. That cured this case. A mark is empty too, and had to be told from it by its salt.
But in the mixed fault run, where both copies get the same requests, the bank's requests then waited up to 57 s, against 2 s without it. That is the sum of three pauses, so both copies may have given way at once. The cause was not found.

**Fix.** A copy whose request has kept losing for 3 s sends a knock, as before, but four things differ. A knock is a request key of its own, so no other transaction is taken for one. It says how long it holds, and only its sender lengthens that.
Its sender withdraws it as soon as it has nothing left to send. And the others still send what they have begun, and all that needs no serial or note.
The first design had no withdrawal. Where both copies get the same requests, the winner answers the loser's, so nothing ever ended the pause. That is the likely cause of the 57 s.

**Cost.** Two empty transactions for each turn. The busy copy waits for up to 8 s, or longer where the other's proofs are slow.

**Test.** `Loans.ACopyWithAStreamOfPaybacksLetsAnotherCopyHaveItsTurn` failed before.

The design that was tried and not kept is [a patch](../a-copy-that-gives-way.patch).

**The tester of the fix** ran two streams of wires at one copy, against a copy whose proofs took 50 times as long, and killed that one while it waited. Every wire committed once, the busy copy waited at most 6.5 s, and no knock was in its history. The test lost only its mark.
