"""The harm that can be done to given parts. Each lasts as long as its `with` block."""

import random
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from itertools import permutations, product
from pathlib import Path

from faults.rig import Rig
from promises.crew import Crew
from promises.processes import Part
from promises.record import Minority, WrongClock
from promises.wallets import Wallet

Parts = Sequence[Part]
Lasting = Iterator[None]


@contextmanager
def killed(parts: Parts, may_have_ended: bool = False) -> Lasting:
    for part in parts:  # So that they go at one moment, as in a power cut.
        part.signal(signal.SIGSTOP)
    for part in parts:
        part.kill(may_have_ended)
    yield
    for part in parts:
        part.start()


@contextmanager
def stopped(parts: Parts) -> Lasting:
    for part in parts:
        part.stop()
    with killed(parts):
        yield


@contextmanager
def paused(parts: Parts) -> Lasting:
    for part in parts:
        part.signal(signal.SIGSTOP)
    yield
    for part in parts:
        part.signal(signal.SIGCONT)


@contextmanager
def stuttering(rig: Rig, parts: Parts) -> Lasting:
    """They run for a tenth of the time, and are never silent for long enough to seem dead."""
    def stall() -> None:
        with paused(parts):
            time.sleep(0.135)
    crew = Crew(rig.tape)
    crew.repeat(stall, 0.015)
    yield
    crew.finish()


@contextmanager
def cut(rig: Rig, links: Sequence[tuple[Part, Part]], minorities: Sequence[Parts] = ()) -> Lasting:
    places = [(source.place, to.place) for source, to in links]
    rig.network.set_cut(places, True)
    start, changes = time.monotonic(), rig.changes
    yield
    # A joiner is on no side, and may give one a majority.
    for side in minorities if changes == rig.changes and changes % 2 == 0 else []:
        rig.tape.add(Minority([*map(rig.id_of, side)], start, time.monotonic()))
    rig.network.set_cut(places, False)


def both_ways(*sides: Parts) -> list[tuple[Part, Part]]:
    return [link for one, other in permutations(sides, 2) for link in product(one, other)]


@contextmanager
def split(rig: Rig, *sides: Parts) -> Lasting:
    minorities = [side for side in sides if 2 * len(side) <= len(rig.validators)]
    with cut(rig, both_ways(*sides), minorities):
        yield


@contextmanager
def slow(rig: Rig, parts: Parts) -> Lasting:
    for part in parts:
        rig.network.set_slow(part.place, True)
    yield
    for part in parts:
        rig.network.set_slow(part.place, False)


@contextmanager
def distant(rig: Rig, parts: Parts, delay_s: float) -> Lasting:
    with ExitStack() as lines:
        for part in parts:
            lines.enter_context(rig.network.delaying(part.place, delay_s))
        yield


@contextmanager
def unanswered(rig: Rig, servers: Sequence[str], names: Sequence[str]) -> Lasting:
    rig.network.names.silences.update(product(servers, names))
    yield
    rig.network.names.silences.difference_update(product(servers, names))


@contextmanager
def hung(rig: Rig, parts: Parts) -> Lasting:
    for part in parts:
        rig.disks[part].set_hung(True)
    yield
    for part in parts:
        rig.disks[part].set_hung(False)


@contextmanager
def bad_sectors(rig: Rig, parts: Parts, choose: Callable[[Part], dict[Path, int]]) -> Lasting:
    """At each chosen file's offset. The parts are restarted, or they might never read them."""
    with killed(parts):
        for part in parts:
            for file, at in choose(part).items():
                rig.recorder.note(f"  {part.name}: a bad sector in {file.name} at byte {at}")
                rig.disks[part].ruin_sector(file, at)
    yield
    for part in parts:
        rig.disks[part].mend_sectors()


@contextmanager
def full(rig: Rig, parts: Parts) -> Lasting:
    for part in parts:
        rig.disks[part].fill()
    yield
    for part in parts:
        rig.disks[part].free()


@contextmanager
def full_and_restarted(rig: Rig, parts: Parts) -> Lasting:
    """A part may refuse to start on a full disk. Then space and another start must be enough."""
    with full(rig, parts):
        time.sleep(1)
        with killed(parts):
            pass
        yield
    time.sleep(1)
    with killed([part for part in parts if part.has_ended()], may_have_ended=True):
        pass


@contextmanager
def wrong_clocks(rig: Rig, parts: Parts, offset_s: int) -> Lasting:
    start = time.monotonic()
    for offset in [offset_s, 0]:
        with killed(parts):
            for part in parts:
                part.clock_offset_s = offset
        if offset:
            yield
    if any(part in rig.validators for part in parts):
        rig.tape.add(WrongClock(offset_s, start, time.monotonic()))


def take_image(rig: Rig, part: Part) -> None:
    with paused([part]):
        while part.is_running():
            time.sleep(0.01)
        rig.disks[part].take_image()


def roll_back(rig: Rig, part: Part) -> None:
    part.store += 1
    rig.disks[part].roll_back()
    if isinstance(part, Wallet):
        part.declare_restored()


def damage(rig: Rig, part: Part, dice: random.Random, pattern: str = "*") -> None:
    part.store += 1
    rig.recorder.note(f"  {part.name}: {rig.disks[part].damage(dice, pattern)}")


def restore_from_seed(rig: Rig, wallet: Wallet) -> None:
    wallet.store += 1
    for file in wallet.data.glob("wallet.db*"):
        file.unlink()
    wallet.declare_restored()
    rig.disks[wallet].take_image()
