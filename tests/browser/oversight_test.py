"""Approving by file, consents, finding requests, and trusting the wallet's certificate."""

import unittest
from contextlib import suppress

from selenium.common import exceptions

from browser import Browser
from clerk_case import PASSWORD, ClerkCase


class OversightTest(ClerkCase):
    exporters = 5

    def test_an_approver_decides_on_one_file_and_declines_a_change(self) -> None:
        page = self.page
        self.start_as("exporter-0001")
        self.add_approver(above="10")
        self.command("wallet", "draw", "alone", "5000", exits=3)
        page.go("Upload")
        for name, rows in (("march", 250), ("april", 2)):  # More than the screen lists.
            file = self.folder / f"{name}.csv"
            draws = "".join(f"{name}{row},draw,20\n" for row in range(rows))
            file.write_text("Ref,Type,Amount\n" + draws)
            page.choose_file(file)
            page.click(f"Enter {rows} requests")
            page.expect(f"{rows} awaiting approval", "#imports")
        page.go("Clerks")
        page.fill("#policy", above="20\n")
        page.expect("An approver must consent")
        page.click("Sign out")
        self.cluster.run("stop", "--only=wallets/exporter-0001")
        self.cluster.run("start")

        self.sign_in("second", PASSWORD)
        page.expect(r"Approvals\s*254", "nav")
        page.go("Approvals")
        page.expect("march.csv", "#files")
        page.look("approvals-files")
        page.click("Decline", "#consents")
        page.click("Approve march.csv")
        self.assertEqual(page.agree(), "Approve: 250 × draw for $5,000.00?")
        page.persist(lambda: "march" not in page.text("#files"), "the file to go")
        page.click("Reject april.csv")
        page.agree()
        page.expect(r"Approvals\s*1\b", "nav")
        page.expect("ALONE", "#approvals")
        page.go("Overview")
        page.expect(r"\$5,000.00", "#drawn")
        page.click("Sign out")
        self.sign_in()
        page.go("Clerks")
        page.fill("#policy", above="20\n")
        page.expect("Second declined to let you raise")

    def test_a_removed_approvers_consent_is_asked_for_again(self) -> None:
        page = self.page
        self.start_as("exporter-0005")
        admin = self.api()
        leaver = admin.hire("leaver", "approve")
        admin("addClerk", {"name": "second", "roles": ["approve"], "password": PASSWORD})
        admin("setPolicy", {"approval_above": "10"})
        page.go("Clerks")
        page.fill("#policy", above="900,000\n")
        page.expect("An approver must consent")
        leaver("consent", leaver("listChanges")["changes"][0])
        admin("removeClerk", name="leaver")
        page.go("Overview")
        page.go("Clerks")
        page.fill("#policy", above="900,000\n")
        page.expect("An approver must consent")
        self.assertEqual(admin("showPolicy")["approval_above"], "10.00")
        page.click("Remove second")
        page.confirm()
        page.expect("only approver.*end-approvals")
        page.click("Sign out")
        self.sign_in("second", PASSWORD)
        page.go("Approvals")
        page.expect("raise the approval amount to 900000.00", "#consents")

    def test_history_finds_waiting_and_rejected_requests_by_whole_names(self) -> None:
        page = self.page
        self.start_as("exporter-0002")
        page.go("Clerks")
        for name in ("ann", "joanna"):
            page.click("Enter", "#add-clerk")
            page.fill("#add-clerk", name=name, password=PASSWORD, again=PASSWORD + "\n")
            page.expect(name, "#staff")
        page.fill("#policy", above="10\n")
        page.expect(r"above \$10.00 needs")
        for name, mark in (("joanna", "J"), ("ann", "A")):
            page.click("Sign out")
            self.sign_in(name, PASSWORD)
            page.go("Overview")
            for ref, amount in (("small", "1"), ("waits", "20"), ("gone", "30")):
                self.enter(f"{mark}-{ref}", amount)
                self.expect_answer(f"{mark}-{ref.upper()}.*(Committed|Awaiting approval)")
            page.go("Approvals")
            page.click(f"Withdraw {mark}-GONE")
            page.agree()
            page.expect("Withdrew")

        def expect_found(*refs: str) -> None:
            page.persist(lambda: [word for word in page.text("#history").split()
                                  if word[:2] in ("A-", "J-")] == list(refs), f"only {refs}")

        page.go("History")
        page.fill("[role=search]", clerk="Ann")
        expect_found("A-WAITS", "A-GONE", "A-SMALL")
        page.look("history-filtered")
        page.pick(status="awaiting_approval")
        expect_found("A-WAITS")
        page.pick(status="rejected")
        expect_found("A-GONE")
        page.driver.refresh()
        expect_found("A-GONE")
        page.pick(clerk="", status="", search="small")
        expect_found("A-SMALL", "J-SMALL")
        page.pick(first="2030-02-01", last="2030-01-01")
        page.expect("The first day is after the last")

    def test_a_statement_says_why_it_cannot_be_had(self) -> None:
        page = self.page
        self.start_as("exporter-0003")
        page.go("Statements")
        page.pick(first="2021-02-01", last="2021-01-01")
        page.click("Show")
        page.expect("The first day is after the last")
        self.assertEqual(page.text("#statement"), "")
        page.pick(first="2099-01-01", last="2099-01-31")
        page.click("Download CSV")
        page.expect("The period has not begun")

    def test_a_browser_that_trusts_the_authority_opens_that_wallet_and_no_other(self) -> None:
        authority = self.cluster.login_file("exporter-0004").with_name("authority.pem")
        self.page = Browser(self.folder / "trusting", authority)
        self.addCleanup(self.page.driver.quit)
        self.start_as("exporter-0004")
        self.enter("trusted", "5")
        self.expect_answer("Committed")
        with suppress(exceptions.InsecureCertificateException):  # Only Firefox's driver raises it.
            self.visit("exporter-0003")
        self.assertRegex(self.page.driver.page_source, "CERT_AUTHORITY_INVALID|certerror|SEC_ERROR")


if __name__ == "__main__":
    unittest.main()
