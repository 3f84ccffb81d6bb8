"""Disclosures on a quiet ledger, in an outage, and of a file that is far too large."""

import json
import unittest

from described import Client
from local_cluster import pledger, running_cluster

DRAW = {"operation": "draw", "ref": "INV-1"}


class DisclosureFaultsTest(unittest.TestCase):
    def test_a_true_statement_passes_its_check_on_a_quiet_ledger(self) -> None:
        with running_cluster(exporters=1) as cluster:
            mill = Client(cluster.login_file("exporter-0001"))
            bank = Client(cluster.login_file("bank-01"))
            mill("enterRequest", {**DRAW, "amount": "7.00"}, wait=60)
            key = mill("giveViewingKey")
            for _ in range(40):
                made = mill("makeFullStatement", {})["statement"]
                remade = bank("makeFullStatement", {**key, "seal": str(made["seal"])})
                self.assertEqual(remade["statement"], made)

    def test_checks_in_an_outage_are_refused_like_other_calls(self) -> None:
        with running_cluster(exporters=1) as cluster:
            mill = Client(cluster.login_file("exporter-0001"))
            mill("enterRequest", {**DRAW, "amount": "7.00"}, wait=60)
            receipt = mill("makeReceipt", DRAW)["receipt"]
            cluster.run("stop", "--only", "validators/00", "validators/01")
            self.assertEqual(mill.refusal("checkReceipt", receipt)["code"], "catching_up")

    def test_an_extract_with_too_many_values_is_refused_unread(self) -> None:
        with running_cluster(exporters=1) as cluster:
            login = cluster.login_file("exporter-0001")
            mill = Client(login)
            mill("enterRequest", {**DRAW, "amount": "7.00"}, wait=60)
            extract = mill("makeExtract", {})["extract"]
            extract["transactions"][0]["notes"] = [0] * 600_000
            file = cluster.folder / "extract.json"
            file.write_text(json.dumps(extract))
            refusal = pledger("disclose", "check-extract", file, "--login", login, exits=1)
            self.assertIn("500,000 values", refusal.stderr)
            self.assertIn("500,000 values", mill.refusal("checkExtract", extract)["message"])


if __name__ == "__main__":
    unittest.main()
