"""One administrator cannot get round the second clerk, and banks see what an act calls off."""

import json
import unittest
from typing import Any

from described import Client
from local_cluster import LocalCluster, pledger

FIRM = "exporter-0001"


class SecondClerkTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = LocalCluster(exporters=1, validators=1)
        self.addCleanup(self.cluster.close)
        self.cluster.run("start")
        self.admin = Client(self.cluster.login_file(FIRM))
        self.approver = self.admin.hire("ann", "approve")

    def trail(self) -> list[str]:
        return [entry["action"] for entry in self.admin("listAuditTrail")["entries"]]

    def propose_a_new_key(self) -> Any:
        folder, login = self.cluster.folder, ["--login", str(self.admin.login_file)]
        pledger("disclose", "key", "--out", folder / "key", *login)
        pledger("member", "keys", "--dir", folder / "new", "--name", FIRM, "--role", "exporter",
                "--replaces", folder / "key")
        pledger("member", "lock", *login)
        pledger("govern", "propose", "new-key", folder / "new/new-key.json",
                "--out", folder / "proposal.json", *login)
        return {"proposal": json.loads((folder / "proposal.json").read_text())}

    def test_a_new_key_needs_a_consent_and_is_recorded(self) -> None:
        self.admin("setPolicy", {"approval_above": "1000"})
        proposal = self.propose_a_new_key()
        self.assertEqual(self.admin.refusal("consentWithKey", proposal).get("code"),
                         "needs_consent")
        (change,) = self.approver("listChanges")["changes"]
        self.approver("consent", change)
        (key,) = self.admin("consentWithKey", proposal)["newcomers"]
        self.assertIn(key["fingerprint"], change["change"])
        self.assertIn(key["fingerprint"], self.trail()[0])
        self.assertIn("asked to lock the party", self.trail())

    def test_the_approver_cannot_be_set_aside_while_figures_are_required(self) -> None:
        self.admin("setImportPolicy", {"requires_figures": True})
        self.assertEqual(self.admin.refusal("removeClerk", name="ann").get("code"),
                         "needs_consent")

        self.cluster.run("stop", f"--only=wallets/{FIRM}")
        pledger("wallet", "end-approvals", "--config", self.admin.login_file.parent / "wallet.toml")
        self.cluster.run("start", f"--only=wallets/{FIRM}")
        Client(self.admin.login_file)("removeClerk", name="ann")

    def test_an_earlier_end_of_a_period_names_the_one_that_it_calls_off(self) -> None:
        bank = Client(self.cluster.login_file("bank-01"))
        mistyped = bank("propose", {"action": "end-period", "time": "2207-04-01T00:00:00Z"})
        proposal = {"proposal": mistyped["proposal"]}
        bank("enact", {**proposal, "signatures": [bank("sign", proposal)["signature"]]})
        self.assertIn("2207-04-01", bank("propose", {"action": "end-period"}).get("effect", ""))


if __name__ == "__main__":
    unittest.main()
