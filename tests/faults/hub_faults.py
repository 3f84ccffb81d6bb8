"""The fault that a payment hub fears most."""

from collections.abc import Callable

from faults import harms
from faults.catalogue import await_noticed_restore
from faults.fault import Chance, fault
from faults.harms import Lasting, killed
from promises.crew import wait_until

IN_A_STORM_S = 15


def comes_about(chance: Chance, holds: Callable[[], object], what: str) -> bool:
    """Alone, the run fails if it does not. In a storm, another fault may rightly stop it."""
    if chance.is_alone:
        chance.expect(holds, what)
    return chance.is_alone or wait_until(holds, IN_A_STORM_S)


@fault("clients", brings="ended-tokens")
def roll_back_orders_that_have_gone(chance: Chance) -> Lasting:
    """Nobody tells the wallet. Its old disk has orders ready that the hub has since taken."""
    rig, hub = chance.rig, chance.rig.recorder.hubs[-1]
    victims = chance.some([wallet for wallet in rig.wallets if wallet is hub.wallet], 1)
    for victim in victims:
        # After a restore no order is ready until then, and a hub that is held does nothing.
        comes_about(chance, hub.is_set_up, "the hub to be set up")
        with hub.working:
            comes_about(chance, hub.has_ready_orders, "an order to be ready")
            harms.take_image(rig, victim)
            before = len(hub.wired)
        if not comes_about(chance, lambda: len(hub.wired) > before, "the hub to take an order"):
            rig.recorder.note("  no order went, so the disk stays")
            victims = []
    with killed(victims):
        for victim in victims:
            victim.store += 1
            rig.disks[victim].roll_back()
    yield
    for victim in victims:
        # Otherwise the operator might step in before the hub has had its chance to be wronged.
        rig.recorder.expect(lambda: victim.send("GET", "/v1/session")[0] == 401,
                            f"{victim.name} to notice")
        await_noticed_restore(rig, victim)
