"""Open bugs in what a wallet notes or checks as a request is entered: its time, and its loan."""

import time
import unittest

from bug_case import main, staged
from promises.processes import wrong_clock
from record_bugs_test import lend
from stage import BANKS_WALLET, FIRM, FIRMS_WALLET, RELAY, Stage, call, day, need

DAYS_WRONG = 20
HEADINGS = "Reference,Operation,Amount,Counterparty,Invoice,Due Date\n"


def set_clock_ahead(stage: Stage, seconds: int, *parts: str) -> None:
    stage.stop(*parts)
    stage.start(*parts, prefix=wrong_clock(seconds))


def import_rows(stage: Stage, *rows: str) -> int:
    """Says yes to the one question that the column of invoices may raise. Gives the exit code."""
    file = stage.write(HEADINGS + "\n".join(rows))
    done = stage.bank.attempt("import", file)
    if options := done.stdout.partition("again with ")[2]:
        done = stage.bank.attempt("import", file, *options.replace("CHOICE", "yes").split())
    return done.returncode


class Bugs(unittest.TestCase):
    @staged()
    def test_ANSWER_20_a_stop_withdraws_a_fast_copys_resumption(self, stage: Stage) -> None:
        stage.start_all()
        part = stage.make_wallet("copy", stage.keys_of_founder(0), "restore")
        stage.start(part, prefix=wrong_clock(600))
        bank, copy = stage.bank, stage.confirm_restore("copy")
        bank.commit("stop", "S-1", "", FIRM)
        ann = copy.hire("ann", "enter")
        copy("setPolicy", {"approval_above": "100"})
        ann("enterRequest", resume := {"operation": "resume", "ref": "R-1", "counterparty": FIRM})
        time.sleep(2)
        bank.commit("stop", "S-2", "", FIRM)
        need(lambda: copy.outcome("stop", "S-2"), "the copy to read the stop")
        call(copy, "POST", "/v1/approvals/approve", {"requests": [resume]})
        status = copy.outcome("resume", "R-1")["status"]
        self.assertEqual(status, "rejected")

    @staged()
    def test_ANSWER_21_a_file_may_extend_what_it_accepts(self, stage: Stage) -> None:
        lend(stage)
        payment = stage.firm.ask_for("INV-9", "500", details={"due": day(70)})
        code = import_rows(stage, f"{payment},accept,500.00,{FIRM},,",
                           f"X-1,extend-loan,,{FIRM},INV-9,{day(90)}")
        self.assertEqual(code, 0)

    @staged()
    def test_ANSWER_21_a_wire_for_a_cancelled_invoice_pays_no_other(self, stage: Stage) -> None:
        other = lend(stage)
        bank = stage.bank
        bank.accept(payment := stage.firm.ask_for("INV-9", "500", details={"due": day(70)}))
        bank.catch_up()
        import_rows(stage, f"{payment},cancel-acceptance,500.00,{FIRM},,",
                    f"WIRE-1,pay-wired,500.00,{FIRM},INV-9,")
        instalments = bank("showLoan", id=other)["instalments"]
        self.assertEqual(instalments, [])

    @staged()
    def test_BOOK_17_a_fast_clock_dates_no_wire_in_the_future(self, stage: Stage) -> None:
        lend(stage)
        set_clock_ahead(stage, DAYS_WRONG * 86_400, BANKS_WALLET)
        stage.bank.catch_up()
        wire = stage.bank.commit("pay", "WIRE-88", "", FIRM, wired="4000")
        self.assertLessEqual(wire["details"]["value_date"], day(0))

    @staged()
    def test_BOOK_18_mending_a_slow_clock_dates_no_wire_back(self, stage: Stage) -> None:
        """The bank's clock is slow because all the others are set ahead."""
        loan = lend(stage)
        bank, ahead_s = stage.bank, DAYS_WRONG * 86_400
        ann = bank.hire("ann", "enter")
        bank("setPolicy", {"approval_above": "100"})
        set_clock_ahead(stage, ahead_s, *stage.validators, RELAY, FIRMS_WALLET)
        stage.firm.catch_up()
        stage.firm.commit("draw", "NEW-DAY", "1")
        today = day(DAYS_WRONG)
        need(lambda: bank("showLoan", id=loan)["on"] >= today, "the bank to read the date")
        ann("enterRequest", wire := {"operation": "pay", "ref": "WIRE-88", "counterparty": FIRM,
                                     "details": {"wired": "4000"}})
        set_clock_ahead(stage, ahead_s, BANKS_WALLET)
        bank.catch_up()
        self.assertEqual(call(bank, "POST", "/v1/approvals/approve", {"requests": [wire]})[0], 200)
        dated = bank.outcome("pay", "WIRE-88")["details"]["value_date"]
        self.assertGreaterEqual(dated, today)


if __name__ == "__main__":
    main()
