"""What the page says once something is decided: a success only if the clerk's purpose was met."""

import unittest

from clerk_case import PASSWORD, ClerkCase
from local_cluster import eventually

BANK = "bank-01"


class DecisionsTest(ClerkCase):
    exporters = 5
    banks = 2

    def wait_for_approval(self, *amounts: int) -> None:
        """Uploads a draw of each amount, named R1, R2 and so on, and signs in as the approver."""
        admin = self.api()
        admin("addClerk", {"name": "second", "roles": ["approve"], "password": PASSWORD})
        admin("setPolicy", {"approval_above": "1"})
        rows = "".join(f"R{row},draw,{amount}\n" for row, amount in enumerate(amounts, 1))
        admin("beginImport", f"Ref,Type,Amount\n{rows}".encode(), name="march.csv")
        eventually(lambda: admin("listApprovals")["count"] == len(amounts), "the rows to wait")
        self.page.click("Sign out")
        self.sign_in("second", PASSWORD)
        self.page.go("Approvals")

    def test_the_second_clerk_to_accept_a_payment_is_told_who_decided_it(self) -> None:
        page = self.page
        self.party = "exporter-0001"
        self.command("wallet", "draw-and-pay", "twice", "700", "--to", BANK)
        self.start_as(BANK)
        page.go("Payments")
        page.click("Accept TWICE")
        [payment] = self.api()("listPayments", search="twice")["payments"]
        ann = self.api().hire("ann", "enter")
        ann("acceptPayments", {"ids": [payment["id"]]}, wait=30)
        page.agree()
        page.expect("(?s)Do not wire.*TWICE.*Already entered.*by ann", "#outcomes")
        self.assertNotRegex(page.text("main"), "Decided by you|Entered: accept|Committed")
        page.expect(r"Accepted\s*by ann", "#payments")
        page.look("decided-before")

        self.party = "exporter-0001"
        self.command("wallet", "draw-and-pay", "crossed", "70", "--to", BANK)
        page.click("Accept CROSSED")
        [payment] = self.api()("listPayments", search="crossed")["payments"]
        ann("returnPayments", {"ids": [payment["id"]]}, wait=30)
        page.agree()
        page.expect("was already returned by ann")

    def test_a_colleagues_request_is_not_shown_as_the_clerks_own_success(self) -> None:
        self.start_as("exporter-0002")
        order = {"operation": "draw", "ref": "hers", "amount": "5"}
        self.api().hire("ann", "enter")("enterRequest", order, wait=30)
        self.enter("hers", "5")
        self.expect_answer("Already entered.*by ann")
        self.assertNotIn("Committed", self.page.text(".entered"))

    def test_a_returned_payment_is_a_failure_everywhere_and_goes_to_another_bank(self) -> None:
        page = self.page
        bank, other = self.api(BANK), self.api("bank-02")
        self.start_as("exporter-0003")
        grant = {"operation": "grant", "ref": "g", "amount": "900", "counterparty": self.party}
        other("enterRequest", grant, wait=30)
        page.click("Draw and pay", ".segments")
        page.fill("#entry", counterparty=BANK)
        self.enter("back", "800")
        self.expect_answer("BACK.*Awaits the bank")
        [payment] = self.api()("listPayments")["payments"]
        bank("returnPayments", {"ids": [payment["id"]]}, wait=30)
        page.expect("(?s)BACK.*Returned.*still drawn", ".entered .failed")
        page.expect(rf"Draw and pay to {BANK}\s+BACK\s+\S+\s+\$800.00\s+Returned", "#latest")
        self.enter("back", "800")
        self.expect_answer("Returned.*the earlier answer")
        self.assertNotIn("Committed", page.text(".entered"))
        page.look("payment-returned")

        page.click("Try again", ".entered")
        page.fill("dialog", counterparty="bank-02")
        page.look("pay-again")
        page.agree()
        self.expect_answer("to bank-02 BACK.*Awaits the bank")
        self.assertEqual(self.balances()["drawn"], "800.00")
        page.go("History")
        page.pick(operation="pay")
        page.expect(r"(?s)^(?!.*Draw BACK).*bank-02.*Awaits the bank.*bank-01.*Returned",
                    "#history")
        newest = self.api()("listPayments")["payments"][0]
        other("acceptPayments", {"ids": [newest["id"]]}, wait=30)
        page.expect("(?s)bank-02.*Accepted.*bank-01.*Returned", "#history")

    def test_a_stop_that_was_lifted_since_is_not_shown_as_done(self) -> None:
        page = self.page
        borrower = "exporter-0001"
        self.start_as("bank-02")
        self.command("wallet", "grant", "line", "500", "--to", borrower)
        self.command("wallet", "stop", "stop", "--to", borrower)
        self.command("wallet", "resume", "cured", "--to", borrower)
        page.go("Lines")
        page.click(f"Stop {borrower}")
        page.fill("dialog", ref="stop")
        page.agree()
        page.expect("Not entered", ".entered .failed")
        page.look("stop-undone")
        page.click("Try again", ".entered")
        page.agree()
        self.expect_answer("STOP.*Committed")
        page.expect(rf"{borrower}\s+Stopped", "#lines")

    def test_an_approver_sees_counts_for_the_whole_file_with_refusals_first(self) -> None:
        page = self.page
        self.start_as("exporter-0004")
        self.wait_for_approval(*[4000] * 300)
        page.click("Approve march.csv")
        page.agree()
        page.expect(r"50 refused\s*250 committed", "#outcomes")
        page.expect("R251.*Refused", "#outcomes tbody tr")
        self.assertEqual(page.text("#outcomes tbody").count("Refused"), 50)
        self.assertTrue(page.is_in_view(".counts") and page.is_in_view("#outcomes tbody tr"))
        page.look("file-outcome")

    def test_an_approver_reaches_requests_beyond_the_oldest_two_hundred(self) -> None:
        page = self.page
        self.start_as("exporter-0005")
        self.wait_for_approval(*[2] * 450)
        page.click("Next page")
        page.click("Approve R201")
        page.agree()
        page.expect("R201.*Committed", "#outcomes")
        page.look("approvals-page")
        page.fill("[role=search]", search="r450")
        page.click("Reject R450")
        page.agree()
        page.expect("Nothing matches", "#approvals")
        self.assertEqual(self.api()("listApprovals")["count"], 448)


if __name__ == "__main__":
    unittest.main()
