"""A bank's screens stay plain and true on a busy day, when colleagues get in each other's way."""

import unittest

from bank_clerks import BANK, MILL, Clerk, ask_for
from clerk_case import ClerkCase
from described import Client
from local_cluster import eventually


class BankDayTest(ClerkCase):
    """The page's clerk is `admin`, and each decision on a payment of 100.00 needs approval."""

    exporters = 3
    bank: Client
    boris: Clerk
    olga: Clerk

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.bank = Client(cls.cluster.login_file(BANK))
        cls.boris, cls.olga = Clerk(cls.bank, "boris"), Clerk(cls.bank, "olga", "approve")
        Clerk(cls.bank, "leaver")
        cls.bank("setPolicy", {"approval_above": "99.99"})

    def setUp(self) -> None:
        self.start_as(BANK)
        self.page.go("Payments")

    def accept_on_the_page(self, ref: str, payer: str = MILL) -> str:
        payment = ask_for(self.cluster, ref, self.bank, payer=payer)
        self.page.click(f"Accept {ref}")
        self.page.agree()
        self.page.expect(f"(?s){ref}.*Awaiting approval", "#outcomes")
        return payment

    def test_an_acceptance_that_a_stop_overtook_says_so(self) -> None:
        payment = self.accept_on_the_page("STOPPED", "exporter-0002")
        stop = {"operation": "stop", "ref": "S-1", "counterparty": "exporter-0002"}
        self.boris("enterRequest", stop)
        self.olga("approve", {"requests": [stop]})
        eventually(lambda: self.bank("showPayment", id=payment)["status"] == "returned", "a return")
        self.page.expect("Its line was stopped first.*Do not wire it", "#outcomes")
        self.page.look("overtaken-by-a-stop")

    def test_a_colleagues_entry_is_not_given_ones_own_time(self) -> None:
        payment = self.accept_on_the_page("TAKEN")
        self.olga.decide("reject", "accept", payment)
        self.boris("acceptPayments", {"ids": [payment], "try_again": True})
        self.olga.decide("approve", "accept", payment)
        self.page.expect("Already entered", "#outcomes")
        self.assertIn("It was entered by boris. Do not wire it.", self.page.text("#outcomes"))

    def test_a_removed_clerks_acceptance_is_flagged_before_and_after_its_approval(self) -> None:
        page = self.page
        orphan, sound = (ask_for(self.cluster, ref, self.bank) for ref in ("ORPHAN", "SOUND"))
        Client(self.bank.login_file.with_name("leaver.toml"))("acceptPayments", {"ids": [orphan]})
        self.boris("acceptPayments", {"ids": [sound]})
        self.bank("removeClerk", name="leaver")
        page.go("Approvals")
        page.expect("leaver\nThis clerk was removed.*nobody would be told to wire", "#approvals")
        self.assertEqual(page.text("#approvals").count("removed"), 1)
        page.look("removed-clerk-awaits")
        for payment in (orphan, sound):
            self.olga.decide("approve", "accept", payment)
        page.go("Payments")
        page.expect("(?s)SOUND.*Accepted.*by boris.*ORPHAN.*Ask an administrator", "#payments")
        self.assertEqual(page.text("#payments").count("administrator"), 1)
        page.look("removed-clerk-accepted")

    def test_the_list_to_wire_from_is_in_view_however_many_payments_there_are(self) -> None:
        page = self.page
        rows = "".join(f"MANY-{n},draw-and-pay,{n}.00,{BANK}\n" for n in range(10, 70))
        self.api(MILL)("beginImport", f"reference,operation,amount,counterparty\n{rows}".encode())
        eventually(lambda: self.bank("listPayments")["awaiting"] >= 60, "the payments")
        awaiting = self.bank("listPayments", status="awaiting", limit=55)["payments"]
        self.bank("acceptPayments", {"ids": [each["id"] for each in awaiting]}, wait=60)
        page.driver.refresh()
        page.expect("MANY", "#accepted")
        page.expect("Show older", "#payments")
        self.assertTrue(page.is_in_view("#accepted tbody tr"))
        self.assertTrue(page.is_in_view("#payments tbody tr"))
        page.look("many-payments")

        box = "document.querySelector('#payments .scrolls')"
        page.driver.execute_script(f"{box}.scrollTop = 500")
        ask_for(self.cluster, "ONE-MORE", self.bank)
        page.persist(lambda: "ONE-MORE" in page.driver.page_source, "the list to be redrawn")
        self.assertGreaterEqual(page.driver.execute_script(f"return {box}.scrollTop"), 500)

    def test_the_history_follows_a_payment_to_its_decision(self) -> None:
        payment = ask_for(self.cluster, "FOLLOWED", self.bank)
        self.page.go("History")
        self.page.expect(r"FOLLOWED\n.*\n.*Awaits the bank", "#history")
        self.boris("returnPayments", {"ids": [payment]})
        self.olga.decide("approve", "return", payment)
        self.page.expect(r"FOLLOWED\n.*\n.*Returned", "#history")

    def test_an_uploaded_stop_says_that_its_line_was_resumed_since(self) -> None:
        page = self.page
        stop, resume = ({"operation": operation, "ref": "FILED", "counterparty": "exporter-0003"}
                        for operation in ("stop", "resume"))
        rows = b"reference,operation,amount,counterparty\nFILED,stop,,exporter-0003\n"
        upload = self.boris("beginImport", rows)["id"]
        eventually(lambda: self.bank("showImport", id=upload)["awaiting_approval"], "the row")
        self.boris("enterRequest", resume)
        for request in (stop, resume):
            self.olga("approve", {"requests": [request]})
            self.bank("showRequest", operation=request["operation"], ref="FILED", wait=60)
        page.go("Upload")
        page.expect("1 stopped or resumed again since", "#imports")
        page.click("See why")
        page.expect("(?s)FILED.*Resumed since", "#setbacks")
        page.look("stop-resumed-since")

    def test_write_off_is_in_view_beside_large_amounts(self) -> None:
        page = self.page
        page.go("Lines")
        page.expect(MILL, "#lines")
        for amount in ("$1,250,000.00", "$125,000,000.00", "$125,000,000,000.00"):
            page.driver.execute_script("""
                for (const cell of document.querySelectorAll("#lines td.number")) {
                  cell.textContent = arguments[0];
                }""", amount)
            button, table = (page.find(each).rect for each in (
                f"[aria-label='Write off {MILL}']", "#lines .scrolls"))
            self.assertLessEqual(button["x"] + button["width"], table["x"] + table["width"] + 1)
            page.look(f"lines-of-{len(amount)}-characters")


if __name__ == "__main__":
    unittest.main()
