"""The fault that a payment hub fears most."""

from faults import harms
from faults.catalogue import await_noticed_restore
from faults.fault import Chance, fault
from faults.harms import Lasting, killed
from promises.crew import wait_until

FOR_AN_ORDER_S = 15


@fault("clients")
def roll_back_orders_that_have_gone(chance: Chance) -> Lasting:
    """Nobody tells the wallet. Its old disk has orders ready that the hub has since taken."""
    rig, hub = chance.rig, chance.rig.recorder.hubs[-1]
    victims = chance.some([wallet for wallet in rig.wallets if wallet is hub.wallet], 1)
    for victim in victims:
        with hub.working:
            wait_until(hub.has_ready_orders, FOR_AN_ORDER_S)
            harms.take_image(rig, victim)
            before = len(hub.wired)
        if not wait_until(lambda: len(hub.wired) > before, FOR_AN_ORDER_S):
            rig.recorder.note("  no order went, as in a freeze, so the disk stays")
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
