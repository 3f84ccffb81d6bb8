"""Cases of bugs in the reports of loans."""

import unittest

from bug_case import main, staged
from stage import FIRM, Stage, need


class Bugs(unittest.TestCase):
    @staged()
    def test_BOOK_2_a_respelt_wire_with_stated_parts_is_a_lookalike(self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm
        bank.commit("terms", "T-1", "", FIRM, rate="0", fee="1")
        need(lambda: "terms" in firm("listLines")["borrowed"][0], "the terms")
        bank.accept(firm.ask_for("INV-7", "10000"))
        bank.command("wallet", "pay", "WIRE-88", "--wired=4000", "--to", FIRM)
        self.assertEqual(bank("showRequest", operation="pay", ref="WIRE-88")["amount"], "3900.00")
        again = bank.refusal("enterRequest", {"operation": "pay", "ref": "WIRE 88",
                                              "amount": "3900", "counterparty": FIRM,
                                              "details": {"fees": "100"}})
        self.assertEqual(again["code"], "lookalike")

    @staged()
    def test_BOOK_9_a_borrowers_disclosed_statement_has_its_interest(self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm
        bank.commit("terms", "T-1", "", FIRM, rate="19.875")
        need(lambda: "terms" in firm("listLines")["borrowed"][0], "the terms")
        bank.accept(loan := firm.ask_for("INV-7", "80000"))
        bank.commit("pay", "WIRE-88", "0", FIRM, loan=loan, interest="1234.56", fees="654.32")
        values = ["19.875", "1234.56", "654.32"]
        need(lambda: all(value in str(firm("showHistory")) for value in values), "the history")
        key, file = stage.new_path(), stage.new_path()
        firm.command("disclose", "key", "--out", key)
        bank.command("disclose", "statement", "--viewing-key", key, "--out", file)
        self.assertEqual([each for each in values if f'"{each}"' in file.read_text()], values)


if __name__ == "__main__":
    main()
