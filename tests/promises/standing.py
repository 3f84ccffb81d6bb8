"""What the acts and locks in the final ledger have done, at each of its positions."""

import re
from bisect import bisect_left
from dataclasses import dataclass, replace

from promises.chain import Ledger
from promises.parties import PARTIES

# By the first word of an act's title: the list that it changes, and whether it adds to it.
LISTS = {"Suspend": ("suspended", True), "Reinstate": ("suspended", False),
         "Lock": ("locked", True), "Give": ("locked", False), "Retire": ("retired", True)}


@dataclass(frozen=True)
class Standing:
    frozen: bool = False
    suspended: frozenset[str] = frozenset()
    locked: frozenset[str] = frozenset()
    retired: frozenset[str] = frozenset()

    def after(self, title: str) -> "Standing":
        verb, name, *_ = re.split(",? ", title)
        if verb in ["Freeze", "Reopen"]:
            return replace(self, frozen=verb == "Freeze")
        if verb not in LISTS:
            return self
        field, adds = LISTS[verb]
        names = getattr(self, field)
        return replace(self, **{field: names | {name} if adds else names - {name}})

    def bars(self, party: str) -> list[str]:
        """The reasons for which its draws and grants are refused."""
        return ["frozen"] * self.frozen + ["suspended"] * (party in self.suspended | self.retired)


class Standings:
    def __init__(self, ledger: Ledger) -> None:
        changes = [(act.position, act.title) for act in ledger.acts]
        changes += [(row.position, f"Lock {party.name}") for row in ledger.rows.values()
                    if row.lock for party in PARTIES if party.name.encode() in row.lock]
        self.positions = sorted(position for position, _ in changes)
        self.states = [Standing()]
        for _, title in sorted(changes):
            self.states.append(self.states[-1].after(title))

    def since(self, position: int) -> list[Standing]:
        """The one under which that position was judged, and all later ones."""
        return self.states[bisect_left(self.positions, position):]

    def between(self, first: int, last: int) -> list[Standing]:
        """Those under which these two positions and all between them were judged."""
        return self.states[bisect_left(self.positions, first):bisect_left(self.positions, last) + 1]

    def at(self, position: int) -> Standing:
        return self.since(position)[0]
