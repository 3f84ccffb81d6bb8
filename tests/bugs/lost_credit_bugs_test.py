"""What had lived off a payback from a credit that a recovery has lost."""

import time
import unittest

from bug_case import main, staged
from stage import FIRM, Stage, confirm_recovery, need


class Bugs(unittest.TestCase):
    @staged(validators=5)
    def test_BOOK_34_a_lost_repayment_that_spent_a_reversed_credit_comes_back(
            self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm

        def drawn_and_cash() -> tuple[str, str]:
            balances = firm("showBalances")
            return balances["drawn"], balances["cash"]

        def status() -> str:
            return str(firm("showRequest", operation="repay", ref="LOST")["status"])

        bank.commit("terms", "TERMS", "", FIRM, rate="0", fee="1")
        time.sleep(2)
        bank.commit("draw", "CASH", "500")
        bank.accept(firm.ask_for("LOAN", "100"))
        with stage.lost_in_a_recovery():
            bank.commit("pay", "WRONG", "98", FIRM, fees="10")
            need(lambda: drawn_and_cash() == ("100.00", "100.00"), "the payback from the credit")
            firm.commit("repay", "LOST", "100")
            need(lambda: bank.commit("reverse", "WRONG"), "the reversal")
            need(lambda: drawn_and_cash() == ("100.00", "0.00"), "both refunds")
        confirm_recovery(bank, firm)
        need(lambda: bank("showRequest", operation="reverse", ref="WRONG")["status"] == "committed",
             "the reversal to come back")
        need(lambda: status() != "pending", "the repayment's outcome")
        self.assertEqual(status(), "committed")
        need(lambda: drawn_and_cash() == ("100.00", "0.00"), "both refunds to come back")


if __name__ == "__main__":
    main()
