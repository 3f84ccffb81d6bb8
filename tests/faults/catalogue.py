"""Every fault that the harness causes."""

import time
from collections.abc import Callable, Sequence
from functools import partial
from itertools import product
from pathlib import Path

from faults import fault as faults
from faults import harms, names
from faults.disk import used_offset
from faults.fault import Chance, fault
from faults.harms import Lasting, killed
from faults.rig import Rig
from promises.crew import wait_until
from promises.processes import Part
from promises.wallets import Wallet

FAULTS = faults.FAULTS
BETWEEN_SITES_S = 0.02


def await_trust(rig: Rig, victims: list[Part]) -> None:
    """Only one lane loses disks, and it waits here, so no more than a minority is ever old."""
    def counts_again(victim: Part) -> object:
        status = rig.status_of(victim)
        return status.get("trusted") and status["holds_all_shards"]
    rig.recorder.expect(lambda: all(map(counts_again, victims)),
                        "the validators with old disks to be trusted and hold their shards")


def lose_disks(rig: Rig, victims: list[Part], lose: Callable[[Part], None]) -> Lasting:
    with killed(victims):
        for victim in victims:
            lose(victim)
    yield
    await_trust(rig, victims)


def aged_images(chance: Chance, victims: Sequence[Part]) -> None:
    for victim in victims:
        if chance.dice.random() < 0.7:  # Otherwise it keeps a much older one.
            harms.take_image(chance.rig, victim)
    time.sleep(chance.dice.uniform(0.2, 1.5))


def expect_ready(chance: Chance, parts: Sequence[Part]) -> None:
    for part in parts:
        chance.expect(partial(chance.rig.says_ready, part), f"{part.name} to be ready")


def expect_counted_out(chance: Chance, victims: list[Part]) -> None:
    """They say that they are not ready, and the others leave them out of the margin."""
    rig = chance.rig

    def is_shown(validator: Part) -> object:
        status = rig.status_of(validator)
        if validator in victims:
            return status.get("problem") and not status["ready"]
        return status.get("ready") and status["may_fail"] == rig.minority - len(victims)
    chance.expect(lambda: all(map(is_shown, rig.validators)),
                  "every validator's status to show the hung disks")


@fault("validators")
def kill_validators(chance: Chance) -> Lasting:
    with killed(chance.minority()):
        yield


@fault("validators", keeps_quorum=False)
def kill_one_leader_after_another(chance: Chance) -> Lasting:
    """Too quickly for each to be trusted again."""
    everyone = chance.some(chance.rig.validators, len(chance.rig.validators))
    for _ in range(8 if everyone else 0):
        leaders = [one for one in everyone if one is chance.rig.leader()]
        with killed(leaders or [chance.dice.choice(everyone)]):
            time.sleep(chance.dice.uniform(0, 0.2))
        time.sleep(chance.dice.uniform(0, 0.6))
    yield


@fault("validators")
def stop_a_validator(chance: Chance) -> Lasting:
    with harms.stopped(chance.some(chance.rig.validators, 1)):
        yield


@fault("stalls")
def pause_validators(chance: Chance) -> Lasting:
    with harms.paused(chance.minority()):
        yield


@fault("stalls")
def slow_validators(chance: Chance) -> Lasting:
    with harms.stuttering(chance.rig, chance.minority()):
        time.sleep(2)  # Long enough for a leader to hold its trials.
        yield


