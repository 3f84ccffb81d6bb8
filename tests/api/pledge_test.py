"""The contract of docs/integrators/writing-a-contract.md, over HTTPS on a running cluster."""

import unittest
from contextlib import closing
from typing import Any

from described import Client
from local_cluster import LocalCluster, eventually, pledger


def pledge(invoice: str, amount: str, bank: str) -> dict[str, str]:
    return {"operation": "pledge", "ref": invoice, "amount": amount, "counterparty": bank}


def deployment(relation: str) -> dict[str, str]:
    return {"action": "deploy", "contract": relation}


def pledges_of(wallet: Client) -> list[tuple[Any, ...]]:
    return [(one["ref"], one["amount"], one["counterparty"], one["status"])
            for one in reversed(wallet("showHistory", operation="pledge")["entries"])]


class PledgeTest(unittest.TestCase):
    relation, rival = "pledge/2", "pledge/1"

    def setUp(self) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(exporters=1, banks=2)))
        self.cluster.run("start")
        self.mill, self.alder, self.birch = (Client(self.cluster.login_file(party))
                                             for party in ("exporter-0001", "bank-01", "bank-02"))

    def deploy(self) -> None:
        proposal = self.alder("propose", deployment(self.relation))["proposal"]
        signatures = [bank("sign", {"proposal": proposal})["signature"]
                      for bank in (self.alder, self.birch)]
        self.alder("enact", {"proposal": proposal, "signatures": signatures})
        self.mill("showGovernance")

    def restore_from_the_seed(self) -> None:
        folder = self.mill.login_file.parent
        self.cluster.run("stop", "--only=wallets/exporter-0001")
        for file in folder.glob("data/wallet.db*"):
            file.unlink()
        pledger("wallet", "reset-admin", "--config", folder / "wallet.toml")
        self.cluster.run("start", "--only=wallets/exporter-0001")
        self.mill = Client(self.mill.login_file)

    def test_an_invoice_is_pledged_to_one_bank_only(self) -> None:
        first = pledge("INV-9", "800.00", "bank-01")
        self.assertEqual(self.mill.refusal("enterRequest", first)["code"], "not_deployed")
        rival = {"proposal": self.alder("propose", deployment(self.rival))["proposal"]}
        self.deploy()
        self.assertIn("twice", self.alder.refusal("propose", deployment(self.rival))["message"])
        self.assertIn("twice", self.birch.refusal("sign", rival)["message"])
        self.assertEqual(self.mill("enterRequest", first, wait=60)["status"], "committed")
        self.assertTrue(self.mill("enterRequest", first)["repeat"])
        again = pledge("inv-9", "800.00", "bank-02")
        self.assertEqual(self.mill.refusal("enterRequest", again)["code"], "conflict")

        # The rule on approvals holds, and a rejected pledge leaves the invoice free.
        approver = self.mill.hire("approver", "approve")
        self.mill("setPolicy", {"approval_above": "1000.00"})
        large = pledge("INV-10", "5000.00", "bank-01")
        self.assertEqual(self.mill("enterRequest", large)["status"], "awaiting_approval")
        approver("reject", {"requests": [large]})
        self.mill("showRequest", operation="pledge", ref="INV-10", wait=60)
        pledger("wallet", "pledge", "INV-10", "5000", "--to=bank-02", "--try-again",
                "--login", self.mill.login_file, exits=3)
        approver("approve", {"requests": [pledge("INV-10", "5000.00", "bank-02")]})

        eventually(lambda: pledges_of(self.birch), "the second bank's pledge")
        eventually(lambda: len(pledges_of(self.mill)) == 3, "the exporter's history")
        self.assertEqual(pledges_of(self.alder),
                         [("INV-9", "800.00", "exporter-0001", "committed")])
        self.assertEqual(pledges_of(self.birch),
                         [("INV-10", "5000.00", "exporter-0001", "committed")])
        before = self.birch("showHistory")["entries"][1]["sequence"]
        self.assertIn('"INV-10"', self.birch("streamEvents", after=before))
        self.assertNotIn("INV-9", self.mill("showStatement", format="csv"))

        history = pledges_of(self.mill)
        self.assertEqual([line[-1] for line in history], ["committed", "rejected", "committed"])
        self.restore_from_the_seed()
        self.assertEqual(pledges_of(self.mill), history)
        self.assertEqual(self.mill.refusal("enterRequest", again)["code"], "conflict")

        pledger("wallet", "confirm-restore", "--yes", "--login", self.mill.login_file)
        more = [pledge(f"MORE-{number}", "1.00", "bank-01") for number in range(4)]
        for one in more:
            self.mill("enterRequest", one)
        self.cluster.run("stop", "--only=wallets/exporter-0001")
        self.cluster.run("start")
        for one in more:
            self.assertEqual(self.mill("enterRequest", one, wait=60)["status"], "committed")


class FirstPledgeTest(PledgeTest):
    relation, rival = "pledge/1", "pledge/2"


if __name__ == "__main__":
    unittest.main()
