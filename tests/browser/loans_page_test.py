"""A bank's and a borrower's work on loans, on the page."""

import os
import unittest
from unittest import mock

from clerk_case import ClerkCase
from loans_test import BANK, HOURS_AHEAD, OFFSET, Line, day
from local_cluster import eventually


class LoansPageTest(ClerkCase):
    exporters = 6

    @classmethod
    def setUpClass(cls) -> None:
        """A day ends at the clerk's midnight, and this clerk is in the lines' time zone."""
        with mock.patch.dict(os.environ, TZ=f"Etc/GMT{-HOURS_AHEAD:+}"):
            super().setUpClass()

    def downloaded(self, name: str) -> str:
        file = self.page.downloads / name
        eventually(lambda: file.exists() and file.stat().st_size, name)
        return file.read_text().replace('"', "")

    def agree_to(self, pattern: str) -> None:
        self.page.expect(pattern, "dialog")
        self.page.agree()

    def test_terms_a_due_date_and_instalments(self) -> None:
        mill = "exporter-0001"
        self.start_as(BANK)
        self.page.go("Lines")
        self.page.click(f"Terms {mill}")
        self.page.fill("dialog", ref="T", rate="6.5", tenor="90", utc_offset=OFFSET)
        self.page.look("terms")
        self.page.agree()
        self.page.expect("6.5% ACT/360, up to 90 days", "#lines")
        self.page.look("a line with terms")

        self.start_as(mill)
        self.page.click("Draw and pay", "#entry")
        self.page.pick(due=day(60))
        self.page.fill("#entry", counterparty=BANK)
        self.enter("<b>inv-1", "10,000")
        self.expect_answer(f"Due: {day(60)}.*Awaits the bank")
        self.page.go("Loans")
        self.page.click("Repay unasked")
        self.page.agree()
        self.page.expect("by itself", "#loan-policy")

        self.start_as(BANK)
        self.page.go("Payments")
        self.page.click("Accept <B>INV-1")
        self.page.pick(value_date=day(-30))
        self.agree_to(f"due {day(60)}")
        self.page.expect("INV-1", "#accepted")
        self.page.go("Loans")
        self.page.click("Pay back <B>INV-1")
        self.page.fill("dialog", ref="W-1", wired="4,054.17")
        self.agree_to("10,054.17")
        self.expect_answer(r"Interest: 54.17.*Principal: 4000.00.*\$4,054.17.*Committed")
        self.page.expect(r"<B>INV-1[^<]*\$10,000.00\s+\$6,000.00\s+\$54.17", "#loans")
        self.page.click("Details <B>INV-1")
        self.page.expect(r"W-1\s+\$4,000.00\s+\$54.17", "dialog")
        self.page.look("loan")
        eventually(lambda: self.api(mill)("showBalances")["drawn"] == "6000.00", "the repayment")

    def test_a_wire_that_is_tried_again_books_just_the_sum_that_is_typed(self) -> None:
        line = Line(self.cluster, 4)
        line.by_bank("terms", "T-RETRY", "--rate", "0", "--fee", "1")
        line.lend("RETRIED", "1000", 30)
        self.start_as(BANK)
        self.page.go("Loans")
        self.page.click("Pay back RETRIED")
        self.page.fill("dialog", ref="W-SLIP", wired="30000")
        self.page.agree()
        self.page.click("Try again W-SLIP")
        self.page.fill("dialog", amount="300.00")
        self.agree_to("The whole wire")
        self.expect_answer(r"Fees: 10.00.*Principal: 290.00.*\$300.00.*Committed")

    def test_charts_lead_to_their_loans(self) -> None:
        line = Line(self.cluster, 2)
        for ref, amount, due in (("OLD", "700", -91), ("LATE", "300", -90), ("SOON", "50", 10)):
            line.lend(ref, amount, due, paid_out=-100)
        self.start_as(line.name)
        self.page.go("Loans")
        self.page.expect(r"\$1,000.00\s+2 loans", "#overdue")
        self.page.look("loans")
        for bar, ref in (("age=over-90", "OLD"), ("age=61-90", "LATE"), ("due_from", "SOON")):
            self.page.press(f".bars a[href*='{bar}'][title='1 loan']")
            self.page.expect(rf"(?s)Action\s+{ref}\b((?!Details).)*Details$", "#loans")
        self.page.pick(day=day(15))
        self.page.expect(r"Overdue\s*by 5 days", "#loans")
        self.page.click("Download CSV", "[role=search]")
        self.assertRegex(self.downloaded("loans.csv"), f"SOON.*{day(15)},overdue,50.00")

        self.page.go("Lines")
        self.page.expect("1,050.00", "#borrowed")
        self.page.look("a borrower's line")
        self.page.pick(day=day(-2))
        self.page.expect("No bank has granted", "#borrowed")

        self.page.go("Statements")
        self.page.pick(first="", last="")
        self.page.fill("#loan-files", member=BANK)
        self.page.click("Line statement")
        self.assertRegex(self.downloaded(f"line-{BANK}.csv"), "closing balance.*,1050.00,")
        self.page.look("statements of loans")
        self.page.click("Journal for an ERP")
        self.assertIn("loans payable,,700.00", self.downloaded("journal.csv"))

    def test_slips_stay_in_their_dialogs_and_what_would_be_refused_is_not_offered(self) -> None:
        line = Line(self.cluster, 5, "--fee", "1")
        line.lend("CREDITED", "100", due=30)
        line.by_bank("pay", "OVERPAID", "99", "--fees", "2")
        line.mill("drawAndPay", {"ref": "EARLY", "amount": "5", "counterparty": BANK,
                                 "details": {"due": day(3)}}, wait=60)
        self.start_as(BANK)
        self.page.go("Payments")
        self.page.expect("FEE CREDIT", "#paybacks")
        offered = self.page.driver.find_elements("css selector", "#paybacks button[aria-label]")
        labels = [button.get_attribute("aria-label") for button in offered]
        self.assertEqual([label for label in labels if "CREDIT" in label or "OVERPAID" in label],
                         ["Reverse OVERPAID"])
        self.page.click("Accept EARLY")
        self.page.pick(value_date=day(5))
        self.page.expect("1 loan would be overdue at once", "dialog")
        self.page.click("Cancel", "dialog")

        self.page.go("Lines")
        self.page.click(f"Terms {line.name}")
        self.page.fill("dialog", ref="ENDED", rate="6,5")
        self.page.pick(expiry=day(-1))
        self.page.agree()
        self.page.expect("Give the rate like 6.5", "dialog")
        self.page.fill("dialog", rate="6.5")
        self.page.agree()
        self.expect_answer("Set terms.*Committed")
        self.start_as(line.name)
        self.page.go("Lines")
        self.page.expect("Expired", "#borrowed")
        self.assertNotIn("Draw and pay", self.page.text("#borrowed"))

    def test_a_write_off_shows_on_its_loans(self) -> None:
        line = Line(self.cluster, 6)
        for ref, due in (("LOST", -5), ("PARTLY", 5)):
            line.lend(ref, "100", due, paid_out=-10)
        line.by_bank("write-off", "GIVEN-UP", "130")
        self.start_as(BANK)
        self.page.go("Loans")
        self.page.pick(member=line.name, status="written_off")
        self.page.expect(r"(?s)PARTLY.*\$30.00 is written off.*LOST.*Written off", "#loans")

    def test_each_correction(self) -> None:
        line = Line(self.cluster, 3)
        line.lend("KEPT", "900", due=-3)
        line.lend("UNWIRED", "80", due=30)
        line.by_bank("pay", "ASTRAY", "100")
        line.by_bank("write-off", "LOSS", "70")
        self.start_as(BANK)
        self.page.go("Payments")
        self.page.expect("UNWIRED", "#accepted")
        self.page.click("Reverse ASTRAY")
        self.agree_to("Nobody wires")
        self.expect_answer("Reverse payback.*Committed")
        self.page.go("History")
        self.page.click("Write back LOSS")
        self.page.agree()
        self.expect_answer("Write back.*Committed")

        self.page.go("Loans")
        self.page.click("Extend KEPT")
        self.page.fill("dialog", ref="E-1")
        self.page.pick(due=day(20))
        self.page.agree()
        self.page.expect(rf"{day(20)}\s+\$900.00\s+\$900.00\s+\$0.00\s+Open", "#loans")
        self.page.look("loans of a bank")
        self.page.click("Details UNWIRED")
        self.page.click("Undo acceptance UNWIRED")
        self.agree_to("only if the money was not wired")
        self.expect_answer("Cancel acceptance.*Committed")
        self.page.go("Payments")
        self.page.expect("acceptance was cancelled", "#payments")
        self.page.expect("Reversed", "#paybacks")
        self.page.expect("KEPT", "#accepted")
        self.assertNotIn("UNWIRED", self.page.text("#accepted"))

        self.page.go("Lines")
        self.page.expect(line.name, "#lines")
        self.page.pick(day=day(-2))
        self.page.expect("A grant opens a line", "#lines")


class BetweenBanksPageTest(ClerkCase):
    exporters = 1
    banks = 2

    def test_a_loan_to_a_bank_is_paid_back_by_a_payment_that_the_borrower_accepts(self) -> None:
        lender, borrower = self.api("bank-02"), self.api(BANK)
        lender("enterRequest", {"operation": "grant", "ref": "G", "amount": "900",
                                "counterparty": BANK}, wait=60)
        asked = borrower("drawAndPay", {"ref": "INTERBANK", "amount": "900",
                                        "counterparty": "bank-02"}, wait=60)
        lender("acceptPayments", {"ids": [asked["pay"]["payment"]["id"]]}, wait=60)
        self.start_as("bank-02")
        self.page.go("Loans")
        self.page.click("Pay back INTERBANK")
        self.page.fill("dialog", ref="BACK", amount="400")
        self.page.expect("before any wire", "dialog")
        self.page.agree()
        self.expect_answer(r"\$400.00.*Awaits the bank")


if __name__ == "__main__":
    unittest.main()
