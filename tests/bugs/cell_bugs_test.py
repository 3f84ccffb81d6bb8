"""Open bugs in the reading of a clerk's files."""

import unittest

from bug_case import main, staged
from described import Refusal
from known_bug import known_bug
from stage import Stage


def draws(*refs: object) -> bytes:
    rows = "".join(f"{ref},draw,{amount}.00\n" for amount, ref in enumerate(refs, 1))
    return f"Invoice No,Type,Amount\n{rows}".encode()


class Bugs(unittest.TestCase):
    @staged()
    def test_CELL_1_a_skip_of_scattered_numbers_spares_much_longer_ones(self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        cheques = range(70_001, 83_001, 1000)
        first = draws(*(f"INV-{number}" for number in range(100, 160)), *cheques)
        asked = firm.refusal("beginImport", first)
        answers = ",".join(f"{number}={'skip' if '70001' in question['text'] else 'enter'}"
                           for number, question in enumerate(asked["questions"], 1))
        upload = firm("beginImport", first, confirm=asked["confirm"], answers=answers)
        self.assertEqual(upload["rows"], 60)
        invoices = ["INV-200", "INV-201", *range(20_270_001, 20_270_010)]
        try:
            outcome = firm("beginImport", draws(*invoices))["rows"]
        except Refusal as refusal:
            outcome = refusal.error["code"]
        with known_bug("CELL-1"):
            self.assertIn(outcome, (len(invoices), "needs_confirmation"))


if __name__ == "__main__":
    main()