@fault("validators", keeps_quorum=False)
def kill_a_majority(chance: Chance) -> Lasting:
    with killed(chance.some(chance.rig.validators, len(chance.rig.validators) // 2 + 1)):
        yield


@fault("validators", keeps_quorum=False)
def kill_everything(chance: Chance) -> Lasting:
    parts = [*chance.rig.validators, *chance.rig.relays, *chance.rig.wallets, *chance.rig.hosts()]
    with killed(chance.some(parts, len(parts))):
        yield


@fault("validators")
def wipe_validators(chance: Chance) -> Lasting:
    yield from lose_disks(chance.rig, chance.minority(), lambda part: chance.rig.disks[part].wipe())


@fault("validators")
def interrupt_a_rejoin(chance: Chance) -> Lasting:
    """A wiped disk must stay blank, and its transfer resume, however often it is killed."""
    victims = chance.minority()
    with killed(victims):
        for victim in victims:
            chance.rig.disks[victim].wipe()
    for _ in range(5):
        time.sleep(chance.dice.uniform(0, 0.5))
        with killed(victims):
            pass
    yield
    await_trust(chance.rig, victims)


@fault("validators")
def roll_back_validators(chance: Chance) -> Lasting:
    victims = chance.minority()
    aged_images(chance, victims)
    yield from lose_disks(chance.rig, victims, partial(harms.roll_back, chance.rig))


@fault("validators")
def damage_validators(chance: Chance) -> Lasting:
    yield from lose_disks(chance.rig, chance.minority(),
                          lambda part: harms.damage(chance.rig, part, chance.dice))


@fault("validators", keeps_quorum=False)
def restart_all_with_old_disks(chance: Chance) -> Lasting:
    rig = chance.rig
    everyone = chance.some(rig.validators, len(rig.validators))
    victims = everyone[:rig.minority]
    aged_images(chance, victims)
    with killed(everyone[rig.minority:]):
        with killed(victims):
            for victim in victims:
                chance.dice.choice([rig.disks[victim].wipe, rig.disks[victim].roll_back])()
        time.sleep(1)  # The forgetful come back first.
    yield
    await_trust(rig, victims)


@fault("stalls")
def fill_validators_disks(chance: Chance) -> Lasting:
    with harms.full(chance.rig, chance.minority()):
        yield


@fault("stalls", keeps_quorum=False)
def fill_every_disk_and_restart(chance: Chance) -> Lasting:
    validators = chance.rig.validators
    with harms.full_and_restarted(chance.rig, chance.some(validators, len(validators))):
        yield


@fault("stalls")
def hang_validators_disks(chance: Chance) -> Lasting:
    victims = chance.minority()
    with harms.hung(chance.rig, victims):
        expect_counted_out(chance, victims)
        yield


@fault("stalls")
def hang_the_next_leaders_disk(chance: Chance) -> Lasting:
    """It has the first turn in the election that follows, and at a distance it wins every vote."""
    rig = chance.rig
    everyone = chance.some(rig.validators, len(rig.validators))
    leaders = [one for one in everyone if one is rig.leader()]
    turns = sorted(everyone, key=rig.id_of)
    heirs = [turns[(turns.index(one) + 1) % len(turns)] for one in leaders]
    with harms.distant(rig, everyone, BETWEEN_SITES_S), harms.hung(rig, heirs):
        with harms.paused(leaders):
            time.sleep(2)
        yield


@fault("validators")
def ruin_validators_sectors(chance: Chance) -> Lasting:
    """In the newest index, which every start reads, and in one more file."""
    def choose(victim: Part) -> dict[Path, int]:
        files = [file for file in chance.rig.disks[victim].files() if file.stat().st_size > 0]
        newest = [file for file in files if file.match("index-*")][-1:]
        others = [file for file in files if file not in newest]
        return {file: used_offset(file, chance.dice)
                for file in newest + chance.dice.sample(others, min(len(others), 1))}
    victims = chance.minority()
    with harms.bad_sectors(chance.rig, victims, choose):
        expect_ready(chance, victims)
        yield
    await_trust(chance.rig, victims)


@fault("validators")
def rejoin_over_a_slow_link(chance: Chance) -> Lasting:
    victims = chance.some(chance.rig.validators, 1)
    with harms.slow(chance.rig, victims):
        with killed(victims):
            for victim in victims:
                chance.rig.disks[victim].wipe()
        yield
    await_trust(chance.rig, victims)


@fault("network", brings="splits")
def cut_off_a_minority(chance: Chance) -> Lasting:
    with harms.split(chance.rig, *chance.sides(chance.rig.minority)):
        yield


@fault("network", keeps_quorum=False, brings="splits")
def split_evenly(chance: Chance) -> Lasting:
    """With an odd number, one validator is a third side."""
    half = len(chance.rig.validators) // 2
    side, rest = chance.sides(half)
    with harms.split(chance.rig, side, rest[:half], rest[half:]):
        yield


@fault("network", brings="splits")
def deafen_a_minority(chance: Chance) -> Lasting:
    side, rest = chance.sides(chance.rig.minority)
    with harms.cut(chance.rig, list(product(rest, side)), [side]):
        yield


@fault("network")
def mute_a_minority(chance: Chance) -> Lasting:
    with harms.cut(chance.rig, list(product(*chance.sides(chance.rig.minority)))):
        yield


@fault("network")
def leave_one_bridge(chance: Chance) -> Lasting:
    """Two sides that reach each other only through one validator."""
    side, (_, *rest) = chance.sides(chance.rig.minority)
    with harms.cut(chance.rig, harms.both_ways(side, rest)):
        yield


@fault("network", keeps_quorum=False)
def cut_links_at_random(chance: Chance) -> Lasting:
    links = harms.both_ways(*([part] for part in chance.rig.validators + chance.rig.relays))
    with harms.cut(chance.rig, chance.dice.sample(links, len(links) // 5)):
        yield


@fault("network")
def cut_off_a_relay_and_a_wallet(chance: Chance) -> Lasting:
    rig = chance.rig
    relay, wallet = chance.some(rig.relays, 1), chance.some(rig.wallets, 1)
    with harms.cut(rig, harms.both_ways(relay, rig.validators) + list(product(rig.relays, wallet))):
        yield


@fault("clients")
def silence_the_first_name_server(chance: Chance) -> Lasting:
    """Each lookup then takes 5 s, and a part that restarts has no earlier answer."""
    rig = chance.rig
    restarted = [*chance.some(rig.validators, 1), *chance.some(rig.relays, 1),
                 *chance.some(rig.wallets, 1)]
    with harms.unanswered(rig, names.SERVERS[:1], [names.ZONE]):
        with killed(restarted):
            pass
        expect_ready(chance, restarted)
        yield


@fault("clients")
def silence_a_sites_names(chance: Chance) -> Lasting:
    """No server answers for the first validator and relay. That must hold up no other name."""
    rig = chance.rig
    site = [names.name_of(part.place) for part in [rig.validators[0], rig.relays[0]]]
    restarted = [*chance.some(rig.relays[1:], 1), *chance.some(rig.wallets, 2)]
    with harms.unanswered(rig, names.SERVERS, site):
        with killed(restarted):
            pass
        expect_ready(chance, restarted)
        yield


@fault("stalls")
def set_clocks_wrong(chance: Chance) -> Lasting:
    """The leader is then killed, in the hope that one of the minority takes over."""
    rig = chance.rig
    victims = chance.minority()
    offset_s = chance.dice.choice([-3600, 30, 3600, 24 * 3600])
    with harms.wrong_clocks(rig, [*victims, *chance.some(rig.wallets, 2)], offset_s):
        wait_until(lambda: all(rig.status_of(one).get("trusted") for one in victims), 3)
        with killed(chance.some([one for one in rig.validators if one is rig.leader()], 1)):
            pass
        yield


@fault("clients")
def kill_a_relay(chance: Chance) -> Lasting:
    with killed(chance.some(chance.rig.relays, 1)):
        yield


@fault("clients")
def pause_a_relay_and_wallets(chance: Chance) -> Lasting:
    with harms.paused([*chance.some(chance.rig.relays, 1), *chance.some(chance.rig.wallets, 2)]):
        yield


@fault("clients")
def kill_wallets(chance: Chance) -> Lasting:
    with killed(chance.some(chance.rig.wallets, 3)):
        yield


@fault("clients", brings="ended-tokens")
def roll_back_wallets(chance: Chance) -> Lasting:
    victims = chance.some(chance.rig.wallets, 3)
    aged_images(chance, victims)
    with killed(victims):
        for victim in victims:
            harms.roll_back(chance.rig, victim)
    yield


@fault("clients", brings="ended-tokens")
def roll_back_a_wallet_unannounced(chance: Chance) -> Lasting:
    """Its old disk has a clerk who has left since. It must notice that by itself."""
    rig = chance.rig
    chosen = chance.some(rig.wallets, 1)
    for wallet in chosen:
        wallet.hire_passer_by()
        harms.take_image(rig, wallet)
    victims = [wallet for wallet in chosen if wallet.remove_passer_by()]
    with killed(victims):
        for victim in victims:
            victim.store += 1
            rig.disks[victim].roll_back()
    yield
    for victim in victims:
        await_noticed_restore(rig, victim)


def await_noticed_restore(rig: Rig, victim: Wallet) -> None:
    rig.recorder.expect(lambda: victim.server.ask("GET", "/v1/session")[0] == 401,
                        f"{victim.name} to serve")
    victim.try_ended_tokens(victim.server)
    with killed([victim]):
        victim.declare_restored()


@fault("clients")
def damage_and_restore_wallets(chance: Chance) -> Lasting:
    """A damaged wallet may stop, or refuse. It must give no wrong answer."""
    # The seed does not bring back the rule of approval.
    victims = chance.some([one for one in chance.rig.wallets if not one.party.approval_above], 2)
    with killed(victims):
        for victim in victims:
            harms.damage(chance.rig, victim, chance.dice, "wallet.db*")
    yield
    with killed(victims, may_have_ended=True):
        for victim in victims:
            harms.restore_from_seed(chance.rig, victim)


@fault("clients")
def hang_wallets_disks(chance: Chance) -> Lasting:
    victims = chance.some(chance.rig.wallets, 3)
    with harms.hung(chance.rig, victims):
        chance.expect(lambda: not any(map(chance.rig.says_ready, victims)),
                      "the wallets whose disks hang not to say that they are ready")
        yield


@fault("clients")
def fill_wallets_disks(chance: Chance) -> Lasting:
    harm = chance.dice.choice([harms.full, harms.full_and_restarted])
    with harm(chance.rig, chance.some(chance.rig.wallets, 3)):
        yield
