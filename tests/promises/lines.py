"""A bank's lines, worked out from its history by the rules of docs/clerks/lines.md."""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from promises.evidence import Book, Entry, place_in
from promises.parties import PARTIES

BANKS = [party.name for party in PARTIES if not party.bank]


@dataclass
class Line:
    limit: int = 0
    paid_out: int = 0
    awaiting: int = 0
    cut: int = 0
    stopped: bool = False

    def available(self) -> int:
        return 0 if self.stopped else max(self.limit - self.paid_out - self.awaiting - self.cut, 0)


class Lender:
    def __init__(self, bank: str) -> None:
        self.lines: dict[str, Line] = defaultdict(Line, {
            party.name: Line(party.room + party.drawn) for party in PARTIES if party.bank == bank})
        self.within_line: set[str] = set()  # The payments that were so when they came.
        self.undecided: set[str] = set()
        self.payers: dict[str, str | None] = {}
        self.overtaken: set[str] = set()  # Undecided at a stop, or at a cut that left too little.
        self.excess: Counter[int] = Counter()  # Room that it has yet to return, by position.

    def apply(self, entry: Entry) -> None:
        if entry.status == "committed" and entry.counterparty:
            line = self.lines[entry.counterparty]
            (self.receive if entry.received else self.send)(entry, line)

    def receive(self, entry: Entry, line: Line) -> None:
        if entry.operation == "release":
            kept = min(entry.amount, max(line.limit - max(line.paid_out + line.awaiting, 0), 0))
            line.limit -= kept
            line.cut -= min(line.cut, kept)
            self.excess[entry.position] += entry.amount - kept
        elif entry.operation == "pay":
            self.undecided.add(entry.payment)
            self.payers[entry.payment] = entry.counterparty
            if entry.amount <= line.available():
                self.within_line.add(entry.payment)
                line.awaiting += entry.amount
        elif entry.operation == "accept":  # Another bank took this one's cash.
            line.paid_out -= entry.amount
        elif entry.operation == "cancel":
            line.paid_out += entry.amount

    def send(self, entry: Entry, line: Line) -> None:
        if entry.operation == "grant":
            line.limit += entry.amount
        elif entry.operation == "pay" and entry.counterparty not in BANKS:
            line.paid_out -= entry.amount
        elif entry.operation in ["accept", "return"]:
            self.undecided.discard(entry.ref)
            line.awaiting -= entry.amount * (entry.ref in self.within_line)
            line.paid_out += entry.amount * (entry.operation == "accept")
        elif entry.operation == "cancel":
            line.paid_out -= entry.amount
        elif entry.operation == "return-release":
            self.excess[place_in(entry.ref)[0]] -= entry.amount
        elif entry.operation in ["stop", "resume"]:
            line.stopped = entry.operation == "stop"
        elif entry.operation == "cut":
            line.cut += min(entry.amount, max(line.limit - line.cut, 0))
        is_short = line.paid_out + line.awaiting + line.cut > line.limit
        if entry.operation == "stop" or (entry.operation == "cut" and is_short):
            self.overtaken |= {payment for payment in self.undecided
                               if self.payers[payment] == entry.counterparty}


def line_over_time(bank: str, book: Book, borrower: str,
                   figure: Callable[[Line], int]) -> list[int]:
    """A figure of the line after each prefix of the bank's entries, like `Book.states`."""
    lender = Lender(bank)
    amounts = [figure(lender.lines[borrower])]
    for entry in book.entries:
        lender.apply(entry)
        amounts.append(figure(lender.lines[borrower]))
    return amounts
