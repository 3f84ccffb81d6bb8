"""Every screen and file about one closed day has the same figures, whatever was entered later."""

import csv
import os
import tempfile
import unittest
from contextlib import closing
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest import mock

from browser import Browser
from clerk_case import ClerkCase
from described import Client
from local_cluster import LocalCluster, eventually
from month_end_test import SET_CLOCK, ZONE, ZONE_NAME, start_at

BANK, OTHER_BANK, MILL, STOPPED = "bank-01", "bank-02", "exporter-0001", "exporter-0002"
DAY = date.today() + timedelta(days=3)  # It lies ahead, as in month_end_test.
TODAY = datetime.combine(DAY + timedelta(days=3), time(9), ZONE)
# At 0.1% a day. WIRED had 10,000.00 for 30 days, and 5,300.00 on the day itself.
OUTSTANDING = Decimal("5300.00") + Decimal("5000.00")
INTEREST = Decimal("305.30") + Decimal("55.00") + Decimal("1.00")


def day(later: int) -> str:
    return str(DAY + timedelta(days=later))


def commit(party: Client, operation: str, ref: str, to: str, amount: str = "",
           **details: str) -> None:
    order = {"operation": operation, "ref": ref, "counterparty": to, "details": details}
    answer = party("enterRequest", order | ({"amount": amount} if amount else {}), wait=60)
    assert answer["status"] == "committed", answer


def lend(lender: Client, name: str, borrower: Client, ref: str, amount: str, days_ago: int) -> None:
    asked = {"ref": ref, "amount": amount, "counterparty": name, "details": {"due": day(10)}}
    payment = borrower("drawAndPay", asked, wait=60)["pay"]["payment"]["id"]
    lender("acceptPayments", {"ids": [payment], "value_date": day(-days_ago)}, wait=60)


def total(rows: list[dict[str, str]], column: str) -> Decimal:
    return sum((Decimal(row[column] or 0) for row in rows), Decimal(0))


