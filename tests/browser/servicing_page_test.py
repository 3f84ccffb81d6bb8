"""A bank's credits, waivers, write-offs, new rates and opened loans, on the page."""

import unittest

from clerk_case import ClerkCase
from lines_test import wallet
from loans_test import BANK, Line, day


class ServicingPageTest(ClerkCase):
    exporters = 2

    def submit(self, **fields: str) -> None:
        self.page.fill("dialog", **fields)
        self.page.agree()
        self.expect_answer(f"{fields['ref']}.*Committed")

    def test_a_credit_is_held_applied_and_wired_back(self) -> None:
        line = Line(self.cluster, 1)
        for ref in "ONE", "TWO", "THREE":
            line.lend(ref, "100", 30)
        self.start_as(BANK)
        self.page.go("Loans")
        self.page.click("Pay back ONE")
        self.page.choose("surplus", "hold")
        self.submit(ref="WIRE", wired="230", invoices="THREE")
        self.page.go("Lines")
        self.page.click(f"Apply credit {line.name}")
        self.submit(ref="APPLIED", sum="20")
        self.page.click(f"Wire back {line.name}")
        self.submit(ref="BACK", sum="10")
        self.assertEqual({ref: loan["owed"] for ref, loan in line.loans().items()},
                         {"ONE": "0.00", "TWO": "80.00", "THREE": "0.00"})
        self.assertNotIn("credit", line.mill("listLines")["borrowed"][0])

    def test_a_loan_is_opened_repriced_waived_and_written_off(self) -> None:
        line = Line(self.cluster, 2)
        wallet(line.mill, "draw-and-pay", "OLD", "3600", "--to", BANK)
        self.start_as(BANK)
        self.page.go("Payments")
        self.page.click("Accept OLD")
        self.page.pick(value_date=day(-10))
        self.page.choose("opening", "opening")
        self.page.agree()
        self.page.go("Loans")
        self.page.click("Details OLD")
        self.page.expect("Another system paid it out", "dialog")
        self.page.click("Reprice", "dialog")
        self.page.pick(value_date=day(-4))
        self.submit(ref="RATE", new_rate="10")
        self.page.click("Details OLD")
        self.page.click("Waive", "dialog")
        self.page.choose("part", "waived_interest")
        self.submit(ref="WAIVER", sum="1.50")
        self.assertEqual(line.loans()["OLD"]["owed"], "3606.40")
        self.page.click("Details OLD")
        self.page.click("Write off", "dialog")
        self.submit(ref="LOSS")
        self.page.expect("Written off", "#loans")


if __name__ == "__main__":
    unittest.main()
