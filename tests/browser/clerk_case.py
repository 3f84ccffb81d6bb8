"""What the page's tests share: one cluster and one browser for a class, and a party for a test."""

import json
import tempfile
import unittest
from contextlib import closing
from pathlib import Path
from typing import Any

from browser import Browser
from described import Client
from local_cluster import LocalCluster, pledger

PASSWORD = "a long enough password"


class ClerkCase(unittest.TestCase):
    exporters: int
    banks = 1
    options: tuple[str, ...] = ()
    cluster: LocalCluster
    folder: Path
    page: Browser

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(
            closing(LocalCluster(cls.exporters, banks=cls.banks, options=cls.options)))
        cls.cluster.run("start")
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.page = Browser(cls.folder)
        cls.addClassCleanup(cls.page.driver.quit)

    def visit(self, party: str) -> None:
        self.party = party
        self.page.driver.get(f"https://{self.cluster.login(party)['wallet']}/")

    def sign_in(self, name: str = "admin", password: str = "") -> None:
        password = password or self.cluster.login(self.party)["password"]
        self.page.fill(".sign-in", name=name, password=password + "\n")
        self.page.expect(name, ".who")

    def start_as(self, party: str) -> None:
        self.visit(party)
        self.page.driver.delete_all_cookies()
        self.page.driver.refresh()
        self.sign_in()

    def add_approver(self, above: str) -> None:
        """Sets the approval amount, and adds the clerk `second`."""
        self.page.go("Clerks")
        self.page.fill("#policy", above=above + "\n")
        self.page.expect(rf"above \${above}.00 needs")
        self.page.click("Approve", "#add-clerk")
        self.page.fill("#add-clerk", name="second", password=PASSWORD, again=PASSWORD + "\n")
        self.page.expect("second", "#staff")

    def enter(self, ref: str, amount: str) -> None:
        self.page.fill("#entry", ref=ref, amount=amount + "\n")

    def expect_answer(self, pattern: str) -> None:
        self.page.expect(f"(?s){pattern}", ".entered li")

    def command(self, *words: str | Path, exits: int = 0) -> str:
        """Runs `pledger` as the administrator of the party that was visited last."""
        return pledger(*words, "--login", self.cluster.login_file(self.party), exits=exits).stdout

    def api(self, party: str = "") -> Client:
        """The administrator's calls, by default at the party that was visited last."""
        return Client(self.cluster.login_file(party or self.party))

    def balances(self) -> Any:
        return json.loads(self.command("wallet", "balances", "--json"))
