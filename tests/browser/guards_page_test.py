"""What the page does so that no one person gets past the second clerk."""

import re
import unittest
from contextlib import closing
from typing import Any

from bank_clerks import BANK, MILL, ask_for
from clerk_case import PASSWORD, ClerkCase
from described import Client
from hub.payment_hub import OWN_ACCOUNT
from local_cluster import pledger
from security.identity_provider import IdentityProvider

OFFLINE = """
    const direct = window.fetch;
    window.fetch = (target, request) =>
      window.offline && target.startsWith("/v1/requests")
        ? Promise.reject(new TypeError("offline"))
        : direct(target, request);
    window.offline = true;"""


def add_clerk(admin: Client, name: str, *roles: str) -> None:
    admin("addClerk", {"name": name, "roles": list(roles), "password": PASSWORD})


class GuardsPageTest(ClerkCase):
    exporters = 3

    def become(self, name: str) -> None:
        self.page.click("Sign out")
        self.sign_in(name, PASSWORD)

    def test_a_removed_clerks_unsaved_draw_does_not_pass_to_her_namesake(self) -> None:
        self.start_as("exporter-0002")
        add_clerk(self.api(), "olga", "enter")
        self.become("olga")
        self.page.driver.execute_script(OFFLINE)
        self.enter("HERS", "500")
        self.expect_answer("HERS.*Not saved yet")
        self.command("wallet", "clerks", "remove", "olga")
        add_clerk(self.api(), "olga", "enter")
        self.page.expect("removed your access", ".sign-in")
        self.page.driver.execute_script("window.offline = false")
        self.sign_in("olga", PASSWORD)
        self.enter("OWN", "7")  # One clerk's entries go in order, so this would follow the other.
        self.expect_answer("OWN.*Committed")
        self.assertNotIn("HERS", self.page.text(".entered"))
        self.assertEqual(self.api().refusal("showRequest", operation="draw", ref="HERS")["code"],
                         "not_found")

    def test_a_required_second_factor_binds_an_approver_with_a_password(self) -> None:
        provider = self.enterContext(closing(IdentityProvider()))
        self.start_as("exporter-0003")
        provider.start(self.api().address)
        add_clerk(self.api(), "anton", "approve")
        self.api()("setSignOn", provider.settings(keep_passwords=True, approvers_amr=["mfa"]))
        self.api()("setPolicy", {"approval_above": "100.00"})
        self.enter("LARGE", "500")
        self.expect_answer("LARGE.*Awaiting approval")
        self.page.go("Clerks")
        self.page.click("Show its settings")
        self.page.expect("nobody can approve with a password", "#sign-on-settings")
        self.become("anton")
        self.page.go("Approvals")
        self.page.expect("LARGE", "main")
        self.assertEqual(self.page.driver.execute_script(
            "return fetch('/v1/consents').then((answer) => answer.status)"), 403)
        self.assertNotIn("Approve ", self.page.text("main"))

    def test_a_banks_approver_sees_all_that_it_allows(self) -> None:
        self.start_as(BANK)
        admin = self.api()
        add_clerk(admin, "anton", "approve")
        admin("addClerk", {"name": "hub", "roles": ["settle", "enter"]})
        token = self.command("wallet", "clerks", "token", "hub").strip()
        login = admin.login_file.with_name("hub.toml")
        login.write_text(re.sub(r"(?m)^token = .*", f'token = "{token}"',
                                admin.login_file.read_text()))
        admin("setHub", {"accounts": [OWN_ACCOUNT]})

        # The approver's command covers one proposal, though another has the same number.
        for routing in ("021000021", "026009593"):
            pledger("wallet", "accounts", "propose", "--member", MILL, "--holder", "Mill Ltd",
                    "--number", "12345678", "--routing", routing, "--login", login)
        approve = ("wallet", "accounts", "approve", "--member", MILL, "12345678")
        self.command(*approve, exits=1)
        self.command(*approve, "--revision", "1", exits=1)
        self.assertIn("--revision 2", self.command("wallet", "accounts", "list"))
        self.command(*approve, "--revision", "2")

        for number in range(6):
            admin("enterRequest", {"operation": "accept",
                                   "ref": ask_for(self.cluster, f"INV-{number}", admin)}, wait=30)
        Client(login)("takeWireFile", {"ref": "MONDAY"})

        def ruling(finding: str) -> dict[str, Any]:
            return {"as": finding, "orders": [{"id": one["id"], "revision": one["revision"]}
                                              for one in admin("listWireOrders")["orders"]]}
        admin("resolveWireOrders", ruling("not_wired"))
        refusal = admin.refusal("resolveWireOrders", ruling("send"))
        self.assertEqual(refusal["code"], "needs_consent")
        admin("setPolicy", {"approval_above": "1000.00"})
        admin("enterRequest", {"operation": "write-off", "ref": "OFF", "amount": "5.00",
                               "counterparty": MILL})
        self.become("anton")
        self.page.go("Approvals")
        self.page.expect("(?s)OFF.*5.00", "main")
        self.page.click("Consent", "#consents")
        self.page.expect("600.00 in all", "dialog")
        for order in ruling("send")["orders"]:
            self.assertIn(order["id"], self.page.text("dialog"))


if __name__ == "__main__":
    unittest.main()
