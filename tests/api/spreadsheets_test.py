"""Files that go through a real spreadsheet program, and a bank's files, by `pledger import`."""

import csv
import subprocess
import tempfile
import unittest
from pathlib import Path

import openpyxl

from described import Client
from local_cluster import LocalCluster, eventually, pledger, running_cluster
from promises.program import PATIENCE_S

# A spreadsheet takes each but the last two for a number, date, time, truth value or formula.
REFERENCES = ["007000", "12345678901234567890", "1E5", "12.50", "1,000", "MAR-27", "3/4", "12:30",
              "10%", "$5", "(5)", "TRUE", "=1+1", "-7", "4417", "INV-007"]
# Commas, quotes and UTF-8. Reading also takes dates and the like for what they seem, as Excel does.
CSV_FILTER = "Text - txt - csv (StarCalc):44,34,76"
CSV_READING = f"--infilter={CSV_FILTER},1,,1033,false,true"


def rows_in(file: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(file.read_text("utf-8-sig").splitlines()))


class SpreadsheetsTest(unittest.TestCase):
    cluster: LocalCluster
    folder: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(running_cluster(exporters=6))
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))

    def become(self, party: str) -> None:
        self.clerk = Client(self.cluster.login_file(party))

    def run_as_clerk(self, *words: str | Path, exits: int = 0) -> str:
        done = pledger(*words, "--login", self.clerk.login_file, exits=exits)
        return done.stdout + done.stderr

    def write(self, name: str, text: str) -> Path:
        (self.folder / name).write_text(text)
        return self.folder / name

    def saved_again(self, file: Path, kind: str) -> Path:
        """Opens the file in LibreOffice, and saves it as CSV or .xlsx."""
        into = Path(tempfile.mkdtemp(dir=self.folder))
        subprocess.run(["soffice", f"-env:UserInstallation={(self.folder / 'office').as_uri()}",
                        "--headless", *([CSV_READING] if file.suffix == ".csv" else []),
                        "--convert-to", f"csv:{CSV_FILTER}" if kind == "csv" else kind,
                        "--outdir", str(into), str(file)],
                       check=True, capture_output=True, timeout=PATIENCE_S)
        return into / f"{file.stem}.{kind}"

    def drawn(self) -> str:
        return str(self.clerk("showStatement")["closing"]["drawn"])

    def test_a_result_and_a_statement_come_back_with_their_references(self) -> None:
        self.become("exporter-0001")
        rows = "".join(f'"{ref}",draw,1.10\n' for ref in REFERENCES)
        result = self.folder / "result.csv"
        may = self.write("may.csv", "ref,type,amount\n" + rows)
        different = ",".join(str(REFERENCES.index(ref) + 2) for ref in ("(5)", "TRUE", "INV-007"))
        asked = self.clerk.refusal("beginImport", may.read_bytes(), different_rows=different)
        self.run_as_clerk("import", may, "--different-rows", different, "--result", result,
                          "--confirm", asked["confirm"], "--answers", "1=ignore-column")
        twice = self.saved_again(self.saved_again(result, "csv"), "csv")
        for file in (twice, self.saved_again(result, "xlsx")):
            self.assertIn(f"{len(REFERENCES)} entered before, 0 new",
                          self.run_as_clerk("import", file))

        statement = self.write("statement.csv", self.run_as_clerk("wallet", "statement"))
        head, *lines = self.saved_again(statement, "csv").read_text().splitlines(keepends=True)
        draws = self.write("draws.csv", head + "".join(line for line in lines if "draw" in line))
        self.assertIn(" 0 new", self.run_as_clerk("import", draws, "--operation-column=entry"))
        self.assertEqual(self.drawn(), "17.60")

    def test_a_workbooks_result_is_a_workbook_that_can_be_corrected_and_sent_back(self) -> None:
        self.become("exporter-0002")
        book = openpyxl.Workbook()
        for row in (["Ref", "Type", "Amount"], ["007000", "draw", 0.07], ["0042", "repay", 5]):
            book.worksheets[0].append(row)
        book.save(self.folder / "june.xlsx")
        result = self.folder / "june-result.xlsx"
        self.run_as_clerk("import", self.folder / "june.xlsx", "--result", result, exits=2)
        book = openpyxl.load_workbook(self.saved_again(result, "xlsx"))
        sheet = book.worksheets[0]
        self.assertEqual([[sheet[f"{column}{row}"].value for column in "CEF"] for row in (2, 3)],
                         [["007000", 0.07, "committed"], ["0042", 5, "refused"]])
        sheet["E3"] = 0.05
        book.save(result)
        self.assertIn("Try again", self.run_as_clerk("import", result, exits=2))
        self.run_as_clerk("import", result, "--try-again")
        self.assertEqual(self.drawn(), "0.02")

    def test_a_committed_row_that_the_wallet_does_not_know_is_not_entered(self) -> None:
        self.become("exporter-0003")
        self.run_as_clerk("wallet", "draw", "007000", "5")
        file = self.write("spoilt.csv",
                          "Ref,Type,Amount,Status\n7000,draw,5,committed\nB,draw,1,\n")
        self.assertIn("row 2: the row is marked as entered",
                      self.run_as_clerk("import", file, exits=1))
        self.assertEqual(self.drawn(), "5.00")
        result = self.folder / "partly.csv"
        self.assertIn("1 of 1 committed, 1 left out", self.run_as_clerk(
            "import", file, "--leave-out-bad-rows", "--result", result, exits=2))
        self.assertEqual([(row["row"], row["status"]) for row in rows_in(result)],
                         [("2", "left_out"), ("3", "committed")])
        self.assertEqual(self.drawn(), "6.00")

    def test_an_export_that_was_saved_again_is_not_drawn_again(self) -> None:
        self.become("exporter-0006")
        export = self.write("export.csv", "Ref,Type,Amount\n000417,draw,1\n2027.10,draw,2\n")
        self.run_as_clerk("import", export)
        saved = self.saved_again(export, "csv")
        self.assertIn("--different-rows 2-3", self.run_as_clerk("import", saved, exits=1))
        self.run_as_clerk("import", saved, "--different-rows=3", "--leave-out-bad-rows", exits=2)
        self.assertEqual(self.drawn(), "5.00")

    def test_a_workbooks_reference_is_also_known_by_what_it_stores(self) -> None:
        self.become("exporter-0005")
        self.run_as_clerk("wallet", "draw", "A17", "5")
        book = openpyxl.Workbook()
        for row in (["Ref", "Type", "Amount"], ["A17", "draw", 5]):
            book.worksheets[0].append(row)
        book.worksheets[0]["A2"].number_format = '"INV-"@'
        book.save(self.folder / "shown.xlsx")
        self.assertIn('may repeat the draw "A17"',
                      self.run_as_clerk("import", self.folder / "shown.xlsx", exits=1))

    def test_the_result_of_the_longest_file_can_be_read(self) -> None:
        rows = "".join(f'"{row}","draw","R{row:035}","","1.00","committed","","{row}","",""\r\n'
                       for row in range(2, 200_002))
        top = "row,operation,reference,counterparty,amount,status,reason,receipt,payment,payment id"
        file = self.write("long-result.csv", f"{top}\r\n{rows}")
        self.assertGreater(file.stat().st_size, 16 << 20)
        pledger("import", "--preview", file)
        self.become("exporter-0004")
        # The wallet got as far as looking the rows up, and has never entered them.
        self.assertIn("200000 rows cannot be read",
                      self.run_as_clerk("import", "--preview", file, exits=1))
        other = self.write("long.csv", f"{top.replace('row,', 'line,')}\r\n{rows}")
        self.assertIn("over 16 MiB", self.run_as_clerk("import", "--preview", other, exits=1))

    def test_a_banks_list_of_borrowers_grants_and_never_draws(self) -> None:
        self.become("bank-01")
        file = self.write("loans.csv", "Reference,Operation,Borrower,Amount\n"
                                       "D-1,Drawdown,exporter-0001,100\n")
        self.assertIn("would be dropped", self.run_as_clerk("import", file, exits=1))
        limits = self.write("limits.csv", "Reference,Borrower,Limit\nL-1,exporter-0001,250\n")
        self.assertIn("operation is grant", self.run_as_clerk("import", limits, exits=1))
        self.run_as_clerk("import", limits, "--draw-column=Limit", exits=1)
        self.run_as_clerk("import", limits, "--operation=grant")
        grant = self.clerk("showRequest", operation="grant", ref="L-1")
        self.assertEqual((grant["amount"], grant["counterparty"]), ("250.00", "exporter-0001"))
        self.assertEqual(self.drawn(), "0.00")

    def test_a_file_says_what_became_of_its_payments(self) -> None:
        self.become("exporter-0004")
        bank = Client(self.cluster.login_file("bank-01"))
        head, result = "Ref,Type,Amount,To\n", self.folder / "paid.csv"
        file = self.write("pay.csv", head + "K,draw,30,\nK,pay,10,bank-01\nR,pay,20,bank-01\n")
        self.assertIn("await the bank: 2", self.run_as_clerk("import", file, "--result", result))
        self.assertEqual([row["payment"] for row in rows_in(result)], ["", "awaiting", "awaiting"])
        for answer, row in zip(("acceptPayments", "returnPayments"), rows_in(result)[1:]):
            bank(answer, {"ids": [row["payment id"]]}, wait=60)
        eventually(lambda: self.clerk("listImports")["imports"][0]["payments_returned"],
                   "the return")
        said = self.run_as_clerk("import", file, "--result", result, exits=2)
        self.assertRegex(said, "(?s)accepted: 1. Payments returned: 1.*row 4: .*returned")
        self.assertEqual([row["payment"] for row in rows_in(result)], ["", "accepted", "returned"])

        self.assertIn("accepted: 1", self.run_as_clerk("import", file, "--try-again"))
        self.cluster.run("stop", "--only=wallets/exporter-0004")
        self.cluster.run("start")
        counts = self.clerk("beginImport", file.read_bytes())
        self.assertEqual([counts[f"payments_{state}"]
                          for state in ("awaiting", "accepted", "returned")], [1, 1, 0])
        self.assertEqual(self.drawn(), "30.00")

    def test_a_stop_that_was_resumed_is_no_success_when_its_file_comes_again(self) -> None:
        self.become("bank-01")
        stop = "Ref,Type,Amount,To\nSTOP,stop,,exporter-0005\n"
        self.run_as_clerk("import", self.write("stop.csv", stop))
        both = self.write("both.csv", stop + "GO,resume,,exporter-0005\n")
        for _ in range(2):
            self.run_as_clerk("import", both)
        self.assertIn("would change nothing",
                      self.run_as_clerk("import", self.folder / "stop.csv", exits=1))


if __name__ == "__main__":
    unittest.main()
