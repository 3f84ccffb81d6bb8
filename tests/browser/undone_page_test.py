"""An open screen follows a request that is undone, and Try again does just what it shows."""

import unittest

from bank_clerks import BANK, MILL, ask_for
from clerk_case import ClerkCase
from loans_test import Line, day
from local_cluster import eventually


class UndonePageTest(ClerkCase):
    exporters = 4

    def by_bank(self, operation: str, ref: str) -> None:
        told = self.api(BANK)("enterRequest", {"operation": operation, "ref": ref}, wait=60)
        self.assertEqual(told["status"], "committed")

    def accept_on_the_page(self, ref: str) -> str:
        payment = ask_for(self.cluster, ref, self.api(BANK))
        self.start_as(BANK)
        self.page.go("Payments")
        self.page.click(f"Accept {ref}")
        self.page.agree()
        for card in ("#outcomes", "#accepted"):
            self.page.expect(f"(?s){ref}.*you wire 100", card)
        return payment

    def test_an_order_to_wire_goes_when_its_acceptance_is_cancelled(self) -> None:
        self.by_bank("cancel", self.accept_on_the_page("CALLED-OFF"))
        self.page.expect("(?s)Cancelled.*Do not wire it", "#outcomes")
        self.assertNotIn("you wire", self.page.text("#outcomes"))
        eventually(lambda: "CALLED-OFF" not in self.page.text("#accepted"), "the order to go")
        self.page.go("History")
        self.page.expect(r"CALLED-OFF\s+P\S+\s+\$100.00\s+Cancelled", "#history")

    def test_an_order_to_wire_lapses_while_the_page_cannot_read_it_again(self) -> None:
        self.accept_on_the_page("UNHEARD")
        self.page.driver.execute_script("""
            window.direct = window.fetch;
            window.fetch = async () => { throw new TypeError("offline"); };""")
        eventually(lambda: "you wire 100" not in self.page.text("main"), "the orders to lapse")
        self.page.driver.execute_script("window.fetch = window.direct")
        for card in ("#outcomes", "#accepted"):
            self.page.expect("(?s)UNHEARD.*you wire 100", card)

    def test_a_borrowers_screens_show_a_cancellation(self) -> None:
        self.start_as(MILL)
        self.page.click("Draw and pay", "#entry")
        self.page.fill("#entry", counterparty=BANK)
        self.enter("BORROWED", "100")
        self.expect_answer("Awaits the bank")
        self.page.go("History")
        self.page.fill("main", search="BORROWED\n")
        self.page.expect("Awaits the bank", "#history")
        payment = self.api()("showRequest", operation="pay", ref="BORROWED")["payment"]["id"]
        self.api(BANK)("acceptPayments", {"ids": [payment]}, wait=60)
        self.page.expect(r"\$100.00\s+Accepted", "#history")
        self.page.go("Overview")
        self.expect_answer("Accepted")
        self.page.go("History")
        self.page.expect(r"BORROWED\s+P\S+\s+\$100.00\s+Accepted", "#history")
        self.by_bank("cancel", payment)
        self.page.expect(r"BORROWED\s+P\S+\s+\$100.00\s+Returned", "#history")
        self.page.go("Overview")
        self.expect_answer("Returned.*cancelled")

    def try_again_from_history(self, party: str, ref: str) -> None:
        self.start_as(party)
        self.page.go("History")
        self.page.click(f"Try again {ref}")

    def shown_day(self, name: str) -> list[str]:
        fields = self.page.driver.find_elements("css selector", f"dialog [name={name}]")
        return [str(field.get_attribute("value")) for field in fields]

    def test_try_again_keeps_the_due_date_of_a_refused_pair(self) -> None:
        firm = self.api("exporter-0002")
        all_room = {"ref": "ALL", "amount": firm("showBalances")["available"]}
        firm("enterRequest", {"operation": "draw", **all_room}, wait=60)
        order = {"ref": "DATED", "amount": "100", "counterparty": BANK, "details": {"due": day(30)}}
        self.assertEqual(firm("drawAndPay", order, wait=60)["draw"]["status"], "refused")
        firm("enterRequest", {"operation": "repay", **all_room}, wait=60)
        self.try_again_from_history("exporter-0002", "DATED")
        self.assertEqual(self.shown_day("due"), [day(30)])
        self.page.agree()
        self.expect_answer(f"Due: {day(30)}.*Awaits the bank")

    def test_try_again_shows_the_value_date_that_it_sends(self) -> None:
        bank = self.api(BANK)
        payment = ask_for(self.cluster, "MISDATED", bank)
        bank("setPolicy", {"approval_above": "50"})
        self.addCleanup(bank, "setPolicy", {"approval_above": None})
        bank("acceptPayments", {"ids": [payment], "value_date": day(-365)})
        [held] = bank("listApprovals")["requests"]
        names = ("operation", "ref", "amount", "counterparty", "details")
        bank("withdraw", {"requests": [{name: held[name] for name in names}]})
        self.try_again_from_history(BANK, payment)
        self.assertEqual(self.shown_day("value_date"), [day(-365)])
        self.page.pick(value_date=day(-1))
        self.page.agree()
        self.expect_answer(f"{day(-1)}.*Awaiting approval")

    def test_try_again_says_that_it_may_draw(self) -> None:
        payment = ask_for(self.cluster, "BACK", self.api(BANK), payer="exporter-0003")
        self.by_bank("return", payment)
        self.try_again_from_history("exporter-0003", "BACK")
        self.api()("enterRequest", {"operation": "repay", "ref": "BACK", "amount": "100"}, wait=60)
        self.assertIn("the amount is drawn again", self.page.text("dialog"))
        self.page.agree()
        self.expect_answer("Awaits the bank")
        self.assertEqual(self.balances()["drawn"], "100.00")

    def test_a_reversal_leaves_no_repayment_that_nobody_entered(self) -> None:
        line = Line(self.cluster, 4)
        line.lend("OWED", "100", 30)
        order = {"operation": "pay", "ref": "SLIP", "amount": "40", "counterparty": line.name}
        self.api(BANK)("enterRequest", order, wait=60)
        self.api(BANK)("showBalances")  # It waits for the payback's seal.
        self.by_bank("reverse", "SLIP")
        self.start_as(line.name)
        eventually(lambda: line.mill("showHistory", status="rejected")["entries"], "the closing")
        for screen, rows in (("History", "#history"), ("Overview", "#latest")):
            self.page.go(screen)
            self.page.expect("SLIP", rows)
            self.assertNotRegex(self.page.text(rows), "Try again|Rejected|Withdrawn")


if __name__ == "__main__":
    unittest.main()
