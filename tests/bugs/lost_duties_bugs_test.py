"""A busy borrower's duties come back from a recovery as they were."""

import random
import time
import unittest
from typing import Any

from bug_case import main, staged
from promises.program import PATIENCE_S
from stage import FIRM, Party, Stage, confirm_recovery, need, within

LONGEST_PAUSE_S = 6  # Between two turns of a wallet's timer for duties, and a seal.


def books_of(party: Party) -> Any:
    """Without what a recovery may change: ids, positions and times."""
    entries = party("showHistory", limit=1000)["entries"]
    balances = party("showBalances")
    return (sorted((one["operation"], one["amount"], one["status"]) for one in entries),
            [balances[name] for name in ("limit", "drawn", "cash")])


def is_at_rest(bank: Party, firm: Party) -> bool:
    """Whether each cut is released and each reversal refunded, and no more has come since."""
    entries = bank("showHistory", limit=1000)["entries"]
    cut, released, reversed_, refunded = (
        sum(float(one["amount"]) for one in entries if one["operation"] == name)
        for name in ("cut", "release", "reverse", "refund"))
    if (cut, reversed_) != (released, refunded):
        return False
    before = books_of(firm)
    time.sleep(LONGEST_PAUSE_S)
    return bool(books_of(firm) == before)


def lose_a_busy_minute(stage: Stage, bank: Party, firm: Party) -> list[Any]:
    """Clerks race the wallet for the cash of paybacks. Returns both sides' books at the end."""
    dice = random.Random(24)
    bank.accept(firm.ask_for("LOAN", "900"))
    firm.command("wallet", "repay-unasked", "on")
    with stage.lost_in_a_recovery():
        for number in range(12):
            amount = dice.randint(5, 40)
            bank.commit("pay", f"W{number}", str(amount), FIRM)
            firm.enter("draw", f"D{number}", str(dice.randint(1, 20)), wait=0)
            firm.enter("repay", f"R{number}", str(dice.randint(1, amount)), wait=0)
            if number % 3 == 1:
                need(lambda: bank.commit("reverse", f"W{number}"), "the reversal")
            if number % 4 == 2:
                bank.commit("cut", f"C{number}", "10", FIRM)
            time.sleep(dice.random())
        need(lambda: is_at_rest(bank, firm), "the duties")
        firm.catch_up()
        bank.catch_up()
        books = [books_of(bank), books_of(firm)]
    return books


class Bugs(unittest.TestCase):
    def expect_books(self, books: list[Any], *parties: Party) -> None:
        within(PATIENCE_S, lambda: [books_of(party) for party in parties] == books)
        self.assertEqual([books_of(party) for party in parties], books)
        time.sleep(LONGEST_PAUSE_S)  # A duty that it derived anew would come by then.
        self.assertEqual([books_of(party) for party in parties], books)

    @staged("--light", validators=5)
    def test_EPOCH_24_a_light_wallet_replays_its_duties(self, stage: Stage) -> None:
        stage.start_all()
        books = lose_a_busy_minute(stage, stage.bank, stage.firm)
        confirm_recovery(stage.bank, stage.firm)
        self.expect_books(books, stage.bank, stage.firm)

    @staged(validators=5)
    def test_EPOCH_24_a_wallet_and_its_restored_copy_replay_each_duty_once(
            self, stage: Stage) -> None:
        stage.start_all()
        copy = stage.start_firms_copy()
        books = lose_a_busy_minute(stage, stage.bank, stage.firm)
        confirm_recovery(copy, stage.firm, stage.bank)
        self.expect_books([*books, books[1]], stage.bank, stage.firm, copy)


if __name__ == "__main__":
    main()
