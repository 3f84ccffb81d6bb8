# The ledger's time at a wallet

**The problem.** Loans are dated by seals, but a wire is dated by its entry, and an idle ledger makes no seals. The wallet took the later of its own clock and its last seal, and corrected a wire's time of entry in its turn, by the error that the clock had then.
That overcharged with a fast clock ([BOOK-17](bugs/BOOK-17-a-fast-clock-dates-a-wire-in-the-future.md)), and undercharged with one that was put right ([BOOK-18](bugs/BOOK-18-a-mended-clock-dates-a-wire-back.md)).

**What was chosen.** An old seal only bounds the time from below. So a bank's `LedgerClock` believes the calendar if a new seal is within a second of it, and otherwise has a seal closed, as statements do. It sees a jump by comparing the calendar with the steady clock.
While it is in doubt, calls wait up to two seconds, no transaction is planned, and requests that need a date are not taken. So a time of entry is right when it is saved, and is never corrected.

**Options.** The last three were built.

| Option | Why not |
| --- | --- |
| Validators state the time in each reply | It needs no seal. But one wrong or lying validator would move interest, and release 0.5 would not answer |
| Ask for a seal only when a wire needs it | The empty seal would show a relay that the next transaction is a wire |
| Take the wire in doubt, and date it once the seal has come | A restart in between loses the steady clock, and the guess is back |
| Put `entered_ms` itself on the ledger's time | It is compared with removals and restores, which are dated before any seal is read. The audit trail also moves it ahead for good once the clock has been ahead. That keeps their order, and now dates no money |
| Be `ready` only when sure | A host's wallet must wake without waiting for a seal, and its test failed |
| Check every member's clock | Each start of an exporter's wallet cost a seal, a host needed one check for all of its wallets, and a flooded light wallet's draw waited 9.7 s where its test allows 4. Only banks date money and stamp lines |
| Put the check off on a ledger that has only its founding seal | The doubt then began in the middle of an upload, which got `catching_up` |

**Cost.** A bank's wallet that starts on an idle ledger has one empty seal closed, and its first call and transaction wait for that. While it is in use it has one more closed after each idle hour, or [each minute if its calendar looks fast](bugs/BOOK-19-a-bank-keeps-a-time-that-was-held-back.md).
After a jump in an outage, wires and value dates get `catching_up` until the outage ends. A wrong clock costs one more row in the store for each open request.
A stop is never turned away. One that is entered in doubt is dated by the steady clock after a jump, and by the calendar if the ledger was lost just after a start.

**What goes by the calendar still.** Since 0.7, an exporter whose line has a tenor or an expiry [checks its clock too](bugs/BOOK-17-a-fast-clock-dates-a-wire-in-the-future.md). Any other exporter's reports go by its calendar, and nothing that it decides does. Governance takes the earlier of the calendar and the seal on purpose, as a check on validators that lie about the time. If the validators' own clocks jump on an idle ledger, a running wallet learns of it only from the next seal.
