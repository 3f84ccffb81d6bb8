"""A party's own receipt comes from its wallet's store, so the ledger's age cannot slow it."""

import unittest

from described import Client
from local_cluster import running_cluster


class OwnReceiptTest(unittest.TestCase):
    def test_it_is_made_while_the_ledger_cannot_be_reached(self) -> None:
        with running_cluster(exporters=1) as cluster:
            mill = Client(cluster.login_file("exporter-0001"))
            draw = {"operation": "draw", "ref": "INV-1"}
            mill("enterRequest", {**draw, "amount": "7.00"}, wait=60)
            mill("showBalances")  # It waits for the draw's seal.
            relays = ("--only", "relays/00", "relays/01")
            cluster.run("stop", *relays)
            receipt = mill("makeReceipt", draw)["receipt"]
            cluster.run("start", *relays)
            checked = Client(cluster.login_file("bank-01"))("checkReceipt", receipt)
            self.assertEqual(checked["receipt"]["amount"], "7.00")


if __name__ == "__main__":
    unittest.main()
