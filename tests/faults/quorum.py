"""The edge of the quorum in a large cluster, with its times. They are reported, and not judged."""

import time
from collections.abc import Sequence
from functools import partial

from faults import harms
from faults.rig import Rig
from promises.forge import forge
from promises.processes import Part
from promises.record import Call

HOLD_S = 5


def write(rig: Rig, validator: Part) -> Call:
    draft = rig.recorder.raw_client.draft()
    draft.is_resent = False
    forged = forge(rig.recorder.validators.genesis, draft)
    rig.tape.add(forged.made)
    return rig.call(validator, forged)


def time_answers(rig: Rig, wanted: Sequence[tuple[Sequence[Part], str]], since: float) -> None:
    """Writes to each validator of each side until it gives that side's answer."""
    times: dict[str, list[float]] = {answer: [] for _, answer in wanted}

    def ask(validator: Part, answer: str) -> None:
        rig.recorder.expect(lambda: write(rig, validator).answer == answer,
                            f"{validator.name} to answer `{answer}`")
        times[answer].append(time.monotonic() - since)
    rig.recorder.together(partial(ask, one, answer) for side, answer in wanted for one in side)
    for answer, taken in times.items():
        rig.recorder.note(f"  {len(taken)} validators answered `{answer}`: the first after "
                          f"{min(taken):.2f} s, the last after {max(taken):.2f} s")


def walk_the_edge(rig: Rig) -> None:
    time.sleep(HOLD_S)
    everyone = rig.leader_first()
    rig.recorder.note(f"killing {rig.minority}, the leader among them")
    with harms.killed(everyone[:rig.minority]):
        time_answers(rig, [(everyone[rig.minority:], "committed")], time.monotonic())
        rig.await_progress("the loss of a minority")
        time.sleep(HOLD_S)
    for size in [rig.minority, len(everyone) - rig.minority, len(everyone) // 2]:
        everyone = rig.leader_first()
        sides = [everyone[:size], everyone[size:]]
        rig.recorder.note(f"splitting {size}, with the leader, from {len(sides[1])}")
        with harms.split(rig, *sides):
            time_answers(rig, [(side, "committed" if 2 * len(side) > len(everyone)
                                else "unavailable") for side in sides], time.monotonic())
            time.sleep(HOLD_S)
        rig.recorder.note("healing")
        time_answers(rig, [(everyone, "committed")], time.monotonic())
