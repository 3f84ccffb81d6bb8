"""An administrator reads who changed access to the wallet."""

import unittest

from clerk_case import PASSWORD, ClerkCase
from local_cluster import pledger


class AuditTrailTest(ClerkCase):
    exporters = 1

    def test_it_shows_clerks_and_the_operator_and_no_secret(self) -> None:
        page, party = self.page, "exporter-0001"
        self.cluster.run("stop", "--only", f"wallets/{party}")
        pledger("wallet", "end-approvals", "--config",
                self.cluster.login_file(party).with_name("wallet.toml"))
        self.cluster.run("start")
        self.start_as(party)
        self.add_approver("100")
        self.command("disclose", "key", "--out", self.folder / "key")
        page.expect(r"(?s)admin\s+exported the viewing key.*admin\s+added second with the roles "
                    r"\(view, approve\) and a password.*from none to 100.00"
                    r".*The operator\s+stopped requiring approvals"
                    r".*The operator\s+gave admin new credentials", "#audit-trail")
        page.look("audit-trail")

        admin = self.api()
        admin("addClerk", {"name": "program"})
        tokens = [admin("issueToken", name="program")["token"] for _ in range(20)]
        page.persist(lambda: page.text("#audit-trail").count("issued") == 20, "a full page")
        page.click("Older", "#audit-trail")
        page.expect("exported the viewing key", "#audit-trail")
        printed = self.command("wallet", "audit-trail")
        self.assertEqual(len(printed.splitlines()), 26)
        for secret in (PASSWORD, *tokens):
            self.assertNotIn(secret, printed)


if __name__ == "__main__":
    unittest.main()
