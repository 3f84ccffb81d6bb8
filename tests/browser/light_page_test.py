"""What the clerks of a light wallet see when a bank sends more than it can fetch."""

import unittest

from clerk_case import ClerkCase
from local_cluster import eventually, pledger
from promises.program import configure

MILL = "exporter-0001"


class LightPageTest(ClerkCase):
    exporters = 1

    def restart_with(self, feed: str) -> None:
        self.cluster.run("stop", f"--only=wallets/{MILL}")
        configure(self.cluster.login_file(MILL).with_name("wallet.toml"), feed=feed)
        self.cluster.run("start", f"--only=wallets/{MILL}")
        eventually(lambda: self.api(MILL)("showSession")["feed"] == feed, f"the {feed} feed")

    def test_a_flood_names_its_bank_and_the_full_feed_ends_it(self) -> None:
        self.restart_with("light")
        self.start_as(MILL)
        file = self.folder / "grants.csv"
        rows = "".join(f"G-{number:04},grant,1.00,{MILL}\n" for number in range(3000))
        file.write_text(f"Reference,Operation,Amount,Counterparty\n{rows}")
        pledger("import", file, "--login", self.cluster.login_file("bank-01"))
        self.page.expect(r"needs about .* to fetch \d+ rows, of which \d+ are from bank-01")
        self.assertEqual(self.command("wallet", "draw", "COVERED", "5").count("committed"), 1)
        self.restart_with("full")
        self.assertEqual(self.balances()["limit"], "1003000.00")


if __name__ == "__main__":
    unittest.main()
