"""The faults of a group's members. They run only if some wallet or the host is a group."""

import shutil
import time
from collections.abc import Callable
from functools import partial
from itertools import product
from pathlib import Path

from faults import harms
from faults.disk import used_offset
from faults.fault import Chance, fault
from faults.harms import Lasting, killed
from faults.rig import Rig
from promises.groups import Trio
from promises.processes import Part
from promises.program import PLEDGER, run

LANE = "groups"


def choose(chance: Chance) -> tuple[Trio, Part, list[Part]]:
    """A group that is whole, a victim that is mostly its leader, and the other two."""
    group = chance.dice.choice(chance.rig.groups)
    chance.rig.recorder.expect(group.is_whole, f"{group.name} to be whole")
    leader = group.leader() if chance.dice.random() < 0.7 else None
    victim = leader or chance.dice.choice(group.members)
    chance.chosen.append(victim)
    return group, victim, [member for member in group.members if member is not victim]


def await_leader(rig: Rig, group: Trio, among: list[Part]) -> None:
    rig.recorder.expect(lambda: group.leader() in among, f"the rest of {group.name} to go on")


def replace(chance: Chance, victim: Part, rest: list[Part]) -> None:
    new = victim.folder / "successor"
    run(PLEDGER, victim.kind, "group", "replace", "--config", chance.dice.choice(rest).config,
        "--member", victim.name.split()[-1], "--address", str(victim.place), "--into", new)
    disk = chance.rig.disks[victim]
    disk.wipe()
    shutil.copytree(new / "data", victim.data, dirs_exist_ok=True)
    shutil.rmtree(new)
    disk.replaced_at = time.monotonic()
    disk.take_image()


def roll_back(chance: Chance, victim: Part, rest: list[Part]) -> None:
    """An image that knows neither of the others' keys is replaced, as if they had moved too."""
    disks = chance.rig.disks
    disks[victim].roll_back()
    if all(disks[other].replaced_at > disks[victim].imaged_at for other in rest):
        replace(chance, victim, rest)


def a_store(chance: Chance, victim: Part) -> Path:
    """Of a host, the register, the mail or a hosted wallet's."""
    if victim.kind == "wallet":
        return victim.data / "wallet.db"
    return chance.dice.choice(sorted(victim.data.rglob("*.db")))


def delete_store(store: Path) -> None:
    for file in store.parent.glob(f"{store.name}*"):
        file.unlink()


def lose_disk(chance: Chance, lose: Callable[[Part, list[Part]], None]) -> Lasting:
    group, victim, rest = choose(chance)
    if chance.dice.random() < 0.7:  # Otherwise it keeps a much older one.
        harms.take_image(chance.rig, victim)
    time.sleep(chance.dice.uniform(0.2, 1.5))
    with killed([victim]):
        lose(victim, rest)
    yield
    chance.rig.recorder.expect(group.is_whole, f"{victim.name} to be trusted")


@fault(LANE)
def kill_a_member(chance: Chance) -> Lasting:
    group, victim, rest = choose(chance)
    with killed([victim]):
        await_leader(chance.rig, group, rest)
        yield


@fault(LANE)
def pause_a_member(chance: Chance) -> Lasting:
    group, victim, rest = choose(chance)
    with harms.paused([victim]):
        await_leader(chance.rig, group, rest)
        yield


@fault(LANE)
def cut_off_a_member(chance: Chance) -> Lasting:
    """It still reaches its clerks and the ledger."""
    group, victim, rest = choose(chance)
    with harms.cut(chance.rig, harms.both_ways([victim], rest)):
        await_leader(chance.rig, group, rest)
        yield


@fault(LANE)
def cut_a_member_off_from_the_relays(chance: Chance) -> Lasting:
    group, victim, rest = choose(chance)
    with harms.cut(chance.rig, list(product([victim], chance.rig.relays))):
        await_leader(chance.rig, group, rest)
        yield


@fault(LANE)
def deafen_a_member(chance: Chance) -> Lasting:
    _, victim, rest = choose(chance)
    with harms.cut(chance.rig, list(product(rest, [victim]))):
        yield


@fault(LANE)
def fill_a_members_disk(chance: Chance) -> Lasting:
    with harms.full(chance.rig, [choose(chance)[1]]):
        yield


@fault(LANE)
def hang_a_members_disk(chance: Chance) -> Lasting:
    """The victim may fall silent, which is no false sign."""
    group, victim, rest = choose(chance)
    with harms.hung(chance.rig, [victim]):
        chance.expect(lambda: group.leader() in rest, f"the rest of {group.name} to go on")
        chance.expect(lambda: [one["may_fail"] for one in group.statuses() if one]
                      in [[0, 0], [0, 0, 0]],
                      f"every member of {group.name} to show that no more may fail")
        yield


@fault(LANE)
def ruin_a_members_sector(chance: Chance) -> Lasting:
    """The first, which every start reads, or any other of its store."""
    group, victim, _ = choose(chance)
    store = a_store(chance, victim)
    at = chance.dice.choice([0, used_offset(store, chance.dice)])
    with harms.bad_sectors(chance.rig, [victim], lambda _: {store: at}):
        chance.expect(group.is_whole, f"{victim.name} to be trusted")
        yield


@fault(LANE)
def copy_a_store_over_a_poor_link(chance: Chance) -> Lasting:
    group, victim, _ = choose(chance)
    with harms.slow(chance.rig, [victim]), harms.distant(chance.rig, [victim], 0.05):
        with killed([victim]):
            delete_store(a_store(chance, victim))
        chance.expect(group.is_whole, f"{victim.name} to have its copy")
        yield
    chance.rig.recorder.expect(group.is_whole, f"{victim.name} to be trusted")


@fault(LANE, keeps_quorum=False)
def kill_a_whole_group(chance: Chance) -> Lasting:
    """One member comes back with an old disk."""
    group, victim, rest = choose(chance)
    with killed(group.members):
        roll_back(chance, victim, rest)
        yield


@fault(LANE)
def roll_back_a_member(chance: Chance) -> Lasting:
    yield from lose_disk(chance, partial(roll_back, chance))


@fault(LANE)
def empty_a_members_store_and_log(chance: Chance) -> Lasting:
    def empty(victim: Part, _: list[Part]) -> None:
        for file in [*victim.data.rglob("*.db*"), *victim.data.glob("group/*")]:
            file.unlink()
    yield from lose_disk(chance, empty)


@fault(LANE)
def delete_a_members_store(chance: Chance) -> Lasting:
    """It keeps its log, which begins later than an empty store ends."""
    yield from lose_disk(chance, lambda victim, _: delete_store(a_store(chance, victim)))


@fault(LANE)
def replace_a_member(chance: Chance) -> Lasting:
    yield from lose_disk(chance, partial(replace, chance))
