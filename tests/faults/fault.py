"""What a fault is: it chooses its victims, does its harm, yields, and undoes it."""

import random
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import TypeVar

from faults.harms import Lasting
from faults.rig import Rig
from promises.processes import Part

Victim = TypeVar("Victim", bound=Part)
CHOOSING = threading.Lock()


@dataclass
class Chance:
    rig: Rig
    dice: random.Random
    taken: set[Part] = field(default_factory=set)  # By this fault or by others.
    chosen: list[Part] = field(default_factory=list)
    is_alone: bool = False

    def expect(self, holds: Callable[[], object], what: str) -> None:
        """What must come about while the fault lasts. In a storm, another may rightly stop it."""
        if self.is_alone:
            self.rig.recorder.expect(holds, what)

    def some(self, parts: Sequence[Victim], count: int) -> list[Victim]:
        """Mostly with the leader first."""
        leader = self.rig.leader() if self.dice.random() < 0.7 else None
        shuffled = sorted(self.dice.sample(parts, len(parts)), key=lambda part: part is not leader)
        with CHOOSING:
            victims = [part for part in shuffled if part not in self.taken][:count]
            self.taken.update(victims)
        self.chosen += victims
        return victims

    def release(self) -> None:
        self.taken.difference_update(self.chosen)

    def minority(self) -> list[Part]:
        return self.some(self.rig.validators, self.dice.choice([1, self.rig.minority]))

    def sides(self, count: int) -> tuple[list[Part], list[Part]]:
        side = self.some(self.rig.validators, count)
        return side, [part for part in self.rig.validators if part not in side]


@dataclass(frozen=True)
class Fault:
    name: str
    act: Callable[[Chance], Lasting]
    lane: str  # Faults of one lane never overlap.
    keeps_quorum: bool  # Then, if it comes alone, service must go on throughout.
    weight: int  # In a storm's choice.
    brings: str  # The occasion that it gives some promises, if any: see promises/plan.py.

    @contextmanager
    def lasting(self, chance: Chance) -> Iterator[None]:
        yield from self.act(chance)


FAULTS: list[Fault] = []
Act = Callable[[Chance], Lasting]


def fault(lane: str, keeps_quorum: bool = True, weight: int = 1,
          brings: str = "") -> Callable[[Act], Act]:
    def enlist(act: Act) -> Act:
        FAULTS.append(Fault(act.__name__, act, lane, keeps_quorum, weight, brings))
        return act
    return enlist
