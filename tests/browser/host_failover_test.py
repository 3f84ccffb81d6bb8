"""A hosted member's page, while the machine that leads its host dies."""

import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from browser import Browser
from clerk_case import PASSWORD, ClerkCase
from local_cluster import LocalCluster, eventually
from local_host import LocalHost
from local_host_group import HostGroup, through

ROWS = 300


class HostFailoverTest(ClerkCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(closing(LocalCluster(2, options=["--wallets=2"])))
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))

    def test_a_signed_in_clerk_and_a_file_under_way_carry_on(self) -> None:
        host = self.enterContext(closing(LocalHost(self.cluster, proving_ms=200, provers=1)))
        self.cluster.run("start")
        host.start()
        admin = host.add("mill", host.seed_of_founder(2))
        admin("addClerk", {"name": "ann", "roles": ["view", "enter"], "password": PASSWORD})
        host.close()
        group = self.enterContext(closing(HostGroup(host)))
        group.start()
        admin = through(group.follower(), admin)

        page = self.page = Browser(self.folder, host.folder / "authority.pem")
        self.addCleanup(page.driver.quit)
        page.driver.get(f"https://{admin.address}/")
        self.sign_in("ann", PASSWORD)
        file = self.folder / "draws.csv"
        file.write_text("Ref,Type,Amount\n" + "".join(f"A{row},draw,1.00\n" for row in range(ROWS)))
        page.go("Upload")
        page.choose_file(file)
        page.click(f"Enter {ROWS:,} requests")
        eventually(lambda: admin("showBalances")["drawn"] != "0.00", "the first rows")

        self.assertGreater(admin("showBalances")["pending"], 0)
        group.leader().kill()
        page.expect(f"{ROWS:,} committed")
        page.go("Overview")
        self.enter("after", "5.00")
        self.expect_answer("[Cc]ommitted")
        page.expect("ann", ".who")
        self.assertEqual(admin("showBalances")["drawn"], f"{ROWS + 5}.00")


if __name__ == "__main__":
    unittest.main()
