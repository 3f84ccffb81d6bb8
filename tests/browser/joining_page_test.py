"""A firm goes from its link to a committed draw, with no file or command."""

import csv
import json
import re
import tempfile
import tomllib
import unittest
from contextlib import closing
from pathlib import Path

from browser import Browser
from clerk_case import PASSWORD
from local_cluster import LocalCluster, eventually, pledger
from local_host import LocalHost, call

# A real throttle's pause may be over before a slow browser signs in.
THROTTLED = """
    const direct = window.fetch;
    const error = { code: "throttled", message: "too many attempts" };
    window.fetch = async (target, request) => target === "/v1/session"
      ? Response.json({ error }, { status: 429 }) : direct(target, request);"""

AS_IF_RESTORED = """
    const direct = window.fetch;
    window.fetch = async (target, request) => {
      const response = await direct(target, request);
      if (target !== "/v1/session") return response;
      return Response.json({ ...(await response.json()), restored: true });
    };"""
SHEET_FAILS_ONCE = """
    const direct = window.fetch;
    window.fetch = async (target, request) => {
      if (target !== "/v1/joining/sheet") return direct(target, request);
      window.fetch = direct;
      throw new TypeError("offline");
    };"""


class JoiningPageTest(unittest.TestCase):
    def test_from_a_link_to_a_draw_and_a_lost_password(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(0, banks=2)))
        host = self.enterContext(closing(LocalHost(cluster)))
        cluster.run("start")
        host.start()
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        page = Browser(folder, host.folder / "authority.pem")
        self.addCleanup(page.driver.quit)
        name = "<b>Loom & Co"
        (folder / "firms.csv").write_text(f"Name,Label\n{name},loom\n")
        host.operate("invite", folder / "firms.csv", "--out", folder / "links.csv")
        (firm,) = csv.DictReader((folder / "links.csv").read_text("utf-8-sig").splitlines())

        page.driver.get(firm["Link"])
        page.expect(f"(?s){name}.*can read all your.*can spend in your name.*Choose a password")
        page.look("invitation")
        page.driver.execute_script(SHEET_FAILS_ONCE)
        page.fill(".sign-in", password=PASSWORD, again=PASSWORD + "\n")
        page.expect("Recovery code", "#sheet")
        page.look("recovery-sheet")
        code = re.findall(r"seed\):\s(\S+)", page.text("#sheet"))[0]
        page.click("I have saved it")
        self.assertNotIn(code, page.driver.page_source)
        for typed, answer in (("I saved it", "not the recovery code"), (code, "Now: The host")):
            page.fill("#sheet", sheet=typed)
            page.click("Check it")
            page.expect(answer)
        page.look("admission")
        page.driver.execute_script(AS_IF_RESTORED)
        page.go("Clerks")
        page.go("Joining")
        page.driver.refresh()

        def as_bank(number: int, *words: str | Path) -> str:
            return pledger(*words, "--login", cluster.login_file(f"bank-0{number}")).stdout
        page.expect(".", "#fingerprint")
        host.operate("confirm", "loom", fingerprint := page.text("#fingerprint"))
        page.expect("Now: A bank puts")
        self.assertIn(fingerprint, page.text())
        host.operate("propose", "--out", folder / "proposal.json")
        posted = json.loads(as_bank(1, "govern", "post", folder / "proposal.json", "--json"))
        as_bank(1, "govern", "approve", posted["hash"])
        page.expect("1 of the 2 needed have signed")
        self.assertIn(fingerprint, page.text())
        as_bank(2, "govern", "approve", posted["hash"])
        as_bank(2, "wallet", "grant", "G-1", "5000", "--to", name)
        page.expect(r"5,000\.00")
        page.fill("#entry", ref="INV-1", amount="1250\n")
        page.expect("(?s)INV-1.*Done|Done.*INV-1|Committed", ".entered li")
        page.expect(r"3,750\.00")

        page.click("Sign out")
        page.click("I have lost my password")
        page.fill(".sign-in", sheet=code, password="another " + PASSWORD,
                  again=f"another {PASSWORD}\n")
        page.expect("admin", ".who")
        page.driver.get(firm["Link"])
        page.expect("link has been used")


class RecoverySheetTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(1, options=["--wallets=1"])))
        self.host = self.enterContext(closing(LocalHost(self.cluster, backup_interval_ms=500)))
        self.cluster.run("start")
        self.host.start()
        self.firm = self.host.add("loom", self.host.seed_of_founder(1))
        eventually(lambda: self.firm.refusal("showBalances")["code"] is None, "the firm's books")
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.page = Browser(folder, self.host.folder / "authority.pem")
        self.addCleanup(self.page.driver.quit)
        address = tomllib.loads(self.firm.login_file.read_text())["wallet"]
        self.page.driver.get(f"https://{address}/")
        self.sheet = self.host.seed_of_founder(1).read_text()

    def reset(self) -> None:
        self.page.click("I have lost my password")
        self.page.expect("ends any API token")
        self.page.fill(".sign-in", sheet=self.sheet, password=PASSWORD, again=PASSWORD + "\n")

    def test_a_reset_is_not_called_failed_if_only_the_sign_in_is_refused(self) -> None:
        self.page.expect("lost my password")
        self.page.driver.execute_script(THROTTLED)
        self.reset()
        self.page.expect("The password is set, but you are not signed in. Too many")

    def test_a_reset_that_the_ledger_lacks_says_so_and_another_is_blamed_on_the_sheet(self) -> None:
        relays = ("--only", "relays/00", "relays/01")
        self.cluster.run("stop", *relays)
        self.reset()
        self.page.expect("no record of that yet")
        self.cluster.run("start", *relays)
        self.page.click("Go on")
        self.page.expect("admin", ".who")
        self.firm("recoverPassword", {"sheet": self.sheet, "new_password": "another " + PASSWORD})
        self.page.expect("with the recovery sheet", ".sign-in")

    def test_a_restore_points_to_the_sheet_and_names_the_passwords_that_come_back(self) -> None:
        self.firm("addClerk", {"name": "ann", "roles": ["view"], "password": PASSWORD})
        earlier = self.firm("showBackups")["newest"]
        for name in ("erp", "books"):  # The first of two backups may have begun before.
            self.firm.hire(name, "view")
            eventually(lambda: self.firm("showBackups")["newest"] != earlier, "a backup")
            earlier = self.firm("showBackups")["newest"]
        self.host.operate("restore", "loom")
        self.page.fill(".sign-in", name="ann", password=PASSWORD + "\n")
        self.page.expect("recovery sheet has set", ".sign-in")
        eventually(lambda: call(self.firm, "GET", "/readyz")[0] == 200, "the wallet to catch up")
        self.reset()
        self.page.go("Clerks")
        self.page.expect("replaced since: ann. ", "#old-passwords")
        self.page.expect("restored this wallet from the backup")
        self.page.expect("The newest is .* at your host", "#backups")


if __name__ == "__main__":
    unittest.main()
