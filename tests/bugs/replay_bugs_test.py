"""Bugs in the books that come back after a recovery."""

import time
import unittest

from bug_case import main, staged
from promises.program import PATIENCE_S
from stage import FIRM, Stage, confirm_recovery, day, need, within


class Bugs(unittest.TestCase):
    @staged(validators=5)
    def test_EPOCH_21_a_lost_repayment_spends_the_cash_that_it_had(self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm

        def drawn_and_cash() -> tuple[str, str]:
            balances = firm("showBalances")
            return balances["drawn"], balances["cash"]

        bank.accept(firm.ask_for("LOAN", "900"))
        firm.command("wallet", "repay-unasked", "on")
        payment = firm.ask_for("RETURNED", "1000")
        need(lambda: bank("showPayment", id=payment), "the payment to arrive")
        bank.commit("return", payment)
        with stage.lost_in_a_recovery():
            bank.commit("pay", "WRONG", "400", FIRM)
            need(lambda: drawn_and_cash() == ("1500.00", "1000.00"), "the unasked repayment")
            firm.commit("repay", "LOST", "300")
            need(lambda: bank.commit("reverse", "WRONG"), "the reversal")
            need(lambda: drawn_and_cash() == ("1600.00", "700.00"), "the refund")
        confirm_recovery(bank, firm)
        need(lambda: bank("showRequest", operation="reverse", ref="WRONG")["reversal"]["status"]
             == "done", "the refund to come back")
        need(lambda: firm("showRequest", operation="repay", ref="LOST")["status"] == "committed",
             "the repayment to come back")
        # The bank may have read the refund before the firm that made it.
        within(PATIENCE_S, lambda: drawn_and_cash() == ("1600.00", "700.00"))
        self.assertEqual(drawn_and_cash(), ("1600.00", "700.00"))

    @staged(validators=5)
    def test_EPOCH_22_a_lost_wire_pays_the_fees_that_it_had(self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm
        bank.commit("terms", "TERMS", "", FIRM, rate="0", fee="1")
        time.sleep(2)
        loans = []
        for ref, due, age in (("FIRST", 10, 20), ("NEWER", 20, 1), ("LAST", 30, 20)):
            loans.append(firm.ask_for(ref, "1000", details={"due": day(due)}))
            bank.accept(loans[-1], value_date=day(-age))

        def fees_paid() -> list[str]:
            return [bank("showLoan", id=loan)["fee_paid"] for loan in loans]

        with stage.lost_in_a_recovery():
            bank.commit("pay", "WIRE", "", FIRM, wired="1014", value_date=day(-8))
            need(lambda: fees_paid() == ["10.00", "0.00", "4.00"], "the wire to be booked")
        confirm_recovery(bank)
        need(lambda: fees_paid()[0] == "10.00", "the wire to come back")
        self.assertEqual(fees_paid(), ["10.00", "0.00", "4.00"])


if __name__ == "__main__":
    main()
