"""A firm goes from its link to a committed draw, with no file or command."""

import csv
import json
import re
import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from browser import Browser
from clerk_case import PASSWORD
from local_cluster import LocalCluster, pledger
from local_host import LocalHost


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

        def as_bank(number: int, *words: str | Path) -> str:
            return pledger(*words, "--login", cluster.login_file(f"bank-0{number}")).stdout
        host.operate("confirm", "loom", page.text("#fingerprint"))
        page.expect("Now: A bank puts")
        host.operate("propose", "--out", folder / "proposal.json")
        posted = json.loads(as_bank(1, "govern", "post", folder / "proposal.json", "--json"))
        as_bank(1, "govern", "approve", posted["hash"])
        page.expect("1 of the 2 needed have signed")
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


if __name__ == "__main__":
    unittest.main()
