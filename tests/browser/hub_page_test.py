"""A bank sets its hub up, wires an invoice and books what comes back, all on the page."""

import unittest
from datetime import datetime, timezone
from decimal import Decimal

from bank_clerks import BANK, MILL, ask_for
from clerk_case import PASSWORD, ClerkCase
from hub.payment_hub import OWN_ACCOUNT, Entry, read_initiation, rejection, statement
from local_cluster import eventually

IBAN = "GB82WEST12345698765432"
ODD_TEXT = "<img src=x> as agreed"


class HubPageTest(ClerkCase):
    exporters = 1

    def become(self, name: str) -> None:
        self.page.click("Sign out")
        self.sign_in(name, "" if name == "admin" else PASSWORD)
        self.page.go("Wires")

    def upload(self, content: bytes, answer: str) -> None:
        (self.folder / "file.xml").write_bytes(content)
        self.page.choose_file(self.folder / "file.xml")
        self.page.click("Read the file")
        self.page.expect(answer)

    def set_up(self) -> None:
        self.start_as(BANK)
        self.api()("addClerk", {"name": "olga", "roles": ["enter", "settle"], "password": PASSWORD})
        self.page.go("Wires")
        self.page.expect("The hub is off", "#hub")
        self.page.fill("#hub-account", **OWN_ACCOUNT)
        self.page.click("Have the hub wire")
        self.page.expect("The hub wires each acceptance", "#hub")
        self.become("olga")
        self.page.fill("#propose", member=MILL, holder="Mill Ltd", iban=IBAN[:-1] + "3\n")
        self.page.expect("check digits are wrong", "#propose")
        self.page.fill("#propose", iban=IBAN + "\n")
        self.page.expect(f"(?s){IBAN}.*From olga", "#accounts")

        self.become("admin")
        self.page.click("Approve", "#accounts")
        self.page.fill("dialog", id=OWN_ACCOUNT["iban"])
        self.page.agree()
        self.page.expect("differs", "dialog")
        self.page.fill("dialog", id=IBAN.lower())
        self.page.agree()
        self.page.expect("Propose to remove", "#accounts")

    def test_an_invoice_goes_out_and_comes_back(self) -> None:
        self.set_up()
        self.become("olga")
        for ref in ("INV-7", "INV-8"):
            ask_for(self.cluster, ref, self.api())
            self.page.go("Payments")
            self.page.click(f"Accept {ref}")
            self.page.agree()
            self.page.expect("The payment hub does")
        self.assertNotIn("INV-7", self.page.text("#accepted"))
        self.page.go("Wires")
        self.page.expect("2 ready", "#orders")
        self.page.fill("#take", ref="monday\n")
        self.page.expect(r"MONDAY has 2 orders, for \$200.00")
        eventually(lambda: list(self.page.downloads.glob("*.xml")), "the file")
        first, second = read_initiation(next(self.page.downloads.glob("*.xml")).read_text())

        self.page.fill("#take", ref="monday\n")
        self.page.expect("A file was taken as MONDAY at .*, so choose another name", "#take")
        self.assertNotIn("MONDAY has 2 orders", self.page.text("main"))
        self.assertEqual(len(list(self.page.downloads.glob("*.xml"))), 1)

        today = datetime.now(timezone.utc).date()
        self.upload(b"<html/>", "of another kind")
        self.upload(rejection(second, "AC04"), "1 rejected")
        self.upload(statement("S1", [Entry("B1", today, Decimal(-100), first.end_to_end),
                                     Entry("B2", today, Decimal(40), payer=IBAN, text=ODD_TEXT),
                                     Entry("B3", today, Decimal(-5))]), "2 waiting")
        self.page.expect(ODD_TEXT, "#bank-entries")
        self.page.look("wires")
        with self.page.as_phone():
            self.assertEqual(self.page.off_to_the_side(), [])
        self.page.click("Book", "#bank-entries")
        self.page.fill("dialog", invoice="INV-7")
        self.page.agree()
        self.page.expect("1 booked", "#bank-entries")
        self.page.click("Dismiss", "#bank-entries")
        self.page.agree()
        self.page.expect("1 dismissed", "#bank-entries")
        self.assertEqual(self.api()("listLoans", ref="INV-7")["loans"][0]["outstanding"], "60.00")

        self.become("admin")
        self.page.expect(r"The bank rejected it \(AC04\)", "#orders")
        self.page.click("Send", "#orders")
        self.assertIn("for INV-8", self.page.agree())
        self.page.expect("1 ready", "#orders")

        self.become("olga")
        self.page.click("Propose to remove", "#accounts")
        self.page.expect("From olga", "#accounts")
        self.become("admin")
        self.page.click("Approve", "#accounts")
        self.page.agree()
        self.page.expect("has no account that two clerks", "#orders")


if __name__ == "__main__":
    unittest.main()
