"""Open bugs in the reports of loans."""

import csv
import unittest
from decimal import Decimal

from bug_case import main, staged
from known_bug import known_bug
from stage import FIRM, Stage, day, need


class Bugs(unittest.TestCase):
    @staged(banks=2, exporters=0)
    def test_BOOK_7_the_journals_book_a_wire_between_banks_once(self, stage: Stage) -> None:
        stage.start_all()
        lender, borrower = stage.bank, stage.party("bank-02")
        lender.commit("grant", "G-1", "50000", "bank-02")
        need(lambda: borrower("listLines")["borrowed"], "the line")
        lender.accept(borrower.ask_for("LOAN-1", "10000"))
        need(lambda: borrower("listLoans", side="borrowed")["loans"], "the loan")
        wired = [sum(Decimal(row["debit"] or 0) - Decimal(row["credit"] or 0)
                     for side in ("lent", "borrowed")
                     for row in csv.DictReader(party("showJournal", side=side).splitlines())
                     if row["account"] == "bank") for party in (lender, borrower)]
        with known_bug("BOOK-7"):
            self.assertEqual(wired, [-10000, 10000])

    @staged()
    def test_BOOK_8_a_loan_is_not_outstanding_before_its_value_date(self, stage: Stage) -> None:
        stage.start_all()
        stage.bank.accept(stage.firm.ask_for("INV-7", "10000"), value_date=day(3))
        loans = stage.bank("listLoans", on=day(0))["loans"]
        with known_bug("BOOK-8"):
            self.assertEqual(sum(Decimal(loan["outstanding"]) for loan in loans), 0)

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
        with known_bug("BOOK-9"):
            self.assertEqual([each for each in values if f'"{each}"' in file.read_text()], values)


if __name__ == "__main__":
    main()
