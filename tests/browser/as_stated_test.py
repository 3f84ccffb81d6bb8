"""What is entered or reported is what the clerk last stated and saw: retried rows, and dates."""

import unittest
from datetime import date
from pathlib import Path

from clerk_case import ClerkCase
from local_cluster import eventually

BANK = "bank-01"
YEAR = date.today().year + 1


class AsStatedTest(ClerkCase):
    exporters = 5

    def write(self, name: str, text: str) -> Path:
        (self.folder / name).write_text(text)
        return self.folder / name

    def type_day(self, selector: str, keys: str) -> None:
        """Types the month, the day and the year, as the browser of these tests orders them."""
        self.page.persist(lambda: self.page.find(selector).send_keys(keys) or True, selector)

    def test_a_retry_shows_its_amounts_and_never_takes_the_uncorrected_row(self) -> None:
        page = self.page
        self.start_as("exporter-0001")
        rows = "Ref,Type,Amount\nA,repay,{}\n"
        self.command("import", self.write("may.csv", rows.format(50000)), exits=2)
        page.go("Upload")
        page.choose_file(self.write("may.csv", rows.format(5000)))
        page.expect(r"(?s)1 row corrected.*\$5,000.00", "#preview")
        page.click("Add to uploads")
        page.click("Retry corrected rows")
        page.expect(r"\$5,000.00", "dialog")
        page.agree()
        page.expect("(?s)tried again.*1 refused.*1 refused.*1 in conflict", "#imports")
        self.command("wallet", "draw", "debt", "60000")
        page.persist(lambda: "Retry corrected" not in page.text("#imports"), "the button to go")
        page.click("Retry refused rows")
        page.expect(r"\$5,000.00", "dialog")
        page.agree()
        eventually(lambda: self.balances()["drawn"] == "55000.00", "the corrected row")

    def test_a_payment_that_fell_with_its_draw_is_retried_with_it(self) -> None:
        """TURN-3."""
        page = self.page
        self.start_as("exporter-0005")
        all_room = self.balances()["available"]
        self.command("wallet", "draw", "ALL", all_room)
        rows = f"Ref,Type,Amount,To\nA,draw,70,\nA,pay,70,{BANK}\n"
        self.command("import", self.write("june.csv", rows), exits=2)
        self.command("wallet", "repay", "ALL", all_room)
        page.go("Upload")
        page.expect("(?s)1 refused.*1 rejected", "#imports")
        page.persist(lambda: "Retry rejected" not in page.text("#imports"), "the button to go")
        page.click("Retry refused rows")
        self.assertEqual(page.agree(), "Try the 2 refused rows of june.csv again?")
        page.expect("(?s)tried again.*2 committed", "#imports")

    def test_a_preview_names_a_saved_order_of_dates_and_counts_every_overdue_row(self) -> None:
        page = self.page
        self.start_as("exporter-0002")

        def choose(first: int, days: list[str]) -> None:
            rows = [f"INV-{first + at},draw-and-pay,{first + 3 * at}.50,{BANK},{day}\n"
                    for at, day in enumerate(days)]
            page.choose_file(self.write("due.csv", "Ref,Type,Amount,To,Due Date\n" + "".join(rows)))

        first = f"Ref,Type,Amount,To,Due Date\nINV-100,draw-and-pay,5,{BANK},04/08/{YEAR}\n"
        refusal = self.api().refusal("previewImport", first.encode())
        self.command("import", self.write("first.csv", first), "--answers", "1=day-first",
                     "--confirm", refusal["confirm"])
        page.go("Upload")
        choose(200, [f"05/09/{YEAR}"] * 11 + [f"05/09/{YEAR - 2}"])
        page.expect('(?s)"Due Date" are read day-first.*already passed in 1 row', "#preview")

    def test_an_unreadable_due_date_fails_its_own_entry_and_no_other(self) -> None:
        page = self.page
        self.start_as("exporter-0003")
        page.click("Draw and pay", "#entry")
        page.fill("#entry", counterparty=BANK + "\t")
        for ref, day in (("INV-2031", "0416"), ("INV-2032", f"0417{YEAR}"),
                         ("INV-2033", f"0431{YEAR}"), ("INV-2034", "")):
            page.type(f"{ref}\t{ref[-2:]}\t{day}\n")
        page.expect("(?s)INV-2033.*Not entered.*whole due date.*INV-2031.*Not entered", ".entered")
        eventually(lambda: self.balances()["drawn"] == "66.00", "the two sound entries")
        due = [self.api()("showRequest", operation="pay", ref=ref).get("details")
               for ref in ("INV-2032", "INV-2034")]
        self.assertEqual(due, [{"due": f"{YEAR}-04-17"}, None])
        page.click("Correct", ".entered")
        page.persist(lambda: "INV-2033" not in page.text(".entered"), "the entry to be in the form")
        page.press("#entry [type=submit]")
        page.expect("(?s)INV-2033.*Not entered.*whole due date.*INV-2031", ".entered")
        page.click("Correct", ".entered")
        self.type_day("#entry [name=due]", f"0430{YEAR}")
        page.press("#entry [type=submit]")
        eventually(lambda: self.balances()["drawn"] == "99.00", "the corrected entry")

    def test_a_day_that_does_not_exist_is_no_missing_day_in_any_report(self) -> None:
        page, impossible = self.page, f"1131{YEAR - 2}"
        self.start_as(BANK)
        for screen, name in (("Lines", "day"), ("Loans", "day"), ("Loans", "due_from"),
                             ("Loans", "due_until"), ("History", "first"), ("History", "last")):
            page.go("Overview")
            page.go(screen)
            self.type_day(f"[name={name}]", impossible)
            page.expect("Give the whole day")
        for name, action in (("last", "Journal for an ERP"), ("first", "Line statement"),
                             ("last", "Download CSV"), ("first", "Show")):
            page.go("Overview")
            page.go("Statements")
            self.type_day(f"[name={name}]", impossible)
            page.click(action)
            page.expect("Give the whole day")
        self.assertEqual(list(page.downloads.glob("*")), [])


if __name__ == "__main__":
    unittest.main()
