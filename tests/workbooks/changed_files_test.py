"""A list is uploaded, changed as people and spreadsheets change lists, and uploaded again. Each row
is entered once with its true amount, or the second file gets a message that names the cause.

To try more:

    SEEDS=100:400 PLEDGER=build/pledger PYTHONPATH=tests/api:tests /usr/bin/python3 \\
        tests/workbooks/changed_files_test.py
"""
import csv
import io
import os
import random
import re
import subprocess
import tempfile
import unittest
from collections import Counter
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

from described import Client
from libreoffice import convert
from local_cluster import eventually, running_cluster
from promises.program import PATIENCE_S, PLEDGER

SEEDS = range(*map(int, os.environ.get("SEEDS", "0:42").split(":")))
REFERENCES = ["INV-{}", "{:08}", "{}", "2027.{}0", "MÜ-{}", "支票-{}"]
GARBLED = ["Müller-{}", "Gómez-{}", "Straße-{}"]


class Export:
    """No two rows have the same amount, in any export, so an amount tells which row was drawn."""

    def __init__(self, seed: int, styles: list[str]) -> None:
        self.dice = dice = random.Random(seed)
        style = dice.choice(styles)
        self.true_amounts = [Decimal(100_000 + seed * 1000 + row * 101) / 100 for row in range(6)]
        self.headings = ["Date", dice.choice(["Reference", "Invoice No"]), "Operation", "Amount",
                         "Fee", "Buyer"]
        self.rows = [["2027-03-01", style.format(1000 + seed * 10 + row), "draw", f"{amount:.2f}",
                      "4.50", dice.choice(["Mill", "Forge, Inc.", "Café Nord"])]
                     for row, amount in enumerate(self.true_amounts)]
        self.table = [self.headings, *self.rows[:3]]
        self.separator, self.encoding, self.saved_as = ",", "utf-8", ""

    def write(self, file: Path) -> Path:
        text = io.StringIO()
        csv.writer(text, delimiter=self.separator).writerows(self.table)
        file.write_bytes(text.getvalue().encode(self.encoding, "replace"))
        return file

    def grow(self) -> None:
        self.table += self.rows[3:]

    def add_a_title(self) -> None:
        self.table = [["Drawdown report", "March 2027"], [], *self.table]

    def add_notes(self) -> None:
        for row in self.table:
            row.append("Notes" if row is self.headings else self.dice.choice(["", "order 4471"]))

    def move_columns(self) -> None:
        order = self.dice.sample(range(len(self.headings)), len(self.headings))
        self.table = [[row[column] for column in order] for row in self.table]

    def use_semicolons(self) -> None:
        self.separator = ";"
        for row in self.rows:
            row[3] = row[3].replace(".", ",")

    def paste_with_the_same_headings(self) -> None:
        self.table.insert(4, self.headings)

    def add_another_reference(self) -> None:
        self.headings[1] = self.dice.choice(["Invoice No", "Document"])
        for number, row in enumerate(self.table):
            row.append(f"PO-{row[3]}-{number}" if number else "Ref")

    def sort_the_headings_in(self) -> None:
        self.table.sort(key=lambda row: row[1])

    def paste_with_other_headings(self) -> None:
        self.table[4:] = [[*row[:3], row[4], row[3], row[5]]
                          for row in [self.headings, *self.table[4:]]]

    def paste_into_one_cell(self) -> None:
        self.table[-1] = [self.dice.choice(";\t|").join(self.table[-1])]

    def save_as_csv(self) -> None:
        self.saved_as = "csv"

    def save_as_workbook(self) -> None:
        self.saved_as = "xlsx"

    def change_the_encoding(self) -> None:
        self.encoding = self.dice.choice(["cp1252", "gbk", "mac-roman", "utf-16"])

    def leave_an_amount_unquoted(self) -> None:
        self.headings[4:] = ["Memo"]
        for row in self.rows:
            row[4:] = ["order 4471"]
        self.rows[-1][3:] = f"{self.true_amounts[-1]:,.2f}".split(",")

    def split_the_operations(self) -> None:
        self.headings[2:4] = ["Drawdown", "Repayment"]
        for row in self.rows:
            row[2:4] = [row[3], ""]

    def add_a_total(self) -> None:
        self.split_the_operations()
        self.rows[4][5] = "cancelled"
        total = sum(self.true_amounts) + Decimal(self.dice.choice(["0", "0.01"]))
        label = self.dice.choice(["Total March 2027", "Total 4417", "6 items"])
        self.table.insert(self.dice.choice([1, 7]), ["", label, f"{total:.2f}", "", "", ""])

    def add_a_balance(self) -> None:
        self.split_the_operations()
        words = self.dice.choice(["Balance", "Carry forward", "Outstanding at 1 March"])
        self.table.insert(1, ["", "JV-1", "52000.00", "", "", words])

    def leave_round_thousands_unquoted(self) -> None:
        self.split_the_operations()
        self.rows[-1][2:] = ["12", "000.00", "", "4.50", ""]

    def leave_an_earlier_number_unquoted(self) -> None:
        for row in self.table:
            row[3:] = ["Price", "Amount", "Note"] if row is self.headings else ["90.00", row[3], ""]
        self.rows[-1][3:4] = ["1", "100.00"]

    def paste_with_the_changed_headings(self) -> None:
        self.paste_with_other_headings()
        self.table[4] = ["", "", "", "Fee", "Amount", ""]

    def paste_as_words(self) -> None:
        words = [*self.dice.sample(self.rows[-1][1:3], 2), "USD", self.rows[-1][3]]
        self.table[-1] = [" ".join([self.rows[-1][0], *words])]

    def open_in_the_wrong_encoding(self) -> None:
        for row in self.rows:
            row[1] = row[1].encode().decode(self.dice.choice(["cp1252", "cp1251", "mac-roman"]))

    def state_another_unit(self) -> None:
        title = self.dice.choice(["Amounts in USD k", "Euro account", "Amounts in Rs."])
        self.table.insert(0, [title])


