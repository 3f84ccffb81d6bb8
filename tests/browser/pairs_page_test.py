"""A draw-and-pay is one row, one decision and one try on every screen, also after a reload."""

import re
import unittest
from typing import Any

from clerk_case import PASSWORD, ClerkCase
from local_cluster import eventually

BANK = "bank-01"


class PairsPageTest(ClerkCase):
    exporters = 5

    def switch_line(self, operation: str) -> None:
        order = {"operation": operation, "ref": self.party, "counterparty": self.party}
        self.api(BANK)("enterRequest", order, wait=60)
        eventually(lambda: self.api()("listLines")["borrowed"][0]["stopped"]
                   == (operation == "stop"), "the borrower to see its line change")

    def become(self, name: str, password: str = "") -> None:
        self.page.driver.delete_all_cookies()
        self.page.driver.refresh()
        self.sign_in(name, password)

    def expect_one_row(self, pattern: str, within: str) -> None:
        """In one look, since a list is empty for a moment while its filter changes."""
        text = ""

        def shows_it() -> object:
            nonlocal text
            text = self.page.text(within)
            return re.search(f"(?s)Draw and pay to {BANK}.*INV-1.*{pattern}", text)
        self.page.persist(shows_it, f"{pattern!r} in {within}")
        self.assertEqual(text.count("INV-1"), 1, text)

    def test_a_refused_pair_is_one_row_and_is_tried_again_whole(self) -> None:
        page = self.page
        self.start_as("exporter-0001")
        self.add_approver("100")
        pair: dict[str, Any] = {"ref": "INV-1", "amount": "500", "counterparty": BANK}
        self.api()("drawAndPay", pair)
        self.switch_line("stop")

        self.become("second", PASSWORD)
        page.go("Approvals")
        self.expect_one_row("Approve", "#approvals")
        page.click("Approve INV-1")
        self.assertEqual(page.agree(), f"Approve: Draw and pay to {BANK} INV-1 for $500.00?")
        refused = "Refused.*the bank's line would take"
        self.expect_one_row(refused, "#outcomes")

        self.switch_line("resume")
        self.become("admin")
        page.go("Overview")
        self.expect_one_row(refused, "#latest")
        page.go("History")
        self.expect_one_row(refused, "#history")
        page.pick(status="refused")
        self.expect_one_row(refused, "#history")
        page.pick(status="", counterparty=BANK)
        page.expect("Line resumed", "#history")
        self.expect_one_row(refused, "#history")
        page.look("refused-pair-by-counterparty")
        page.click("Try again INV-1", "#history")
        page.fill("dialog", amount="50")
        page.agree()
        self.expect_answer(f"Draw and pay to {BANK} INV-1.*Awaits the bank")
        balances = self.balances()
        self.assertEqual((balances["drawn"], balances["cash"]), ("50.00", "0.00"))

    def test_a_corrected_pair_is_tried_again_from_its_file(self) -> None:
        page, file = self.page, self.folder / "rows.csv"
        self.start_as("exporter-0003")
        for amount in (2_000_000, 200):
            file.write_text(f"Ref,Type,Amount,To\nPAIR,draw-and-pay,{amount},{BANK}\n")
            self.command("import", file, exits=2)
        page.go("Upload")
        page.click("See why")
        page.click("Try again PAIR")
        page.agree()
        self.expect_answer(r"PAIR\s*\$200.00\s*Awaits the bank")

    def test_an_upload_counts_a_pair_once(self) -> None:
        page = self.page
        self.start_as("exporter-0002")
        self.add_approver("100")
        file = self.folder / "pay.csv"
        file.write_text("Ref,Type,Amount,To\n"
                        f"A,draw and pay,9,{BANK}\nB,draw and pay,2000000,{BANK}\n")
        self.command("import", file, exits=3)
        page.go("Upload")
        page.expect(r"(?s)admin\s+2\s.*1 committed\s*1 awaiting approval", "#imports")

        self.become("second", PASSWORD)
        page.go("Approvals")
        page.expect(r"admin\s+1\s", "#files")
        page.click("Approve pay.csv")
        self.assertEqual(page.agree(), f"Approve: Draw and pay to {BANK} B for $2,000,000.00?")
        page.expect("Approved: ")

        self.become("admin")
        page.go("Upload")
        page.expect(r"1 committed\s*1 refused\s*1 awaiting the bank", "#imports")
        self.assertNotIn("rejected", page.text("#imports"))

    def test_no_page_of_approvals_splits_a_pair(self) -> None:
        page, file = self.page, self.folder / "many.csv"
        self.start_as("exporter-0004")
        self.add_approver("100")
        self.api()("enterRequest", {"operation": "draw", "ref": "ODD", "amount": "101"})
        file.write_text("Ref,Type,Amount,To\n" + "".join(
            f"N{n},draw-and-pay,{n}.00,{BANK}\n" for n in range(101, 311)))
        page.go("Upload")
        page.choose_file(file)
        page.expect("first of 210 rows.*210 rows will need approval")
        page.look("preview-of-pairs")
        page.click("Enter 210 requests")
        page.expect("210 awaiting approval", "#imports")

        self.become("second", PASSWORD)
        page.go("Approvals")
        page.expect(r"Approvals\s*211\b", "nav")
        page.expect("211 await approval", "#approvals")
        self.assertEqual(page.text("#approvals").count(f"Draw and pay to {BANK}"), 199)
        page.click("Approve N299")
        self.assertEqual(page.agree(), f"Approve: Draw and pay to {BANK} N299 for $299.00?")
        page.expect("(?s)Draw and pay.*N299.*Awaits the bank", "#outcomes")
        page.click("Reject many.csv")
        self.assertEqual(page.agree(), "Reject: 209 × draw-and-pay for $42,856.00?")
        page.expect("Rejected: 209 × draw-and-pay")
        page.look("file-of-pairs-rejected")
        balances = self.balances()
        self.assertEqual([balances[name] for name in ("drawn", "cash", "awaiting_approval")],
                         ["299.00", "0.00", 1])

    def test_a_returned_pair_is_still_drawn_only_until_it_is_repaid(self) -> None:
        page = self.page
        self.start_as("exporter-0005")
        page.click("Draw and pay", "#entry")
        page.fill("#entry", counterparty=BANK)
        self.enter("INV-1", "80")
        self.expect_answer("Awaits the bank")
        payment = self.api()("showRequest", operation="pay", ref="INV-1")["payment"]["id"]
        self.api(BANK)("returnPayments", {"ids": [payment]}, wait=60)
        self.expect_answer("Returned.*still drawn")
        page.expect(f"(?s)Draw and pay to {BANK}.*Returned", "#latest")
        self.assertEqual(page.text("#latest").count("Draw"), 1)
        page.look("returned-pair")
        self.api()("enterRequest", {"operation": "repay", "ref": "INV-1", "amount": "80"}, wait=60)
        page.persist(lambda: "still drawn" not in page.text(), "the repayment to show")
        page.click("Try again INV-1", "#latest")
        page.expect("asked afresh", "dialog")
        page.agree()
        self.expect_answer("Awaits the bank")
        balances = self.balances()
        self.assertEqual((balances["drawn"], balances["cash"]), ("80.00", "0.00"))

        def return_it() -> None:
            payment = self.api()("showRequest", operation="pay", ref="INV-1")["payment"]["id"]
            self.api(BANK)("returnPayments", {"ids": [payment]}, wait=60)
            self.expect_answer("Returned.*still drawn")

        return_it()
        page.click("Try again", ".entered")
        page.fill("dialog", amount="70")
        page.agree()
        self.expect_answer(r"\$70.00.*Awaits the bank")
        return_it()
        page.click("Repay", ".segments")
        self.enter("INV-1", "80")
        self.expect_answer("Repay.*Already entered.*Try again")
        page.click("Try again", ".entered")
        page.agree()
        page.persist(lambda: self.balances()["drawn"] == "0.00", "the second repayment")


class TwoBanksTest(ClerkCase):
    exporters = 1
    banks = 2

    def test_a_pair_whose_bank_was_corrected_is_among_the_corrected_rows(self) -> None:
        page, file = self.page, self.folder / "banks.csv"
        self.start_as("exporter-0001")
        for bank in ("bank-02", BANK):
            file.write_text(f"Ref,Type,Amount,To\nINV-1,draw-and-pay,200,{bank}\n")
            self.command("import", file, exits=2)
        page.go("Upload")
        page.click("Retry corrected rows")
        page.agree()
        page.expect(r"1 committed\s*1 awaiting the bank", "#imports")
        self.assertEqual(self.balances()["drawn"], "200.00")


if __name__ == "__main__":
    unittest.main()
