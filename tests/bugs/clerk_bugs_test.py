"""Bugs that a clerk meets with no fault at all, in tries again, files and the page."""

import unittest

from bug_case import main, staged
from page_bugs_test import sign_in_at_the_bank
from record_bugs_test import ask_in_vain, lend
from stage import FIRM, Party, Stage, call, day, need

HEADINGS = "Reference,Operation,Counterparty,Amount"


def import_file(stage: Stage, party: Party, *lines: str) -> int:
    """Says yes to the questions about columns of loans. Gives the exit code."""
    file = stage.write("\n".join(lines))
    done = party.attempt("import", file)
    if options := done.stdout.partition("again with ")[2]:
        done = party.attempt("import", file, *options.replace("CHOICE", "yes").split())
    return done.returncode


class Bugs(unittest.TestCase):
    @staged()
    def test_ANSWER_40_a_corrected_try_is_checked_for_lookalikes(self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        self.assertEqual(firm.enter("draw", "INV-7", "125000000000")["status"], "refused")
        firm.commit("draw", "INV 7", "1250")
        corrected = {"operation": "draw", "ref": "INV-7", "amount": "1250", "try_again": True}
        status, _ = call(firm, "POST", "/v1/requests?wait=60", corrected)
        self.assertEqual(status, 409)

    @staged()
    def test_ANSWER_41_a_failed_try_leaves_a_repayment_committed(self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        ask_in_vain(stage)
        firm.commit("repay", "INV-8", "900")
        ask_in_vain(stage)
        repayment = {"operation": "repay", "ref": "INV-8", "amount": "900"}
        mistyped = firm("enterRequest", repayment | {"amount": "9000", "try_again": True}, wait=60)
        self.assertEqual(mistyped["status"], "refused")
        _, repeat = call(firm, "POST", "/v1/requests", repayment)
        self.assertEqual(repeat.get("status"), "committed")

    @staged()
    def test_ANSWER_42_an_acceptance_waits_for_a_held_wire_above_it(self, stage: Stage) -> None:
        lend(stage)
        bank = stage.bank
        payment = stage.firm.ask_for("INV-8", "500", details={"due": day(5)})
        ana = bank.hire("ana", "approve")
        bank("setPolicy", {"approval_above": "1000"})
        rows = f"{HEADINGS}\nW-1,pay-wired,{FIRM},4000.00\n{payment},accept,{FIRM},500.00"
        need(lambda: call(bank, "POST", "/v1/imports", rows.encode())[0] < 300, "the upload")
        bank("showRequest", operation="accept", ref=payment, wait=3)
        wire = {"operation": "pay", "ref": "W-1", "counterparty": FIRM}
        ana("approve", {"requests": [wire | {"details": {"wired": "4000"}}]})
        self.assertEqual(bank.outcome("pay", "W-1")["status"], "committed")
        self.assertEqual(bank.outcome("accept", payment)["status"], "committed")
        bank.catch_up()
        instalments = bank("showLoan", id=payment)["instalments"]
        self.assertEqual(instalments, [])

    @staged()
    def test_ANSWER_43_a_files_stop_passes_terms_that_await_approval(self, stage: Stage) -> None:
        stage.start_all()
        bank = stage.bank
        ana = bank.hire("ana", "approve")
        bank("setPolicy", {"approval_above": "1000"})
        rows = f"{HEADINGS},Rate\nT-1,set-terms,{FIRM},,15\nS-1,stop,{FIRM},,"
        need(lambda: call(bank, "POST", "/v1/imports", rows.encode())[0] < 300, "the upload")
        ana("approve", {"requests": [{"operation": "stop", "ref": "S-1", "counterparty": FIRM}]})
        bank.commit("draw", "LATER", "1")
        stop = bank("showRequest", operation="stop", ref="S-1", wait=15)
        self.assertEqual(stop["status"], "committed")

    @staged()
    def test_BOOK_26_a_late_wire_pays_a_loan_that_owes_only_charges(self, stage: Stage) -> None:
        lend(stage)
        bank = stage.bank
        bank.commit("pay", "W-1", "10000", FIRM, value_date=day(-10))
        bank.accept(stage.firm.ask_for("INV-8", "500"))
        bank.catch_up()
        wire = {"operation": "pay", "ref": "W-2", "counterparty": FIRM,
                "details": {"wired": "150", "value_date": day(-3)}}
        _, answer = call(bank, "POST", "/v1/requests?wait=60", wire)
        self.assertEqual(answer.get("status"), "committed", answer)

    @staged()
    def test_CELL_11_a_row_whose_loan_and_invoice_disagree_is_bad(self, stage: Stage) -> None:
        loan = lend(stage)
        stage.bank.accept(stage.firm.ask_for("INV-8", "5000"))
        code = import_file(stage, stage.bank, f"{HEADINGS},Invoice,Loan",
                           f"W-1,pay-wired,{FIRM},1000.00,INV-8,{loan}")
        self.assertEqual(code, 1)

    @staged()
    def test_CELL_12_a_row_that_respells_one_above_it_is_bad(self, stage: Stage) -> None:
        stage.start_all()
        code = import_file(stage, stage.firm, HEADINGS, "2027/417,draw,,1250.00",
                           "2027/418,draw,,10.00", "2027-417,draw,,1250.00")
        self.assertEqual(code, 1)

    @staged()
    def test_CELL_13_a_maturity_date_beside_terms_is_asked_about(self, stage: Stage) -> None:
        stage.start_all()
        rows = f"{HEADINGS},Rate,Maturity Date\nT-1,set-terms,{FIRM},,6.5,{day(30)}"
        status, _ = call(stage.bank, "POST", "/v1/import-previews", rows.encode())
        self.assertEqual(status, 422)

    @staged()
    def test_PAGE_9_an_approved_wire_is_shown_as_committed(self, stage: Stage) -> None:
        lend(stage)
        ruth = stage.bank.hire("ruth", "enter")
        stage.bank("setPolicy", {"approval_above": "100"})
        wire = {"operation": "pay", "ref": "W-1", "counterparty": FIRM}
        need(lambda: ruth("enterRequest", wire | {"details": {"wired": "4000"}}), "the entry")
        page = sign_in_at_the_bank(stage)
        page.go("Approvals")
        page.click("Approve W-1")
        page.agree()
        page.expect("Committed|Too late", "#outcomes")
        shown = page.text("#outcomes")
        self.assertIn("Committed", shown)

    @staged()
    def test_PAGE_10_a_reversal_asks_about_the_whole_wire(self, stage: Stage) -> None:
        lend(stage)
        stage.bank.commit("pay", "W-1", "", FIRM, wired="150")
        page = sign_in_at_the_bank(stage)
        page.go("Payments")
        page.click("Reverse W-1")
        page.expect("W-1", "dialog")
        question = page.text("dialog")
        self.assertIn("$150.00", question)


if __name__ == "__main__":
    main()
