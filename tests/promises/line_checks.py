"""What banks' lines and payments promise. README.md has each by its name."""

from collections import Counter

from promises.evidence import Cases, Entry, Evidence, group
from promises.parties import PARTIES, to_cents
from promises.record import Decision, LinesRead


def answers_of(seen: Evidence, bank: str) -> dict[str, list[Entry]]:
    return group([one for one in seen.books[bank].entries if one.operation in ["accept", "return"]
                  and one.status == "committed" and not one.received], lambda one: one.ref)


def payments_are_decided_once(seen: Evidence) -> Cases:
    answers = {party.name: answers_of(seen, party.name) for party in PARTIES}
    for of_bank in answers.values():
        for entries in of_bank.values():
            yield len(entries) == 1, entries
    for decision in seen.record.of(Decision):
        if decision.has_committed:
            entries = answers[decision.party].get(decision.payment, [])
            yield [entry.operation for entry in entries] == [decision.verb], (decision, entries)


def lines_agree(seen: Evidence) -> Cases:
    """Both sides and all copies show one line, whose `paid_out` follows from the bank's history."""
    paid_out: Counter[tuple[str | None, str | None]] = Counter()
    banks = [party.name for party in PARTIES if not party.bank]
    for bank in banks:
        for one in seen.books[bank].entries:
            if one.status != "committed" or one.received:
                continue
            if one.operation == "accept":
                paid_out[bank, one.counterparty] += one.amount
                paid_out[one.counterparty, bank] -= one.amount  # If that is a bank too.
            elif one.operation == "pay" and one.counterparty not in banks:
                paid_out[bank, one.counterparty] -= one.amount
    first: dict[tuple[str, str], list[object]] = {}
    for read in seen.record.of(LinesRead):
        for side, way in [("lines", 1), ("borrowed", -1)]:
            for line in read.book[side]:
                bank, borrower = (read.party, line["member"])[::way]
                shared = [line[name] for name in ["limit", "paid_out", "awaiting", "available"]]
                yield (first.setdefault((bank, borrower), shared) == shared
                       and to_cents(line["paid_out"]) == paid_out[bank, borrower]), (bank, line)


CHECKS = [payments_are_decided_once, lines_agree]
