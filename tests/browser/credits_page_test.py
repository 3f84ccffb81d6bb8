"""What the page says of a statement's credits is what became of them."""

import unittest
from datetime import datetime, timedelta, timezone
from decimal import Decimal

from bank_clerks import BANK, MILL, ask_for
from clerk_case import PASSWORD, ClerkCase
from described import Client
from hub.payment_hub import OWN_ACCOUNT, Entry, statement
from local_cluster import eventually

IBAN = "GB82WEST12345698765432"
INVOICES = ["INV-7", "INV-8"]


class CreditsPageTest(ClerkCase):
    exporters = 1

    def set_up(self) -> Client:
        """Gives another clerk who can enter."""
        self.visit(BANK)
        admin = self.api()
        paula, anton = admin.hire("paula", "enter", "view"), admin.hire("anton", "approve")
        admin("addClerk", {"name": "olga", "roles": ["enter", "settle"], "password": PASSWORD})
        admin("setHub", {"accounts": [OWN_ACCOUNT]})
        changes = {"changes": [{"member": MILL, "accounts": [{"holder": "Mill", "iban": IBAN}]}]}
        admin("proposeAccounts", changes)
        anton("approveAccounts", changes)
        self.today = datetime.now(timezone.utc).date()
        ids = [ask_for(self.cluster, ref, admin) for ref in INVOICES]
        admin("acceptPayments", {"ids": ids, "value_date": str(self.today - timedelta(3))}, wait=60)
        eventually(lambda: len(admin("listLoans")["loans"]) == 2, "the loans")
        self.sign_in("olga", PASSWORD)
        self.page.go("Wires")
        return paula

    def read(self, ref: str, amount: int, text: str, answer: str) -> None:
        entry = Entry(ref, self.today, Decimal(amount), payer=IBAN, text=text)
        (self.folder / "file.xml").write_bytes(statement(ref, [entry]))
        self.page.choose_file(self.folder / "file.xml")
        self.page.click("Read the file")
        self.page.expect(f"camt.053: 1 item, {answer}")

    def owed(self) -> list[str]:
        return [self.api()("listLoans", ref=ref)["loans"][0]["outstanding"] for ref in INVOICES]

    def test_each_credit_is_booked_once_and_the_page_says_so(self) -> None:
        paula = self.set_up()

        typed = {"wired": "30", "invoices": INVOICES, "value_date": str(self.today - timedelta(1))}
        paula("enterRequest", {"operation": "pay", "ref": "WIRE-1", "counterparty": MILL,
                               "details": typed}, wait=60)
        self.read("B1", 30, "INV-8", "1 waiting")
        self.page.expect("booked as WIRE-1", "#bank-entries")
        self.page.click("Dismiss", "#bank-entries")
        self.page.agree()
        self.page.expect("1 dismissed", "#bank-entries")

        self.read("B2", 20, "as agreed", "1 waiting")
        self.page.expect("as agreed", "#bank-entries")
        self.page.click("Book", "#bank-entries")
        self.page.fill("dialog", invoice="INV-8")
        (entry,) = paula("listBankEntries", status="waiting")["entries"]
        part = {"member": MILL, "amount": "20", "details": {"invoice": "INV-7"}}
        paula("bookBankEntry", {"parts": [part]}, id=entry["id"])
        self.page.agree()
        self.page.expect("[Nn]othing was booked")
        eventually(lambda: self.owed() == ["50.00", "100.00"], "the first clerk's payback")

        self.api()("setPolicy", {"approval_above": "10"})
        self.read("B3", 15, "INV-8", "1 awaiting approval")
        self.assertEqual(self.owed(), ["50.00", "100.00"])


if __name__ == "__main__":
    unittest.main()
