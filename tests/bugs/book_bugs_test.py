"""Cases of bugs in the reports of loans."""

import json
import unittest

from bug_case import main, staged
from loans_test import OFFSET
from loans_test import day as lines_day
from stage import FIRM, Stage, day, need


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

    @staged("--format=3")
    def test_BOOK_5_proofs_as_release_0_5_spells_them_are_true(self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm
        for ref, age, due in (("A", 20, 60), ("B", 20, 60), ("NEW", 0, 5)):
            bank.accept(firm.ask_for(ref, "100", details={"due": day(due)}), value_date=day(-age))
        bank.commit("pay", "LATE", "", FIRM, wired="110", value_date=day(-10))
        for kind, *words in (("extract",), ("receipt", "pay", "LATE")):
            file = stage.new_path()
            bank.command("disclose", kind, *words, "--out", file)
            text = json.dumps(json.loads(file.read_text()))
            before, after = text.split('"passes": "credits-too"')
            for loan, code in (("P0-191", 0), ("P0-127", 1)):
                file.write_text(f'{before}"loan": "{loan}"{after}')
                self.assertEqual(bank.attempt("disclose", f"check-{kind}", file).returncode, code)

    @staged()
    def test_BOOK_38_closed_loans_mislead_no_bank(self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm
        bank.commit("terms", "T-1", "", FIRM, rate="6.5", utc_offset=OFFSET)
        bank.accept(repaid := firm.ask_for("A", "10000"), value_date=lines_day(-90))
        with self.subTest("a wire that is one cent too large"):
            order = {"operation": "pay", "ref": "W-1", "counterparty": FIRM,
                     "details": {"wired": "10162.51", "invoice": "A"}}
            self.assertIn("10162.50", bank("enterRequest", order, wait=60)["reason"]["message"])
        bank.commit("pay", "W-2", "", FIRM, wired="10162.50")
        need(lambda: bank("showLoan", id=repaid)["owed"] == "0.00", "the payback")
        with self.subTest("a repaid loan"):
            answer = bank("showRequest", operation="accept", ref=repaid)
            self.assertEqual(answer["wire"]["by"], "nobody")
        bank.accept(lost := firm.ask_for("B", "10000"), value_date=lines_day(-90))
        bank.commit("write-off", "OFF", "10000", FIRM)
        with self.subTest("a loan that is written off"):
            self.assertEqual(bank("showLoan", id=lost)["status"], "written_off")


if __name__ == "__main__":
    main()
