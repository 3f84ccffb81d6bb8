"""An open screen follows a request that is undone, and Try again does just what it shows."""

import unittest

from bank_clerks import BANK, MILL, ask_for
from clerk_case import ClerkCase
from local_cluster import eventually


class UndonePageTest(ClerkCase):
    exporters = 1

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


if __name__ == "__main__":
    unittest.main()
