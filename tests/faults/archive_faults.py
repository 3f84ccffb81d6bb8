"""The faults of an archive, whose storage is a folder on a disk of its own."""

from faults import harms
from faults.fault import Chance, fault
from faults.harms import Lasting, killed

LANE = "archive"


@fault(LANE, weight=2)
def kill_the_archive(chance: Chance) -> Lasting:
    with killed(chance.some(chance.rig.archives, 1)):
        yield


@fault(LANE)
def cut_the_archive_off(chance: Chance) -> Lasting:
    """From all the validators but one, which may be down."""
    others = chance.dice.sample(chance.rig.validators, len(chance.rig.validators) - 1)
    with harms.cut(chance.rig, harms.both_ways(chance.some(chance.rig.archives, 1), others)):
        yield


@fault(LANE)
def lose_the_archives_state(chance: Chance) -> Lasting:
    with killed(archives := chance.some(chance.rig.archives, 1)):
        for archive in archives:
            chance.rig.disks[archive].wipe()
    yield


@fault(LANE)
def fill_the_archives_storage(chance: Chance) -> Lasting:
    for archive in (archives := chance.some(chance.rig.archives, 1)):
        archive.storage.fill()
    yield
    for archive in archives:
        archive.storage.free()


@fault(LANE, weight=2)
def damage_the_archives_objects(chance: Chance) -> Lasting:
    """It checks them all when it starts."""
    with killed(archives := chance.some(chance.rig.archives, 1)):
        for archive in archives * 3:
            chance.rig.recorder.note(archive.storage.damage(chance.dice, "seals/*/*/*"))
    yield