# Each change, with the words that a refusal must have. The first few may not be refused at all.
CHANGES: list[tuple[Callable[[Export], None], str | None]] = [
    (Export.add_a_title, None), (Export.add_notes, None), (Export.move_columns, None),
    (Export.use_semicolons, None), (Export.paste_with_the_same_headings, None),
    (Export.add_another_reference, "would take the reference|may repeat"),
    (Export.sort_the_headings_in, "above the headings|no rows under"),
    (Export.paste_with_other_headings, "other headings"),
    (Export.paste_into_one_cell, "not in their columns"),
    (Export.save_as_csv, "may repeat|encoding"), (Export.save_as_workbook, "may repeat"),
    (Export.change_the_encoding, "encoding|may repeat"),
    (Export.leave_an_amount_unquoted, "split at a comma"),
    (Export.add_a_total, "not written like the others"),
    (Export.add_a_balance, "Balance|Carry forward|Outstanding"),
    (Export.leave_round_thousands_unquoted, "split at a comma"),
    (Export.leave_an_earlier_number_unquoted, "more cells than headings"),
    (Export.paste_with_the_changed_headings, "other headings"),
    (Export.paste_as_words, "Row 7 says"),
    (Export.open_in_the_wrong_encoding, "may repeat|encoding"),
    (Export.state_another_unit, "What do the amounts count")]


def upload(file: Path, login: Path, *options: str) -> subprocess.CompletedProcess[str]:
    """The clerk confirms that the unused columns may be ignored, and nothing else."""
    done = subprocess.run([PLEDGER, "import", file, *options, "--login", login],
                          capture_output=True, text=True, timeout=PATIENCE_S)
    if "--confirm" in options or not done.stderr.startswith("1. The wallet does not read column"):
        return done
    return upload(file, login, *options, *done.stderr.split("again with ")[1].split())


class ChangedFilesTest(unittest.TestCase):
    def test_each_row_is_entered_once_or_the_cause_is_named(self) -> None:
        cluster = self.enterContext(running_cluster(exporters=1, proving_ms=0))
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        login = cluster.login_file("exporter-0001")
        clerk = Client(login)
        Client(cluster.login_file("bank-01"))(
            "enterRequest", {"operation": "grant", "ref": "more", "amount": "50000000",
                             "counterparty": "exporter-0001"}, wait=60)
        expected: Counter[Decimal] = Counter()
        for seed in SEEDS:
            change, causes = CHANGES[seed % len(CHANGES)]
            is_garbled = change is Export.open_in_the_wrong_encoding
            export = Export(seed, GARBLED if is_garbled else REFERENCES)
            upload(export.write(folder / "first.csv"), login).check_returncode()
            export.grow()
            change(export)
            file = export.write(folder / "second.csv")
            if export.saved_as:
                file, = convert([file], export.saved_as, folder / "saved")
            # A clerk takes the offer to leave rows out, so the rest must be right too.
            done = upload(file, login, "--leave-out-bad-rows")
            said = f"seed {seed}, {change.__name__}: {done.stdout}{done.stderr}"
            if change is Export.state_another_unit:
                self.assertEqual(done.returncode, 1, said)
            if done.returncode != 0:
                self.assertIsNotNone(causes, said)
                self.assertRegex(said, str(causes))
            left_out = {cell for number in re.findall(r"Left out row (\d+)", said)
                        for cell in export.table[int(number) - 1]}
            expected.update(export.true_amounts[:3])
            if done.returncode != 1:
                expected.update(amount for amount, row in zip(export.true_amounts[3:],
                                                              export.rows[3:])
                                if not any(row[1] in cell for cell in left_out))
            self.assertEqual(Decimal(clerk("showBalances")["drawn"]),
                             sum(expected.elements()), said)
        eventually(lambda: self.draws(clerk) == expected, "each row once in the history")

    @staticmethod
    def draws(clerk: Client) -> Counter[Decimal]:
        return Counter(Decimal(entry["amount"]) for entry in clerk("showStatement")["entries"]
                       if entry["operation"] == "draw")


if __name__ == "__main__":
    unittest.main()