class ClosedDayTest(ClerkCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(closing(LocalCluster(2, banks=2, validators=1)))
        start_at(cls.cluster, datetime.combine(DAY, time(15), ZONE))
        bank, other, mill = map(Client, map(cls.cluster.login_file, (BANK, OTHER_BANK, MILL)))
        commit(bank, "grant", "G", MILL, "20000")
        commit(bank, "terms", "T", MILL, rate="36", utc_offset="+09:00")
        commit(other, "grant", "G", BANK, "700")
        lend(other, OTHER_BANK, bank, "BORROWED", "700", 0)
        for ref, amount, days_ago in (("WIRED", "10000", 30), ("LATER", "5000", 10),
                                      ("PRINCIPAL", "100", 10)):
            lend(bank, BANK, mill, ref, amount, days_ago)
        commit(bank, "pay", "W-1", MILL, wired="5000", invoice="WIRED")
        commit(bank, "pay", "W-2", MILL, wired="10", invoice="LATER")
        commit(bank, "pay", "W-3", MILL, "100", invoice="PRINCIPAL")
        commit(bank, "stop", "S", STOPPED)
        bank("showBalances")  # It waits for the seal, which dates the entry.
        cls.cluster.run("stop")

        start_at(cls.cluster, datetime.combine(DAY + timedelta(days=1), time(1), ZONE))
        bank = Client(cls.cluster.login_file(BANK))
        commit(bank, "reverse", "W-1", MILL)
        commit(bank, "extend", "E", MILL, invoice="LATER", due=day(40))
        bank("showBalances")
        cls.cluster.run("stop")

        start_at(cls.cluster, TODAY)
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        with mock.patch.dict(os.environ, TZ=ZONE_NAME):
            cls.page = Browser(cls.folder)
        cls.addClassCleanup(cls.page.driver.quit)

    def open(self, screen: str) -> None:
        self.start_as(BANK)
        self.page.driver.execute_script(SET_CLOCK, TODAY.isoformat())
        self.page.go(screen)

    def saved(self, words: str = "Download CSV", within: str = "main") -> list[dict[str, str]]:
        for file in self.page.downloads.glob("*"):
            file.unlink()
        self.page.click(words, within)

        def whole_files() -> Any:
            return [file for file in self.page.downloads.glob("*.csv") if file.stat().st_size]
        eventually(whole_files, "the file")
        return list(csv.DictReader(whole_files()[0].read_text("utf-8-sig").splitlines()))

    def test_loans_ageing_and_lines_leave_out_a_correction_of_the_next_morning(self) -> None:
        self.open("Lines")
        self.page.pick(day=day(0))
        self.page.expect(rf"\${OUTSTANDING:,}", "#paid-out")
        self.page.go("Loans")
        self.page.expect(r"\$15,000.00", "#outstanding")
        self.page.pick(day=day(0))
        self.page.expect(rf"\${OUTSTANDING:,}", "#outstanding")
        self.assertEqual(total(self.saved(within="[role=search]"), "outstanding"), OUTSTANDING)
        self.assertEqual(total(self.saved(within=".card:has(#ageing)"), "outstanding"), OUTSTANDING)

    def test_the_list_has_the_interest_of_the_statement_and_the_journal(self) -> None:
        self.open("Loans")
        self.page.pick(day=day(0), status="any")
        self.page.expect(r"WIRED[^$]*\$10,000.00\s+\$5,300.00\s+\$305.30", "#loans")
        self.assertEqual(total(self.saved(within="[role=search]"), "interest"), INTEREST)
        self.page.go("Statements")
        self.page.pick(first="", last=day(0))
        self.page.fill("#loan-files", member=MILL)
        charged = [row for row in self.saved("Line statement") if "charged" in row["entry"]]
        self.assertEqual(total(charged, "interest"), INTEREST)
        income = [row for row in self.saved("Journal") if row["account"] == "interest income"]
        self.assertEqual(total(income, "credit"), INTEREST)

    def test_details_are_of_the_lists_day(self) -> None:
        self.open("Loans")
        self.page.pick(day=day(-1), status="any")
        self.page.expect("No loan matches", "#loans")
        self.page.pick(day=day(0))
        self.page.click("Details WIRED")
        self.page.expect(r"Repaid\s+\$4,700.00\s+Interest\s+\$305.30", "dialog")
        self.assertNotIn("Undone", self.page.text("dialog"))

    def test_payments_and_statements_export_the_whole_wire(self) -> None:
        self.open("Payments")
        self.page.expect(r"W-1.*\$5,000.00", "#paybacks")
        payments = self.saved()
        self.page.go("Statements")
        self.page.pick(first=day(0), last=day(0))
        for rows in (payments, self.saved()):
            wires = {row["reference"]: [row.get(name) for name in ("amount", "interest", "total")]
                     for row in rows}
            self.assertEqual(wires["W-1"], ["4700.00", "300.00", "5000.00"])
            self.assertEqual(wires["W-2"], ["0.00", "10.00", "10.00"])

    def test_payments_has_the_due_date_of_an_extension(self) -> None:
        self.open("Payments")
        self.page.expect(rf"LATER[^A]*Accepted\s*Due {day(40)}", "#payments")

    def test_the_loans_file_has_what_the_screen_lists(self) -> None:
        self.open("Loans")
        self.page.expect("(?s)Repaid but for interest.*PRINCIPAL", "#loans")
        rows = self.saved(within="[role=search]")
        self.assertEqual(sorted(row["ref"] for row in rows), ["LATER", "PRINCIPAL", "WIRED"])
        [sought] = [row for row in rows if row["ref"] == "LATER"]
        self.page.fill("[role=search]", ref=sought["id"])
        self.page.expect(r"(?s)^(?!.*WIRED).*LATER", "#loans")
        self.assertEqual(self.saved(within="[role=search]"), [sought])

    def test_the_lines_file_heeds_the_filter(self) -> None:
        self.open("Lines")
        self.page.expect(MILL, "#lines")
        self.page.pick(only="stopped")
        self.page.persist(lambda: MILL not in self.page.text("#lines"), "the filter")
        lent = [row["member"] for row in self.saved() if row["side"] == "lent"]
        self.assertEqual(lent, [STOPPED])

    def test_a_banks_files_have_what_it_has_borrowed(self) -> None:
        self.open("Statements")
        self.page.pick(first="", last=day(0))
        journal = self.saved("Journal")
        self.assertEqual(total([row for row in journal if row["account"] == "loans payable"],
                               "credit"), 700)
        self.assertIn("loans receivable", [row["account"] for row in journal])
        self.page.fill("#loan-files", member=OTHER_BANK)
        payouts = [row for row in self.saved("Line statement") if row["entry"] == "payout"]
        self.assertEqual([row["reference"] for row in payouts], ["BORROWED"])


if __name__ == "__main__":
    unittest.main()
