"""Lines and payments on the page, for a bank with 3,000 lines and for its borrowers."""

import json
import tempfile
import unittest
from contextlib import closing
from pathlib import Path
from typing import Any

from browser import Browser
from clerk_case import PASSWORD, ClerkCase
from local_cluster import LocalCluster, eventually

BANK = "bank-01"


class LinesPageTest(ClerkCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(closing(LocalCluster(3000, options=["--wallets=5"])))
        cls.cluster.run("start")
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.page = Browser(cls.folder)
        cls.addClassCleanup(cls.page.driver.quit)

    def ask_for(self, borrower: str, **amounts: str) -> None:
        self.party = borrower
        for ref, amount in amounts.items():
            self.command("wallet", "draw-and-pay", ref, amount, "--to", BANK)

    def line_of(self, borrower: str) -> Any:
        lines = json.loads(self.command("wallet", "lines", "--json"))["lines"]
        return next(line for line in lines if line["member"] == borrower)

    def test_a_payment_goes_from_the_draw_to_the_banks_answer(self) -> None:
        page = self.page
        self.start_as("exporter-0001")
        page.click("Draw and pay", ".segments")
        page.fill("#entry", counterparty=BANK)
        self.enter("too-much", "2,000,000")
        self.expect_answer("Not entered.*has only")
        page.click("Dismiss")
        for ref, amount in (("inv-1", "1,000"), ("inv-2", "200"), ("inv-3", "30")):
            self.enter(ref, amount)
            self.expect_answer(f"Draw and pay to {BANK} {ref.upper()}.*Awaits the bank")
        page.look("draw-and-pay")
        page.go("Lines")
        page.click(f"Draw and pay {BANK}")
        page.fill("dialog", ref="inv-4", amount="4")
        page.agree()
        self.expect_answer("INV-4.*Awaits the bank")
        page.expect(r"bank-01.*\$1,234.00", "#borrowed")
        page.look("lines-borrowed")

        self.start_as(BANK)
        page.expect(r"Payments\s*\d", "nav")
        page.go("Payments")
        page.fill("[role=search]", member="exporter-0001")
        page.expect("INV-4", "#payments")
        page.click("Accept INV-1")
        page.type("\n")  # A stray key only closes the question.
        page.persist(lambda: "Cancel" not in page.text(), "the dialog to close")
        self.assertEqual(self.line_of("exporter-0001")["paid_out"], "0.00")
        page.click("Return INV-1")
        self.assertEqual(page.agree(), "Return INV-1 from exporter-0001 for $1,000.00?")
        page.expect("(?s)Return payment to exporter-0001.*INV-1.*Committed", "#outcomes")
        page.expect("(?s)INV-1.*Returned", "#payments")
        page.click("Choose all shown")
        page.click("Choose INV-4")
        page.look("payments")
        page.click("Accept the 2 chosen")
        self.assertEqual(page.agree(), "Accept 2 payments from exporter-0001 for $230.00?")
        page.persist(lambda: page.text("#payments").count("Accepted") == 2, "the acceptances")
        line = self.line_of("exporter-0001")
        self.assertEqual((line["paid_out"], line["awaiting"]), ("230.00", "4.00"))

        self.start_as("exporter-0001")
        page.go("Payments")
        page.expect("(?s)INV-4.*Awaiting.*INV-3.*Accepted.*INV-1.*Returned", "#payments")
        page.go("History")
        page.expect("(?s)Payment accepted by bank-01.*returned by bank-01.*INV-1", "#history")

    def test_a_refused_draw_takes_its_payment_with_it_and_both_are_tried_again(self) -> None:
        page = self.page
        self.start_as("exporter-0004")
        self.command("wallet", "draw", "most", "999900")
        page.click("Draw and pay", ".segments")
        page.fill("#entry", counterparty=BANK)
        self.enter("late", "500")
        self.expect_answer("LATE.*Refused.*unused limit")
        page.expect(f"(?s)Draw and pay to {BANK}.*LATE.*Refused", "#latest")
        self.assertEqual(self.api()("showRequest", operation="pay", ref="late")["status"],
                         "refused")
        page.click("Try again", ".entered")
        page.fill("dialog", amount="100")
        page.agree()
        self.expect_answer(r"LATE.*\$100.00.*Awaits the bank")
        page.click("See the payment")
        page.expect(r"(?s)LATE.*\$100.00.*Awaiting", "#payments")

    def test_a_bank_finds_stops_cuts_and_writes_off_a_line(self) -> None:
        page = self.page
        borrower = "exporter-0002"
        self.ask_for(borrower, owed="700")
        self.start_as(BANK)
        page.go("Payments")
        page.click("Accept OWED")
        page.agree()
        page.expect("Committed", "#outcomes")
        page.go("Lines")
        page.expect("1 to 50 of 3,000 lines", "#lines")
        page.look("lines")
        page.click("Next page")
        page.expect(r"(?s)^[^$]*exporter-0051.*51 to 100 of", "#lines")
        page.fill("[role=search]", search="2999")
        page.expect(r"^[^$]*exporter-2999", "#lines")
        page.fill("[role=search]", search="0002")
        for action, amount in (("Stop", ""), ("Cut", "400,000"), ("Write off", "200")):
            page.click(f"{action} {borrower}")
            if amount:
                page.fill("dialog", amount=amount)
            page.fill("dialog", ref="default-7\n")  # Enter decides nothing.
            page.look("line-dialog")
            page.agree()
            self.expect_answer(f"^{action}.*{borrower} DEFAULT-7.*Committed")
        # The borrower's wallet gives the cut back unasked.
        page.expect(r"(?s)Stopped\s\$600,000.00 \$700.00.*\$200.00 \$500.00", "#lines")
        page.expect(r"\$200.00 written off", "#exposure")
        page.look("line-stopped")
        page.click("Download CSV")
        saved = page.downloads / "lines.csv"
        eventually(lambda: saved.exists() and "total lent" in saved.read_text(), "the download")
        page.click(f"Resume {borrower}")
        page.fill("dialog", ref="cured")
        page.agree()
        self.expect_answer("Resume.*Committed")
        self.assertFalse(self.line_of(borrower)["stopped"])

    def test_last_a_second_clerk_approves_an_acceptance_and_a_stop_on_a_phone(self) -> None:
        """It runs last, since it leaves the bank with an approval amount."""
        page = self.page
        borrower = "exporter-0003"
        self.ask_for(borrower, large="250000")
        self.start_as(BANK)
        self.add_approver(above="100,000")
        with page.as_phone():
            page.go("Payments")
            page.click("Accept LARGE")
            page.look("phone-accept")
            self.assertEqual(page.off_to_the_side(), [])
            page.agree()
            page.expect("Acceptance awaiting approval", "#payments")
            page.go("Lines")
            page.fill("[role=search]", search="0003")
            page.expect(f"^[^$]*{borrower}", "#lines")
            page.look("phone-lines")
            page.click(f"Stop {borrower}")
            page.fill("dialog", ref="doubt")
            self.assertEqual(page.off_to_the_side(), [])
            page.agree()
            self.expect_answer("Awaiting approval")
            self.assertTrue(page.is_in_view(".entered li"))

            page.click("Sign out")
            self.sign_in("second", PASSWORD)
            page.go("Approvals")
            page.expect(rf"(?s)Accept payment from {borrower}.*\$250,000.00", "#approvals")
            page.click("Approve LARGE")
            self.assertIn(f"from {borrower} LARGE for $250,000.00?", page.agree())
            page.expect("Committed", "#outcomes")
            page.click("Approve DOUBT")
            self.assertEqual(page.agree(), f"Approve: Stop the line of {borrower} DOUBT?")
            page.persist(lambda: page.text("#outcomes").count("Committed") == 2, "the stop")
        page.click("Sign out")
        line = self.line_of(borrower)
        self.assertEqual((line["paid_out"], line["stopped"]), ("250000.00", True))


if __name__ == "__main__":
    unittest.main()
