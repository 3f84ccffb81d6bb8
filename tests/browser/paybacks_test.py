"""Payments and the cash that was paid back add up to the lines, also at a bank that borrows."""

import csv
import unittest
from decimal import Decimal

from clerk_case import ClerkCase
from local_cluster import eventually

LENDER, BORROWING_BANK, MILL = "bank-01", "bank-02", "exporter-0001"


class PaybacksTest(ClerkCase):
    exporters = 1
    banks = 2

    def order(self, party: str, operation: str, ref: str, amount: str, to: str) -> None:
        body = {"operation": operation, "ref": ref, "amount": amount, "counterparty": to}
        self.assertEqual(self.api(party)("enterRequest", body, wait=60)["status"], "committed")

    def borrow(self, party: str, ref: str, amount: str) -> None:
        self.api(party)("drawAndPay", {"ref": ref, "amount": amount, "counterparty": LENDER},
                        wait=60)
        self.accept(LENDER, party, ref)

    def accept(self, bank: str, payer: str, ref: str) -> None:
        eventually(lambda: self.api(bank)("listPayments", search=ref)["payments"], "the payment")
        [payment] = self.api(bank)("listPayments", search=ref)["payments"]
        self.api(bank)("acceptPayments", {"ids": [payment["id"]]}, wait=60)
        eventually(lambda: self.api(payer)("showPayment", id=payment["id"])["status"] == "accepted",
                   "the acceptance")

    def exported(self, party: str, operation: str, **query: str) -> list[dict[str, str]]:
        text = self.api(party)(operation, format="csv", **query)
        return list(csv.DictReader(text.removeprefix("\ufeff").splitlines()))

    def paid_out_by_export(self, party: str, **query: str) -> Decimal:
        rows = self.exported(party, "listPayments", **query)
        return sum((Decimal(row["paid out change"] or 0) for row in rows), Decimal())

    def test_an_exporters_payments_less_its_paybacks_are_what_was_paid_out(self) -> None:
        self.borrow(MILL, "=inv-1", "800")
        self.order(LENDER, "pay", "wire-1", "300", MILL)
        self.order(LENDER, "pay", "wire-2", "20", MILL)
        for party in (MILL, LENDER):
            self.start_as(party)
            self.page.go("Payments")
            self.page.expect(rf"(?s)\$20.00.*{LENDER}\s+{MILL}.*\$300.00", "#paybacks")
        self.page.look("paybacks")
        self.page.fill("[role=search]", search="wire-1")
        self.page.persist(lambda: "WIRE-2" not in self.page.text("#paybacks"), "the search")
        self.page.expect("WIRE-1", "#paybacks")

        self.assertEqual(self.api(MILL)("listLines")["borrowed"][0]["paid_out"], "480.00")
        self.assertEqual(self.paid_out_by_export(MILL), 480)
        self.assertEqual(self.paid_out_by_export(LENDER, member=MILL), 480)
        newest = self.api(MILL)("listPaybacks", limit=1)
        rest = self.api(MILL)("listPaybacks", limit=1, before=newest["next_before"])
        self.assertEqual([one["amount"] for one in newest["paybacks"] + rest["paybacks"]],
                         ["20.00", "300.00"])
        self.assertIsNone(rest["next_before"])
        self.assertEqual([row["payment reference"] for row in self.exported(MILL, "showStatement")
                          if row["entry"] == "accept received"], ["'=INV-1"])

        self.start_as(LENDER)
        self.page.click("Pay", ".segments")
        self.page.fill("#entry", counterparty=MILL)
        self.enter("with interest", "500")
        self.expect_answer(r"Refused.*480\.00")
        self.page.look("payback-refused")
        self.order(LENDER, "pay", "wire-3", "480", MILL)
        [line] = [one for one in self.api(LENDER)("listLines")["lines"] if one["member"] == MILL]
        self.assertEqual((line["paid_out"], line["set_off"]), ("0.00", "0.00"))
        self.assertEqual(self.paid_out_by_export(LENDER, member=MILL), 0)

    def test_a_bank_that_borrows_has_no_negative_total_and_finds_its_payments(self) -> None:
        self.order(LENDER, "grant", "g-1", "1000", BORROWING_BANK)
        eventually(lambda: self.api(BORROWING_BANK)("listLines")["borrowed"], "the grant")
        self.borrow(BORROWING_BANK, "loan-1", "700")
        self.order(LENDER, "pay", "back-1", "100", BORROWING_BANK)
        self.assertEqual(self.paid_out_by_export(LENDER, member=BORROWING_BANK), 700)
        self.accept(BORROWING_BANK, LENDER, "back-1")
        self.assertEqual(self.paid_out_by_export(LENDER, member=BORROWING_BANK), 600)
        self.assertEqual(self.paid_out_by_export(BORROWING_BANK, direction="sent"), 600)
        self.assertEqual(self.paid_out_by_export(BORROWING_BANK), 0)
        self.assertEqual(self.paid_out_by_export(LENDER, direction="sent"), 0)

        self.start_as(BORROWING_BANK)
        self.page.go("Lines")
        self.page.expect(r"Paid out\s+\$0.00", "#paid-out")
        self.page.expect(rf"(?si)Set off.*{LENDER}.*\$600.00", "#lines")
        self.page.look("bank-that-borrows")
        self.page.press("#borrowed a")
        self.page.expect("(?s)LOAN-1.*Accepted", "#payments")
        self.page.expect("BACK-1", "#paybacks")
        totals = self.api(BORROWING_BANK)("listLines")["totals"]
        self.assertEqual((totals["paid_out"], totals["set_off"]), ("0.00", "600.00"))


if __name__ == "__main__":
    unittest.main()
