"""The orders in which faults come. The seed fixes the choices, but real time is never the same."""

import random
import time
from collections.abc import Callable, Sequence
from functools import partial

from faults import (archive_faults, catalogue, group_faults, host_faults, hub_faults,
                    region_faults, validator_changes)
from faults.fault import Chance, Fault
from faults.rig import Rig
from promises.processes import Part

FAULTS = catalogue.FAULTS
WITHOUT_QUORUM_S = 2.5  # Longer than any validator holds a call.


def faults_for(rig: Rig, only: Sequence[str] = ()) -> list[Fault]:
    return [fault for fault in FAULTS if (rig.groups or fault.lane != group_faults.LANE)
            and (rig.archives or fault.lane != archive_faults.LANE)
            and (rig.hosts(fault.act in host_faults.OF_GROUPS_TOO)
                 or fault.lane != host_faults.LANE)
            and (rig.recorder.hubs or fault.act != hub_faults.roll_back_orders_that_have_gone)
            and (rig.network.regions or fault.act not in region_faults.FAULTS)
            and (rig.replaces_validators or fault.act != validator_changes.replace_a_validator)
            and (not only or fault.name in only or fault.lane in only)]


def inflict(fault: Fault, chance: Chance, meanwhile: Callable[[], None]) -> None:
    with fault.lasting(chance):
        chance.rig.recorder.note(f"{fault.name}: {', '.join(part.name for part in chance.chosen)}")
        meanwhile()


def tour(rig: Rig, seed: int, only: list[str]) -> None:
    """Each fault once, alone. Service goes on where there is a quorum, and resumes afterwards."""
    dice = random.Random(seed)
    faults = faults_for(rig, only)
    for fault in dice.sample(faults, len(faults)):
        inflict(fault, Chance(rig, dice, is_alone=True), partial(rig.await_progress, fault.name)
                if fault.keeps_quorum else partial(time.sleep, WITHOUT_QUORUM_S))
        with rig.recorder.calm():
            rig.await_calm()
            rig.await_progress(f"the calm after {fault.name}")


def storm(rig: Rig, seed: int, seconds: float) -> None:
    """A fault from each lane at once. No two of them act on the same process."""
    end = time.monotonic() + seconds
    taken: set[Part] = set()

    def run_lane(lane: str) -> None:
        dice = random.Random(f"{seed} {lane}")
        faults = [one for one in faults_for(rig) if one.lane == lane for _ in range(one.weight)]
        while time.monotonic() < end:
            time.sleep(dice.expovariate(1 / 3))
            chance = Chance(rig, dice, set() if lane == "network" else taken)
            inflict(dice.choice(faults), chance,
                    partial(time.sleep, dice.choice([0.05, 0.4, 1, 2, 5])))
            rig.recorder.note(f"  over in {lane}")
            chance.release()
    rig.recorder.together(partial(run_lane, lane) for lane in {one.lane for one in faults_for(rig)})
    rig.await_calm()
