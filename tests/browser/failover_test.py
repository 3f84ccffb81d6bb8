"""The page, while members of its wallet's group fail."""

import os
import signal
import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from browser import Browser
from clerk_case import ClerkCase
from local_cluster import LocalCluster, await_leader, eventually, group_status

PARTY = "exporter-0001"
ROWS = 3000


class FailoverTest(ClerkCase):
    @classmethod
    def setUpClass(cls) -> None:
        cluster = LocalCluster(1, proving_ms=200, options=["--wallets=0", f"--group={PARTY}"])
        cls.cluster = cls.enterClassContext(closing(cluster))
        for config in cluster.folder.glob("wallets/*/wallet.toml"):
            config.write_text(config.read_text().replace("provers = 0", "provers = 1"))
        cluster.run("start")
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.page = Browser(cls.folder)
        cls.addClassCleanup(cls.page.driver.quit)

    def test_a_signed_in_clerk_and_a_file_under_way_carry_on(self) -> None:
        page = self.page
        address = self.cluster.login(PARTY)["wallet"]
        authority = self.cluster.login_file(PARTY).with_name("authority.pem")
        eventually(lambda: group_status(address, authority).get("may_fail") == 1, "a whole group")
        leader = await_leader(lambda: group_status(address, authority))
        self.start_as(f"{PARTY}@{leader % 2 + 1}")
        file = self.folder / "draws.csv"
        file.write_text("Ref,Type,Amount\n" + "".join(f"A{row},draw,1.00\n" for row in range(ROWS)))
        page.go("Upload")
        page.choose_file(file)
        page.click(f"Enter {ROWS:,} requests")
        eventually(lambda: self.balances()["drawn"] != "0.00", "the first rows")

        os.kill(self.cluster.status()["wallets"][leader]["pid"], signal.SIGKILL)
        self.assertGreater(self.balances()["pending"], 0)
        page.expect(f"{ROWS:,} committed")
        page.go("Overview")
        self.enter("after", "5.00")
        self.expect_answer("[Cc]ommitted")
        self.assertEqual(self.balances()["drawn"], f"{ROWS + 5}.00")

    def test_then_a_member_with_no_leader_and_a_dead_one_name_the_others(self) -> None:
        page = self.page
        self.cluster.run("start")
        names = [f"wallets/{PARTY}{member}" for member in ("", "@1", "@2")]
        addresses = [self.cluster.login(Path(name).name)["wallet"] for name in names]
        others = rf"sign in at {addresses[1]} or {addresses[2]}\."
        self.start_as(PARTY)
        self.cluster.run("stop", "--only", names[0])
        page.expect(f"cannot be reached.*{others}", ".banner.sticky")
        page.look("member-dead")

        self.cluster.run("start")
        self.cluster.run("stop", "--only", *names[1:])
        page.driver.refresh()
        page.expect(f"(?s)Sign in to pledger.*has no leader.*{others}")
        page.look("member-alone")


if __name__ == "__main__":
    unittest.main()
