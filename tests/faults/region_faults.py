"""The faults of a cluster that is spread over regions."""

from collections.abc import Sequence

from faults import harms
from faults.fault import Chance, fault
from faults.harms import Lasting
from faults.rig import Rig
from promises.processes import Part

SLOWDOWN_S = 0.1  # Of all that its machines receive.


def parts_in(rig: Rig, regions: Sequence[int]) -> list[Part]:
    parts = [*rig.validators, *rig.relays, *rig.wallets, *rig.members(), *rig.hosts()]
    return [part for part in parts if rig.network.region_of(part.place) in regions]


def minority_of_regions(chance: Chance) -> list[int]:
    """As many as may be lost together, and mostly the leader's among them."""
    rig = chance.rig
    homes = [rig.network.region_of(part.place) for part in rig.validators]
    first = rig.network.region_of(chance.some(rig.validators, 1)[0].place)
    lost: list[int] = []
    for region in dict.fromkeys([first, *chance.dice.sample(homes, len(homes))]):
        if sum(home in [*lost, region] for home in homes) <= rig.minority:
            lost.append(region)
    return lost


def cut_off(rig: Rig, regions: Sequence[int]) -> Lasting:
    inside = parts_in(rig, regions)
    outside = parts_in(rig, [one for one in rig.network.homes.values() if one not in regions])
    minority = [part for part in rig.validators if part in inside]
    with harms.cut(rig, harms.both_ways(inside, outside), [minority] if minority else []):
        yield


@fault("network")
def lose_a_region(chance: Chance) -> Lasting:
    yield from cut_off(chance.rig, minority_of_regions(chance)[:1])


@fault("network")
def split_the_regions(chance: Chance) -> Lasting:
    yield from cut_off(chance.rig, minority_of_regions(chance))


@fault("network")
def slow_a_region(chance: Chance) -> Lasting:
    with harms.distant(chance.rig, parts_in(chance.rig, minority_of_regions(chance)[:1]),
                       SLOWDOWN_S):
        yield


FAULTS = [lose_a_region, split_the_regions, slow_a_region]
