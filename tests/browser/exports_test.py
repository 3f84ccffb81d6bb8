"""Accounting systems' exports, on the page and by `pledger import`: one confirmation, then none."""

import csv
import re
import unittest
from pathlib import Path

import openpyxl

from clerk_case import ClerkCase
from local_cluster import eventually, pledger

EXPORTS = sorted((Path(__file__).parents[2] / "examples/exports").iterdir())


class ExportsTest(ClerkCase):
    exporters = 8

    def write(self, name: str, text: str) -> Path:
        (self.folder / name).write_text(text)
        return self.folder / name

    def of_month(self, example: Path, month: int) -> Path:
        """The example's three invoices under other numbers."""
        def renumber(text: str) -> str:
            return re.sub(r"(?<=[01])04([147])\b", rf"{month}\1", text).replace("March", "May")
        if example.suffix == ".csv":
            return self.write(example.name, renumber(example.read_text()))
        book = openpyxl.load_workbook(example)
        for row in book.worksheets[0].iter_rows():
            for cell in row:
                if isinstance(cell.value, str):
                    cell.value = renumber(cell.value)
        book.save(self.folder / example.name)
        return self.folder / example.name

    def refusal(self, *words: str | Path) -> str:
        return pledger(*words, "--login", self.cluster.login_file(self.party), exits=1).stderr

    def test_by_command_each_export_needs_one_confirmation_and_the_next_none(self) -> None:
        self.party = "exporter-0001"
        for month, example in enumerate(EXPORTS, 10):
            file = self.of_month(example, month)
            options = self.refusal("import", file).split("again with ")[1].split()
            self.assertIn("3 of 3 committed", self.command("import", file, *options))
        self.cluster.run("stop", f"--only=wallets/{self.party}")
        self.cluster.run("start")
        for month, example in enumerate(EXPORTS, 20):
            self.command("import", self.of_month(example, month))
        self.assertEqual(self.balances()["drawn"], "210003.00")

    def test_on_the_page_each_export_needs_one_confirmation_and_the_next_none(self) -> None:
        page = self.page
        self.start_as("exporter-0002")
        page.go("Upload")
        for month, example in enumerate(EXPORTS * 2, 10):
            page.choose_file(self.of_month(example, month))
            if month < 10 + len(EXPORTS):
                page.expect("would take the reference", "#questions")
                page.look(f"questions-{example.stem}")
                page.click("Confirm and preview")
            page.expect(rf"(?s){example.name}.*\$17,500.25", "#preview")
            page.look(f"export-{example.stem}")
            page.click("Enter 3 requests")
            page.expect("is entered", "#preview")
        eventually(lambda: self.balances()["drawn"] == "210003.00", "all the invoices")

    def test_a_payment_is_asked_about_and_a_wrong_answer_can_be_changed(self) -> None:
        page = self.page
        self.start_as("exporter-0003")
        top = "Invoice No,Transaction Type,Amount\n"
        page.go("Upload")
        page.choose_file(self.write("may.csv", top + "101,Invoice,50\n701,<b>Payment</b>,20\n"))
        page.expect('"<b>Payment</b>".* Row 3', "#questions")
        page.press("#questions [name='1'] [value=draw]")
        page.click("Confirm and preview")
        page.expect("still need answers: 2", "#questions")
        with page.as_phone():
            self.assertEqual(page.off_to_the_side(), [])
            page.look("questions-phone")
        page.press("#questions [name='2'] [value=repay]")
        page.click("Confirm and preview")
        page.click("Enter 2 requests")
        page.expect("is entered", "#preview")
        page.choose_file(self.write("june.csv", top + "102,Invoice,7\n702,<b>Payment</b>,3\n"))
        page.click("Change the saved answers")
        page.expect("Payment", "#questions")
        page.press("#questions [name='1'] [value=draw]")
        page.press("#questions [name='2'] [value=skip]")
        page.click("Confirm and preview")
        page.expect("Skipped row 3", "#preview")
        page.click("Enter 1 request")
        page.expect("is entered", "#preview")
        july = top + "103,Invoice,100\n703,<b>Payment</b>,9\n"
        self.assertIn("Skipped row 3", self.command("import", self.write("july.csv", july)))
        self.assertIn('"Refund"', self.refusal("import", self.write("x.csv", july + "9,Refund,1")))
        self.assertEqual(self.balances()["drawn"], "137.00")

    def choose_as_repayments(self, file: Path) -> None:
        self.page.go("Upload")
        self.page.choose_file(file)
        self.page.expect("Which operation", "#questions")
        self.page.press("#questions [value=repay]")

    def confirmation(self, *words: str | Path) -> list[str]:
        return self.refusal("import", *words).split("again with ")[1].split()[:2]

    def test_a_colleagues_answers_never_take_the_place_of_those_previewed(self) -> None:
        page = self.page
        self.start_as("exporter-0006")
        top = "Num,Transaction Type,Total\n"
        hers = self.write("hers.csv", top + "101,Invoice,50.25\n")
        his = self.write("his.csv", top + "102,Invoice,700.50\n")
        self.choose_as_repayments(hers)
        page.click("Confirm and preview")
        page.expect("1 repayment", "#preview")
        confirmation = self.confirmation(his)
        self.command("import", his, *confirmation)
        page.click("Enter 1 request")
        page.expect("nothing is entered")
        self.assertIn("meanwhile", self.refusal("import", hers, *confirmation, "--answers=2=repay"))
        self.assertIn("imported before", self.command("import", his, *confirmation))
        page.click("Preview again")
        page.expect("(?s)1 draw.*Change the saved answers", "#preview")
        self.assertEqual(self.balances()["drawn"], "700.50")

    def test_a_row_that_the_preview_skipped_is_not_entered(self) -> None:
        page = self.page
        self.start_as("exporter-0007")

        def enter(name: str, rows: str, answers: str) -> None:
            words: list[str | Path] = [self.write(name, top + rows), "--ask-again"]
            self.command("import", *words, *self.confirmation(*words), "--answers", answers)

        top = "Ref,Type,Amount,Status\n"
        enter("may.csv", "A,draw,1,Open\nB,draw,2,Held\n", "1=enter,2=skip")
        page.go("Upload")
        page.choose_file(self.write("hers.csv", top + "C,draw,800,Open\nD,draw,50700,Held\n"))
        page.expect("Skipped row 3", "#preview")
        enter("his.csv", "E,draw,4,Open\nF,draw,8,Held\n", "1=enter,2=enter")
        page.click("Enter 1 request")
        page.expect("no longer gives the requests")
        page.click("Preview again")
        page.expect("Enter 2 requests", "#preview")
        self.assertEqual(self.balances()["drawn"], "13.00")

    def test_a_saved_answer_that_skips_every_row_can_be_changed(self) -> None:
        self.start_as("exporter-0008")
        top = "Ref,Type,Amount,Status\n"
        old = self.write("old.csv", top + "G,draw,1,Open\nH,draw,2,Held\n")
        self.command("import", old, *self.confirmation(old), "--answers", "1=enter,2=skip")
        self.page.go("Upload")
        self.page.choose_file(self.write("new.csv", top + "J,draw,3,Held\n"))
        self.page.expect("saved for these headings", "#preview")
        self.page.click("Change the saved answers")
        self.page.expect("Held", "#questions")

    def test_answers_outlast_a_figure_or_a_setting_that_is_typed_after_them(self) -> None:
        page = self.page
        self.start_as("exporter-0008")
        self.choose_as_repayments(self.write("may.csv", "Num,Type,Total\n101,Invoice,50.25\n"))
        page.fill("#expected", expect_rows="1\t")
        page.click("How to read the file")
        page.press("[name=decimal] [value=point]")
        page.click("Confirm and preview")
        page.expect("1 repayment", "#preview")

    def test_a_file_is_held_to_its_sources_figures_which_a_policy_may_require(self) -> None:
        page = self.page
        self.start_as("exporter-0004")
        file = self.write("may.csv", "Ref,Type,Amount,To\nA,draw,1000,\nB,draw-and-pay,5,bank-01\n")
        for wrong in ("--expect-rows=3", "--expect-total=1010"):
            self.assertIn("2 rows to enter, of 1005.00", self.refusal("import", file, wrong))
        page.go("Clerks")
        page.click("Require them")
        page.expect("are required", "#import-policy")
        page.look("import-policy")
        self.assertIn("--expect-total", self.refusal("import", file, "--expect-rows=2"))
        page.go("Upload")
        page.choose_file(file)
        page.expect("only with the number", "#preview")
        page.fill("#expected", expect_rows="2", expect_total="$1,050.00\t")
        page.expect("you expect 2, of 1050.00", "#preview")
        page.look("figures-differ")
        self.assertEqual(self.balances()["drawn"], "0.00")
        page.fill("#expected", expect_total="$1,005.00\t")
        page.click("Enter", "#preview")
        eventually(lambda: self.balances()["drawn"] == "1005.00", "both rows")
        self.command("import", file, "--expect-rows=2", "--expect-total=1005")
        self.api().hire("second", "approve")
        self.assertIn("consent", self.refusal("wallet", "import-policy", "--figures=optional"))
        self.assertIn("required figures", self.command("wallet", "audit-trail"))

    def test_bad_rows_are_named_at_once_and_keep_their_cells_in_the_result(self) -> None:
        page = self.page
        self.start_as("exporter-0005")
        self.command("wallet", "draw", "000417", "5")
        file = self.write("may.csv", "Ref,Type,Amount\n417,draw,5\n418,draw,=1+1\n419,draw,9\n")
        page.go("Upload")
        page.choose_file(file)
        page.expect("(?s)Row 2: it may repeat.*Row 3: the amount.*Leave out 2 rows", "#preview")
        result = self.folder / "result.csv"
        self.command("import", file, "--leave-out-bad-rows", "--result", result, exits=2)
        rows = list(csv.reader(result.read_text("utf-8-sig").splitlines()))
        self.assertEqual([row[:6] for row in rows[1:3]],
                         [["2", "draw", "417", "", "5.00", "left_out"],
                          ["3", "draw", "418", "", "'=1+1", "left_out"]])
        rows[2][4:7] = ["2", "", ""]
        with result.open("w") as corrected:
            csv.writer(corrected).writerows(rows)
        self.assertIn("Skipped row 2: It was left out", self.command("import", result))
        self.assertEqual(self.balances()["drawn"], "16.00")


if __name__ == "__main__":
    unittest.main()
