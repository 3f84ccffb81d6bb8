"""A host that has run with one member, and has then formed a group."""

import re
from contextlib import closing

from described import Client
from host_case import HostCase
from local_host import LocalHost, order
from local_host_group import HostGroup, Machine, command, through


class GroupCase(HostCase):
    settings = {"backup_interval_ms": 1000}
    kind = Machine
    group: HostGroup
    founder: Client

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.founder = cls.host.add("founder", cls.host.seed_of_founder(next(cls.unused)))
        assert cls.founder("enterRequest", order("ALONE"), wait=60)["status"] == "committed"
        cls.host.close()
        cls.group = cls.enterClassContext(closing(HostGroup(cls.host)))

    def setUp(self) -> None:
        self.group.start()
        self.enterContext(self.group.judging())

    def new_member(self, label: str) -> Client:
        self.seed = self.host.seed_of_founder(next(self.unused))
        return self.group.leader().add(label, self.seed)

    def confirm_restore(self, client: Client) -> None:
        self.assertEqual(client.refusal("enterRequest", order("TOO-SOON"))["code"], "restored")
        command("wallet", "confirm-restore", "--yes", "--login", client.login_file)
        self.assertFalse(client("showSession")["restored"])

    def drawn(self, machine: LocalHost, client: Client) -> str:
        return str(through(machine, client)("showBalances")["drawn"])

    def kill_leader(self) -> LocalHost:
        self.group.leader().kill()
        return self.group.leader()

    def resignations(self) -> int:
        """Without those that a stall of the one machine that runs all three can cause."""
        logs = "".join(member.log() for member in self.group.members)
        ends = re.findall("gave up the lead, since (?!it has heard from no|its work on)", logs)
        return len(ends) - len(re.findall(r"and member \d may, so it resigns", logs))
