"""Open bugs that a check of the clients' record found, in retries, wires and recoveries."""

import time
import unittest

from bug_case import main, staged
from page_bugs_test import sign_in_at_the_bank
from stage import BANK, FIRM, Stage, call, confirm_recovery, day, need, patiently, within


def lend(stage: Stage) -> str:
    """INV-7 owes 10,000.00, a fee of 100.00 and as much interest."""
    stage.start_all()
    stage.bank.commit("terms", "T-1", "", FIRM, rate="12", fee="1")
    need(lambda: "terms" in stage.firm("listLines")["borrowed"][0], "the terms")
    loan = stage.firm.ask_for("INV-7", "10000", details={"due": day(60)})
    stage.bank.accept(loan, value_date=day(-30))
    return loan


def ask_in_vain(stage: Stage) -> None:
    """The firm asks for 900.00 under INV-8, and the bank returns it."""
    payment = stage.firm.ask_for("INV-8", "900", try_again=True)
    stage.bank.commit("return", payment)
    need(lambda: stage.firm.outcome("pay", "INV-8")["payment"]["status"] == "returned",
         "the return")


class Bugs(unittest.TestCase):
    @staged()
    def test_ANSWER_15_a_stop_withdraws_another_copys_resumption(self, stage: Stage) -> None:
        stage.start_all()
        stage.start(stage.make_wallet("copy", stage.keys_of_founder(0), "restore"))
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
    def test_ANSWER_16_a_copy_repeats_the_answer_to_a_smaller_try(self, stage: Stage) -> None:
        stage.start_all()
        ask_in_vain(stage)
        again = {"ref": "INV-8", "amount": "800", "counterparty": BANK, "try_again": True,
                 "after_receipt": stage.firm.outcome("pay", "INV-8")["receipt"]["position"]}
        self.assertEqual(stage.firm("drawAndPay", again, wait=60)["pay"]["status"], "committed")
        status, repeat = call(stage.start_firms_copy(), "POST", "/v1/draw-and-pay", again)
        self.assertEqual(status, 200)
        self.assertEqual(repeat["pay"]["pair"]["attempt"], 1)

    @staged(validators=5)
    def test_ANSWER_17_a_wired_invoice_commits_again_after_a_recovery(self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm

        def pay_back(ref: str) -> None:
            bank.commit("pay", ref, "30000", FIRM)
            need(lambda: firm("showBalances")["cash"] == "30000.00", "the cash")
            firm.commit("repay", ref, "30000")

        self.assertEqual(firm("showBalances")["limit"], "1000000.00")
        bank.accept(firm.ask_for("OLD", "970000"))
        with stage.lost_in_a_recovery():
            pay_back("WIRE-1")
            bank.accept(firm.ask_for("INV-X", "60000"))
            pay_back("WIRE-2")
            firm.ask_for("INV-Y", "20000")
        confirm_recovery(firm, bank)
        status = firm.outcome("pay", "INV-X")["status"]
        self.assertEqual(status, "committed")

    @staged(validators=5)
    def test_EPOCH_3_a_payment_that_was_asked_again_can_be_disclosed(self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm
        with stage.lost_in_a_recovery():
            bank.accept(firm.ask_for("INV-1", "600"))
        confirm_recovery(firm, bank)
        need(lambda: all(party("listLoans")["loans"] for party in (bank, firm)), "the loan")
        for party, kind, words in ((firm, "receipt", "pay INV-1"), (firm, "extract", ""),
                                   (bank, "extract", "")):
            party.command("disclose", kind, *words.split(), "--out", file := stage.new_path())
            self.assertIn("is true", bank.attempt("disclose", f"check-{kind}", file).stdout)

    @staged(validators=5, banks=2)
    def test_EPOCH_11_a_payment_that_names_a_lost_loan_is_accepted(self, stage: Stage) -> None:
        stage.start_all()
        bank, other = stage.bank, stage.party("bank-02")

        def outstanding() -> list[str]:
            return [loan["outstanding"] for loan in bank("listLoans")["loans"]]

        bank.commit("grant", "G-1", "1000", "bank-02")
        other.commit("grant", "G-2", "1000", BANK)
        with stage.lost_in_a_recovery():
            bank.accept(loan := other.ask_for("LOAN", "500"))
            need(outstanding, "the loan")
            other.accept(bank.ask_for("BACK", "200", counterparty="bank-02",
                                      details={"loan": loan}))
            need(lambda: outstanding() == ["300.00"], "the payback")
        confirm_recovery(bank, other)
        need(lambda: bank.outcome("pay", "BACK")["status"] == "committed", "the payment")
        within(120, lambda: outstanding() == ["300.00"])
        self.assertEqual(outstanding(), ["300.00"])

    @staged()
    def test_ANSWER_18_a_wire_may_name_an_invoice_after_a_reversal(self, stage: Stage) -> None:
        lend(stage)
        bank = stage.bank
        bank.commit("draw", "CASH", "50000")
        bank.commit("pay", "WIRE-1", "", FIRM, wired="10200", invoice="INV-7")
        bank.catch_up()
        both = [{"operation": "reverse", "ref": "WIRE-1"},
                {"operation": "pay", "ref": "WIRE-2", "counterparty": FIRM,
                 "details": {"wired": "1020", "invoice": "INV-7"}}]
        lines = patiently(lambda: call(bank, "POST", "/v1/requests/many", {"requests": both})[1],
                          lambda lines: b"catching_up" in lines)
        self.assertNotIn(b"not_found", lines)
        self.assertEqual(bank.outcome("pay", "WIRE-2")["status"], "committed")

    @staged()
    def test_ANSWER_19_a_second_return_can_be_tried_for_more(self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        for _ in range(2):
            ask_in_vain(stage)
            firm("enterRequest", {"operation": "repay", "ref": "INV-8", "amount": "900",
                                  "try_again": True}, wait=60)
        more = firm("drawAndPay", {"ref": "INV-8", "amount": "990", "counterparty": BANK,
                                   "try_again": True}, wait=60)
        self.assertEqual(more["pay"]["status"], "committed")

    @staged(validators=5)
    def test_BOOK_10_a_wire_repays_the_same_loan_after_a_recovery(self, stage: Stage) -> None:
        loan = lend(stage)
        bank, firm = stage.bank, stage.firm
        bank.commit("pay", "WIRE-1", "9000", FIRM)
        due_sooner = firm.ask_for("INV-9", "20000", details={"due": day(30)})
        with stage.lost_in_a_recovery():
            bank.commit("reverse", "WIRE-1")
            need(lambda: bank.outcome("reverse", "WIRE-1")["reversal"]["status"] == "done",
                 "the refund")
            bank.commit("pay", "WIRE-2", "", FIRM, wired="10200")
            bank.accept(due_sooner)
            self.assertEqual(bank("showLoan", id=loan)["owed"], "0.00")
        confirm_recovery(bank, firm)
        self.assertEqual(bank.outcome("pay", "WIRE-2")["status"], "committed")
        self.assertEqual(bank("showLoan", id=loan)["owed"], "0.00")

    @staged()
    def test_BOOK_11_a_refused_wire_reads_as_a_wire(self, stage: Stage) -> None:
        lend(stage)
        answer = stage.bank.enter("pay", "WIRE-88", "", FIRM, wired="40000")
        self.assertEqual(answer["status"], "refused")
        self.assertEqual(answer["details"].get("wired"), "40000.00")

    @staged()
    def test_BOOK_12_a_wire_conflicts_with_a_payback_of_principal(self, stage: Stage) -> None:
        lend(stage)
        stage.bank.commit("pay", "WIRE-88", "4000", FIRM)
        status = call(stage.bank, "POST", "/v1/requests", {
            "operation": "pay", "ref": "WIRE-88", "counterparty": FIRM,
            "details": {"wired": "4000"}})[0]
        self.assertEqual(status, 409)

    @staged()
    def test_BOOK_13_a_late_payback_may_be_repeated_without_its_date(self, stage: Stage) -> None:
        lend(stage)
        bank = stage.bank
        bank.accept(stage.firm.ask_for("INV-9", "500", details={"due": day(30)}))
        bank.commit("pay", "WIRE-88", "100", FIRM, value_date=day(-5))
        status = call(bank, "POST", "/v1/requests", {
            "operation": "pay", "ref": "WIRE-88", "amount": "100", "counterparty": FIRM})[0]
        self.assertEqual(status, 200)

    @staged()
    def test_PAGE_6_trying_a_payback_again_keeps_it_principal(self, stage: Stage) -> None:
        lend(stage)
        bank = stage.bank
        refused = bank.enter("pay", "WIRE-88", "12000", FIRM, value_date=day(0))
        self.assertEqual(refused["status"], "refused")
        bank.accept(stage.firm.ask_for("INV-9", "5000"))
        bank.catch_up()
        page = sign_in_at_the_bank(stage)
        page.go("History")
        page.click("Try again WIRE-88")
        page.agree()
        need(lambda: bank.outcome("pay", "WIRE-88")["status"] == "committed", "the second try")
        self.assertEqual(bank.outcome("pay", "WIRE-88")["amount"], "12000.00")


if __name__ == "__main__":
    main()
