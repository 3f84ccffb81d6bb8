"""The faults of a host. Those that lose a store end with the steps of docs/operators/hosting.md."""

import shutil
import time
from collections.abc import Sequence
from contextlib import ExitStack, contextmanager
from functools import partial

from faults import harms
from faults.fault import Chance, fault
from faults.harms import Lasting, killed
from promises.host import HostedWallet

LANE = "host"


@contextmanager
def losing_stores(wallets: Sequence[HostedWallet]) -> Lasting:
    """The host may serve meanwhile, and nobody can say from which store."""
    stores = [wallet.store for wallet in wallets]
    for wallet in wallets:
        wallet.store = -1
    yield
    for wallet, store in zip(wallets, stores):
        wallet.store = store + 1


def operate(chance: Chance, wallets: Sequence[HostedWallet], action: str) -> None:
    for wallet in wallets:
        chance.rig.recorder.expect(partial(wallet.operate, action), f"`{action}` of {wallet.name}")


@fault(LANE, weight=3)
def kill_the_host(chance: Chance) -> Lasting:
    """It is killed again while it opens the wallets that have work."""
    hosts = chance.some(chance.rig.hosts(), 1)
    with killed(hosts):
        yield
    time.sleep(chance.dice.uniform(0, 1.5))
    with killed(hosts):
        pass


@fault(LANE)
def pause_the_host(chance: Chance) -> Lasting:
    with harms.paused(chance.some(chance.rig.hosts(), 1)):
        yield


@fault(LANE)
def hang_the_hosts_disk(chance: Chance) -> Lasting:
    hosts = chance.some(chance.rig.hosts(), 1)
    with harms.hung(chance.rig, hosts):
        chance.expect(lambda: not any(map(chance.rig.says_ready, hosts)),
                      "a host whose disk hangs not to say that it is ready")
        yield


@fault(LANE)
def fill_the_hosts_disk(chance: Chance) -> Lasting:
    harm = chance.dice.choice([harms.full, harms.full_and_restarted])
    with harm(chance.rig, chance.some(chance.rig.hosts(), 1)):
        yield


@fault(LANE, weight=2)
def let_hosted_wallets_close(chance: Chance) -> Lasting:
    """Their clerks leave in the midst of their work, and their banks go on."""
    hosts = chance.some(chance.rig.hosts(in_a_group_too=True), 1)
    with ExitStack() as absences:
        for host in hosts:
            for wallet in host.wallets:
                absences.enter_context(wallet.server.left_alone())
            chance.expect(lambda: not all(one["open"] for one in host.members()
                                          if one["label"].startswith("check")), "a wallet to close")
        yield


@fault(LANE)
def restart_hosted_wallets(chance: Chance) -> Lasting:
    for host in chance.some(chance.rig.hosts(in_a_group_too=True), 1):
        operate(chance, host.wallets, "restart")
    yield


OF_GROUPS_TOO = [let_hosted_wallets_close, restart_hosted_wallets]


@fault(LANE)
def lose_the_hosts_mail(chance: Chance) -> Lasting:
    hosts = chance.some(chance.rig.hosts(), 1)
    with killed(hosts):
        for file in (file for host in hosts for file in host.data.glob("mail.db*")):
            file.unlink()
    yield


@fault(LANE, brings="ended-tokens")
def lose_a_hosted_store(chance: Chance) -> Lasting:
    for host in chance.some(chance.rig.hosts(), 1):
        victim = chance.dice.choice(host.wallets)
        with losing_stores([victim]):
            with killed([host]):
                for file in host.data.glob(f"members/{victim.party.name}/data/wallet.db*"):
                    file.unlink()
            for action in ["restore", "reset-admin"]:
                operate(chance, [victim], action)
    yield


@fault(LANE, brings="ended-tokens")
def rebuild_the_host(chance: Chance) -> Lasting:
    for host in chance.some(chance.rig.hosts(), 1):
        with losing_stores(host.wallets):
            with killed([host]):
                chance.rig.disks[host].wipe()
                shutil.rmtree(host.data / "members")
                host.make("rebuild")
            operate(chance, host.wallets, "reset-admin")
    yield


@fault(LANE, brings="ended-tokens")
def roll_back_the_host(chance: Chance) -> Lasting:
    """It serves from its old disk for a while, before its operator turns to the newer backups."""
    for host in chance.some(chance.rig.hosts(), 1):
        harms.take_image(chance.rig, host)
        time.sleep(chance.dice.uniform(1, 5))
        with losing_stores(host.wallets):
            with killed([host]):
                chance.rig.disks[host].roll_back()
            time.sleep(3)
            for action in ["restore", "reset-admin"]:
                operate(chance, host.wallets, action)
    yield
