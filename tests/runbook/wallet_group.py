"""The runbook's procedures for a wallet on three machines."""

import shutil
import tomllib
from collections.abc import Callable
from pathlib import Path

from deployment import Deployment
from local_cluster import await_leader, eventually, group_status, reserve_two_addresses
from machine import Machine


class WalletGroup:
    def __init__(self, site: Deployment) -> None:
        self.site = site
        self.addresses = [reserve_two_addresses(site.cleanup) for _ in range(3)]
        self.settings = {"MEMBERS": ",".join(self.addresses), "FRONT": site.reserve_address()}
        self.members = [site.wallet]
        self.proxy = site.add_machine("proxy", **self.settings)
        self.authority = self.proxy.home / "authority.pem"

    def form(self) -> None:
        first = self.site.wallet
        first.run("""sed -i "s/^listen .*/listen = '$AT'/" /var/lib/pledger/wallet/wallet.toml""",
                  AT=self.addresses[0])
        first.follow("Forming a group", 0, **self.settings)
        self.proxy.receive(first.state / "wallet/authority.pem")
        self.members += [self.start_member(1), self.start_member(2)]
        self.proxy.follow("One address in front of the three")
        shutil.move(self.proxy.home / "haproxy.pid", self.proxy.root)
        token = tomllib.loads((first.state / "wallet/admin.toml").read_text())["token"]
        self.site.login = self.proxy.home / "login.toml"
        self.site.login.write_text(f"wallet = '{self.settings['FRONT']}'\n"
                                   f"authority = 'authority.pem'\ntoken = '{token}'\n")
        self.await_all()

    def start_member(self, number: int) -> Machine:
        """All members have the same paths, which here lie under different roots."""
        machine = self.site.add_machine("alder", MEMBER=str(number),
                                        HOLDER=self.members[0].variables["HOLDER"])
        config = Path(machine.safe, f"members/member-{number}/wallet.toml")
        text = config.read_text()
        for member in self.members:
            text = text.replace(str(member.root), str(machine.root))
        config.write_text(text)
        machine.follow("Starting a member")
        return machine

    def await_all(self) -> None:
        for address in [*self.addresses, self.settings["FRONT"]]:
            eventually(lambda: group_status(address, self.authority).get("may_fail") == 1,
                       "the group to be whole")

    def renew_certificates(self) -> None:
        for member in self.members:
            self.site.issue("member", member)
            member.follow("A wallet's certificates")
            self.await_all()
            folder = member.state / "wallet"
            in_use = tomllib.loads((folder / "wallet.toml").read_text())["relay_certificate"]
            assert (folder / in_use).read_text() == (member.home / "member.pem").read_text(), in_use

    def upgrade(self) -> None:
        for member in self.members:
            member.follow("Upgrading a group")
        self.await_all()

    def back_up_and_refuse_to_restore(self) -> None:
        leader = await_leader(lambda: group_status(self.addresses[0], self.authority))
        self.members[leader].follow("Backing up a wallet", 1)
        try:
            self.members[leader - 1].follow("Restoring a backup")
        except AssertionError as refusal:
            assert "member of a group" in str(refusal), refusal
        else:
            raise AssertionError("a backup was restored on a member")
        self.await_all()

    def replace_the_leader(self, await_commits: Callable[[], None]) -> None:
        dead = await_leader(lambda: group_status(self.addresses[0], self.authority))
        self.members[dead].switch_off()
        await_commits()
        self.members[dead - 1].follow("Replacing a member", MEMBER=str(dead),
                                      ADDRESS=self.addresses[dead])
        self.members[dead] = self.start_member(dead)
        self.await_all()

    def lose_two(self) -> None:
        *dead, self.site.wallet = self.members
        for machine in dead:
            machine.switch_off()
        self.site.wallet.follow("Going on alone")
        self.site.wallet.variables["LISTEN"] = self.addresses[2]
        self.site.login = None
        self.site.await_wallet()
        self.site.wallet.follow("Confirming a restore", 1)
