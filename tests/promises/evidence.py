"""A record and its final ledger, with the indexes that several checks share."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate
from pathlib import Path
from typing import Any, TypeVar

from promises.chain import Ledger, read_seal, seals_in
from promises.parties import ANSWERS, OUTCOMES, PARTIES, Balances, after, to_cents
from promises.record import Call, HistoryRead, Made, Record, Request
from promises.recorder import LEDGER_FILE, RECORD_FILE, RESTORED
from promises.standing import Standings
from promises.validators import VERDICTS

# A check gives one of these for each case that it examines: whether it held, and the case.
Cases = Iterator[tuple[bool, object]]
Item = TypeVar("Item")
Key = TypeVar("Key")


def group(items: Iterable[Item], key: Callable[[Item], Key]) -> dict[Key, list[Item]]:
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def key_of(request: Request) -> tuple[str, str, str]:
    return request.party, request.operation, request.ref.strip().lower()


class Floor:
    """The most that was known before a given time, from pairs of a time and what it showed."""

    def __init__(self, sightings: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(sightings)
        self.times = [time for time, _ in ordered]
        self.most: list[int] = list(accumulate((value for _, value in ordered), max, initial=0))

    def before(self, time: float) -> int:
        return self.most[bisect_left(self.times, time)]


@dataclass(frozen=True)
class Entry:
    position: int
    operation: str
    received: bool
    ref: str
    amount: int
    counterparty: str | None
    status: str
    reason: str
    payment: str  # Its id, if this is a payment to a bank.

    def is_unasked(self) -> bool:
        """Whether it answers a payment, a release or a cut, and so has no clerk's reference."""
        return self.operation in [*ANSWERS, "cancel"] or self.ref.startswith("cut p")


def entries_in(views: list[dict[str, Any]]) -> list[Entry]:
    return [Entry(view["receipt"]["position"], view["operation"], view["received"],
                  (view["ref"] or "").strip().lower(), to_cents(view["amount"]),
                  view["counterparty"], view["status"], (view["reason"] or {}).get("code", ""),
                  ((view.get("payment") or {}).get("id") or "").lower())
            for view in views if view["operation"] != "opening"]


def place_in(ref: str) -> tuple[int, int]:
    position, index = ref.removeprefix("p").split("-")
    return int(position), int(index)


class Book:
    """A party's entries in the ledger's order. `states[k]` follows the first k of them."""

    def __init__(self, opening: Balances, entries: list[Entry]) -> None:
        self.entries = sorted(entries, key=lambda entry: entry.position)
        self.positions = [entry.position for entry in self.entries]
        self.states = [opening]
        for entry in self.entries:
            moved = (entry.status == "committed") * (-1 if entry.received else 1) * entry.amount
            self.states.append(after(self.states[-1], entry.operation, moved))

    def spendable(self) -> list[Balances]:
        """A bank's `states`, less the cash of undecided payments and the room that it returns."""
        back = {place_in(one.ref)[0]: one.amount for one in self.entries
                if one.operation == "return-release" and not one.received}
        reserved: Balances = (0, 0, 0)
        states = [self.states[0]]
        for entry, state in zip(self.entries, self.states[1:]):
            if entry.received and entry.operation in ANSWERS.values():
                amount = entry.amount if entry.operation == "pay" else back.pop(entry.position, 0)
                reserved = after(reserved, entry.operation, -amount)
            elif not entry.received and entry.operation in ANSWERS and entry.status == "committed":
                reserved = after(reserved, ANSWERS[entry.operation], entry.amount)
            states.append(tuple(held - kept for held, kept in zip(state, reserved)))
        return states

    def count_below(self, position: int) -> int:
        return bisect_left(self.positions, position)


@dataclass
class Evidence:
    record: Record
    ledger: Ledger

    @staticmethod
    def load(folder: Path) -> "Evidence":
        return Evidence(Record(folder / RECORD_FILE),
                        Ledger([read_seal(files) for files in seals_in(folder / LEDGER_FILE)]))

    @cached_property
    def standings(self) -> Standings:
        return Standings(self.ledger)

    @cached_property
    def made(self) -> dict[str, Made]:
        return {made.id: made for made in self.record.of(Made)}

    @cached_property
    def calls_of(self) -> dict[str, list[Call]]:
        return group(self.record.of(Call), lambda call: call.transaction)

    def answered(self, *answers: str) -> list[Call]:
        return [call for call in self.record.of(Call) if call.answer in answers]

    @cached_property
    def requests_of(self) -> dict[tuple[str, str, str], list[Request]]:
        return group(self.record.of(Request), key_of)

    @cached_property
    def outcomes(self) -> list[Request]:
        return [one for one in self.record.of(Request) if one.status in OUTCOMES]

    @cached_property
    def taken(self) -> Floor:
        """How many positions some client had been told were taken."""
        return Floor([*((call.done, call.position + (call.answer == "committed"))
                        for call in self.answered("confirmed", *VERDICTS)),
                      *((request.done, request.position + 1) for request in self.outcomes)])

    @cached_property
    def books(self) -> dict[str, Book]:
        """What the ledger holds for each party, as a wallet with nothing but the seed read it."""
        restored = {read.party: entries_in(read.entries) for read in self.record.of(HistoryRead)
                    if read.is_last and read.wallet.endswith(RESTORED)}
        return {party.name: Book(party.opening(), restored.get(party.name, []))
                for party in PARTIES}

    @cached_property
    def entries_of(self) -> dict[tuple[str, str, str], list[Entry]]:
        found = defaultdict(list)
        for party, book in self.books.items():
            for entry in book.entries:
                if not entry.received and not entry.is_unasked():
                    found[party, entry.operation, entry.ref].append(entry)
        return found
