"""Generated workbooks are read as LibreOffice shows them, or refused with the cell named.

Each is read as openpyxl or XlsxWriter wrote it, and again as LibreOffice saves it. To try more:

    SEEDS=1000:3000 PLEDGER=build/pledger /usr/bin/python3 tests/workbooks/workbooks_test.py
"""
import json
import os
import re
import subprocess
import tempfile
import unittest
from collections import Counter
from decimal import Decimal
from pathlib import Path
from typing import Any, Iterator

from drafts import write_with_openpyxl, write_with_xlsxwriter
from generator import Table
from libreoffice import Grid, Shown, convert

SEEDS = range(*map(int, os.environ.get("SEEDS", "0:72").split(":")))
SEEDS_AT_ONCE = 100  # LibreOffice drops the files past a few hundred arguments.
# With no format, LibreOffice shows the noise of a subtraction, as in 445.710000000079.
NOISE = Decimal("0.000005")
OPERATIONS = {"drawdown": "draw", "repayment": "repay"}


def amount_in(cell: Shown) -> Decimal | None:
    """Nothing unless it shows plain US dollars."""
    text = re.sub(r"USD|US\$|[$,\s]", "", cell.text)
    if text in ("", "-"):
        return Decimal(0)
    return Decimal(text) if re.fullmatch(r"\d+\.?\d*|\.\d+", text) else None


def requests_shown(grid: Grid) -> Iterator[list[str] | str]:
    """What a person would read in each row, or why they could not."""
    rows = iter(grid.rows)
    columns: dict[str, int] = {}
    for row in rows:
        columns = {cell.text.lower(): column for column, cell in row.items()}
        if "reference" in columns:
            break
    names = ["reference", *(["operation", "amount"] if "amount" in columns else OPERATIONS)]
    if not set(names) <= set(columns):
        yield "a column is out of sight"
        return
    seen: set[Shown] = set()
    for row in rows:
        cells = {name: row[columns[name]] for name in names
                 if row.get(columns[name], Shown()).text.strip()}
        if set(cells.values()) <= seen:
            continue
        own = [cell for name, cell in cells.items() if name != "operation"]
        amounts = {name: amount_in(cells[name]) for name in ("amount", *OPERATIONS)
                   if name in cells and amount_in(cells[name]) != 0}
        if not all(cell.is_legible for cell in cells.values()):
            yield "a cell is struck out or cannot be seen"
        elif len(set(own) - seen) < len(own):
            yield "a reference or an amount is shared"
        elif len(amounts) != 1 or "reference" not in cells:
            yield "it lacks a reference, or does not have one amount"
        else:
            (name, amount), = amounts.items()
            word = cells.get("operation", Shown(text=name)).text.strip().lower()
            is_in_cents = amount is not None and abs(amount - round(amount, 2)) <= NOISE
            yield [cells["reference"].text.strip().upper(), OPERATIONS.get(word, word),
                   f"{amount:.2f}" if is_in_cents else cells[name].text]
        seen |= set(cells.values())


def names_its_cells(refusal: Any) -> bool:
    """By address, or by the row and what the cell is for."""
    named = (r"the cell [A-Z]+\d+ |the row is hidden|the (reference|amount|operation) |"
             r"both a draw and a repayment")
    return bool(refusal["rows"]) and all(re.search(named, row["problem"])
                                         for row in refusal["rows"])


def outcome_of(table: Table, reading: Any, shown: list[list[str] | str]) -> str:
    if "requests" in reading:
        return "read as shown" if reading["requests"] == shown else "WRONG: misread"
    if not table.oddity:
        return "WRONG: refused"
    return "refused by name" if names_its_cells(reading) else "WRONG: refused without a name"


def trials(seeds: range, folder: Path) -> Iterator[tuple[str, Table, Any, list[list[str] | str]]]:
    tables = [Table(seed) for seed in seeds]
    written = [folder / f"{seed}.xlsx" for seed in seeds]
    for table, file in zip(tables, written):
        (write_with_xlsxwriter if table.saves_results else write_with_openpyxl)(table.draft, file)
    saved = [file.rename(file.with_stem(file.stem + "-saved-again"))
             for file in convert(written, "xlsx", folder / "out")]
    files = written + saved
    reader = Path(os.environ["PLEDGER"]).with_name("read_sheets")
    readings = subprocess.check_output([reader, *files]).splitlines()
    pages = convert(files, "html", folder / "out")
    for table, file, reading, page in zip(tables * 2, files, readings, pages, strict=True):
        yield file.stem, table, json.loads(reading), list(requests_shown(Grid(page)))


class WorkbooksTest(unittest.TestCase):
    def test_each_is_read_as_shown_or_refused_by_name(self) -> None:
        counts: Counter[tuple[str, str]] = Counter()
        wrong = []
        for start in range(0, len(SEEDS), SEEDS_AT_ONCE):
            with tempfile.TemporaryDirectory() as folder:
                for name, table, reading, shown in trials(SEEDS[start:start + SEEDS_AT_ONCE],
                                                          Path(folder)):
                    kind = table.oddity.__name__ if table.oddity else "ordinary"
                    outcome = outcome_of(table, reading, shown)
                    counts[kind, outcome] += 1
                    if outcome.startswith("WRONG"):
                        wrong.append(f"{name}, {kind}, {outcome}\n  {reading}\n  shown: {shown}")
        for (kind, outcome), count in sorted(counts.items()):
            print(f"{count:6} {kind}: {outcome}")
        if wrong:
            self.fail("\n".join(wrong))
        self.assertEqual({outcome for kind, outcome in counts if kind != "ordinary"},
                         {"read as shown", "refused by name"})


if __name__ == "__main__":
    unittest.main()
