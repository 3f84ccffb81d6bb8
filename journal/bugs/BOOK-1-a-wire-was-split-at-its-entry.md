# BOOK-1: a wire was split at its entry, and never again

**Found by** the testers of loans and of the wallet.

**How it showed.** A corrected file of two wires took the fee and interest once for each row, and overcharged the borrower by 2,625.00. A refused or rejected wire took the next one's charges with it. A wire that was retried, or approved after a correction, kept an old split. The page's Try again added the old charges to the new sum.

**Cause.** The parts replaced the clerk's sum at entry, by a guess of what the requests before it would do. Five places then guessed the wire back from its parts.

**Fix.** A request keeps its sum, as `Details::wired`, until it has an outcome. `Completing` splits it when its transaction is planned, and checks that again before sending. The five guesses are gone. [The decision](../wires-in-their-turn.md) has the design.
The page's dialog asks whether the amount is a whole wire, and shows every part that it sends. A result file takes a row for a wire only if it was one.

The rows that 0.5 saved are made whole again when the store opens. Its pending requests keep their parts, since nothing tells them from a bank's own, and they may have been sent.

**Cost.** A pending wire shows no parts, and a preview's totals are whole wires. A transaction with wires is planned at least twice. A result of undated wires states their days, so uploading it makes a second import, all of repeats.

**Tests.** The first six of `Wires` in `wires_test.cpp` fail on 0.5. `loan_sim` holds random histories to a model that does its own splitting. `loans_page_test` tries a wire again in a browser.
Two tests of `Corrections` expected a wire below an acceptance or a reversal to be turned away. `Wires.ARowIsSplitByTheLoansThatTheRowsAboveItLeave` and `Wires.ColleaguesWiresAndAcceptancesCountInTheLedgersOrder` replace them.

**The tester of the fix** compared some 35 unusual paybacks with 0.5, and read the older tests that changed. The simulator's lenders are stricter, since the wallet's own splitting now runs and nothing falls back to principal. The two deleted `Corrections` tests required refusals that are gone, and `Wires` checks those splits. The changes to `loans_test` and to the random interest test are as strict as before.
One answer is looser than in 0.5. A wire that names no loan counts as a repeat of one that named its invoice, where it was a conflict. It still takes effect once.
