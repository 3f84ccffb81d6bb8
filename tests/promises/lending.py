"""A lender and its borrowers, whose clerks make loans, service them and correct mistakes.

They stay far from every limit, so each of their requests must commit.
"""

import itertools
import math
import random
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Any

from promises.clerks import REF_MARK, Office
from promises.crew import Crew
from promises.orders import status_in
from promises.parties import to_text
from promises.record import LoanBooks, LoanCall, LoanReport, Tape
from promises.wallets import Wallet

Body = dict[str, Any]
# A copy of a wallet that is behind does not yet know a payment, a loan or a payback.
# Nor does one cancel what another store may have wired, until it is told that none has.
ASK_AGAIN = ["lost", "pending", "not_signed_in", "restored", "not_found", "may_be_wired"]
REPORTS = ["loans", "ageing", "lines", "balances"]
LASTING_LOAN = 10**8  # It takes whatever other loans leave of a payback, and is never repaid.
LASTING_DAYS = 100
DAYS_SHOWN = [2, 250]
UNASKED_WITHIN_S = 5  # Longer than the timer on which a wallet does anything unasked.


class Lending:
    def __init__(self, offices: list[Office], tape: Tape, seed: int) -> None:
        self.bank, *self.borrowers = self.offices = offices
        self.wallets = [wallet for office in offices for wallet in office.wallets]
        self.tape, self.crew = tape, Crew(tape)
        self.dice = random.Random(f"{seed} lending")
        self.serials = itertools.count()
        self.today = datetime.now(UTC).date()
        self.give_up_at = math.inf
        self.acceptors: set[tuple[str, str, int]] = set()  # A payment, and the store that took it.
        self.closed: dict[str, list[str]] = {office.party.name: [] for office in offices}
        self.repaying = [office.wallets[0] for office in self.borrowers]
        for wallet in self.repaying:
            self.get(wallet, "/v1/loan-policy", "PUT", {"repay_unasked": True})
        for borrower in self.borrowers:
            self.crew.start(partial(self.deal_with, borrower))
        self.crew.repeat(self.report, 0.5)

    def finish(self, patience_s: float) -> None:
        self.give_up_at = time.monotonic() + patience_s
        self.crew.finish()

    def persist(self, attempt: Callable[[], Any], what: str) -> Any:
        while (outcome := attempt()) is None:
            if time.monotonic() > self.give_up_at:
                raise TimeoutError(f"waited in vain for {what}")
            time.sleep(0.2)
        return outcome

    def get(self, wallet: Wallet, path: str, method: str = "GET", body: object = None) -> Any:
        def attempt() -> Any:
            status, view = wallet.ask(method, path, body)
            return view if status == 200 else None
        return self.persist(attempt, f"{path} of {wallet.name}")

    def day(self, first: int, last: int) -> str:
        return str(self.today + timedelta(days=self.dice.randint(first, last)))

    def order(self, operation: str, to: Office, amount: int = 0, **details: object) -> Body:
        order: Body = {"operation": operation, "ref": f"{REF_MARK}-l{next(self.serials)}",
                       "counterparty": to.party.name, "amount": amount and to_text(amount),
                       "details": details}
        return {name: value for name, value in order.items() if value}

    def send(self, office: Office, order: Body) -> Any:
        """To any copy of the wallet. It gives the request's view once that is final."""
        wallet, operation = self.dice.choice(office.wallets), order["operation"]
        store = wallet.name, len(wallet.ended_tokens)  # Each restore ends the tokens.
        if operation == "accept":
            code, view = wallet.ask("POST", "/v1/payments/accept?wait=2",
                                    {"ids": [order["ref"]], **order["details"]})
            view = view.get("requests", [view])[0]
            if view.get("wire", {}).get("by") == "you":
                self.acceptors.add((order["ref"], *store))
        elif office is not self.bank:
            code, view = wallet.ask("POST", "/v1/draw-and-pay?wait=2",
                                    {name: order[name] for name in order if name != "operation"})
            view = view.get("pay", view)
        else:
            code, view = wallet.ask("POST", "/v1/requests?wait=2", order)
        status = "not_found" if "since it is awaiting" in str(view) else status_in(code, view)
        is_its_own = (order["ref"], wallet.name, len(wallet.ended_tokens)) in self.acceptors
        if "another store of this wallet accepted" in str(view) and not is_its_own:
            status = "may_be_wired"
            self.say_that_nobody_wired(wallet, order["ref"])
        self.tape.add(LoanCall(office.party.name, wallet.name, order, status, view))
        lacks_its_id = "payment" in view and not view["payment"]["id"]  # Until its seal is read.
        return None if status in [*ASK_AGAIN, "old_format"] or lacks_its_id else view

    def say_that_nobody_wired(self, wallet: Wallet, payment: str) -> None:
        code, order = wallet.ask("GET", f"/v1/wires/{payment}")
        if code == 200:
            named = {name: order[name] for name in ["id", "revision"]}
            wallet.ask("POST", "/v1/wires/resolve", {"as": "not_wired", "orders": [named]})

    def settle(self, office: Office, order: Body) -> Any:
        """Often a second clerk enters the same at the same time."""
        what = f"{order['operation']} {order['ref']}"
        enter = partial(self.persist, partial(self.send, office, order), what)
        second = Crew(self.tape)
        with office.waiting(what):
            if self.dice.random() < 0.5:
                second.start(enter)
            view = enter()
            second.finish()
        return view

    def set_terms(self, borrower: Office) -> None:
        dice = self.dice
        self.settle(self.bank, self.order(
            "terms", borrower, rate=f"{dice.uniform(1, 12):.4f}", fee=dice.choice(["0", "0.125"]),
            basis=dice.choice(["act/360", "act/365f"]), late_margin=dice.choice(["0", "2.5"])))

    def lend(self, borrower: Office, amount: int, due: str, **how: Any) -> Body:
        """Gives the acceptance."""
        paid = self.settle(borrower, self.order("pay", self.bank, amount, due=due))
        how.setdefault("value_date", self.day(-60, -30))
        accept = self.order("accept", borrower, amount, **how)
        self.settle(self.bank, accept := accept | {"ref": paid["payment"]["id"]})
        return accept

    def undo(self, operation: str, order: Body) -> None:
        self.settle(self.bank, {name: order[name] for name in ["ref", "amount", "counterparty"]}
                    | {"operation": operation})

    def pay_back(self, borrower: Office, amount: int = 0, **details: str) -> None:
        view = self.settle(self.bank, self.order("pay", borrower, amount, **details,
                                                 value_date=self.day(-20, 0)))
        if self.dice.random() < 0.4:
            self.undo("reverse", view)

    def lend_and_name_the_loan(self, borrower: Office) -> None:
        """It is due after the lasting loan, so only the paybacks that name it reach it."""
        amount = self.dice.randint(10_000, 900_000)
        loan = self.lend(borrower, amount, self.day(LASTING_DAYS + 1, 200))["ref"]
        if self.dice.random() < 0.5:
            due = self.day(201, 240)
            self.settle(self.bank, self.order("extend", borrower, loan=loan, due=due))
        self.pay_back(borrower, wired=to_text(amount // 3), loan=loan)
        self.pay_back(borrower, self.dice.randint(1, amount), loan=loan)

    def lend_and_name_none(self, borrower: Office) -> None:
        amount = self.dice.randint(10_000, 900_000)
        accept = self.lend(borrower, amount, self.day(-10, 10))
        self.pay_back(borrower, self.dice.randint(1, amount), interest="0.07")
        if self.dice.random() < 0.4:
            self.undo("cancel", accept)

    def write_off_and_back(self, borrower: Office) -> None:
        self.settle(self.bank, order := self.order("write-off", borrower, 500))
        if self.dice.random() < 0.7:
            self.undo("write-back", order)

    def service(self, lasting_loan: str, borrower: Office) -> None:
        """Two loans go through each kind of servicing, and end with a wire that is too large."""
        def enter(operation: str, **details: Any) -> Any:
            return self.settle(self.bank, self.order(operation, borrower, **details))

        def pay(**details: object) -> Any:
            return enter("pay", value_date=self.day(0, 0), **details)

        def any_rate() -> str:
            return f"{self.dice.uniform(1, 12):.4f}"
        amount, due = self.dice.randint(100_000, 900_000), self.day(LASTING_DAYS + 1, 200)
        opened = self.lend(borrower, amount, due, opening=True, value_date=self.day(-500, -400))
        old, new = opened["ref"], self.lend(borrower, amount, due)["ref"]
        enter("reprice", loan=old, new_rate=any_rate(), value_date=self.day(-300, -10))
        enter("reprice", new_rate=any_rate(), value_date=self.day(1, 6))
        enter("write-off", loan=new)
        waivers = [pay(waived_interest="0.05", loan=new),
                   pay(waived=to_text(amount // 3), loan=old)]
        if self.dice.random() < 0.5:
            self.undo("reverse", self.dice.choice(waivers))
        wire = pay(wired=to_text(3 * amount), loans=[old, new], hold_surplus=True)
        uses = [pay(from_credit="70.00", loan=lasting_loan), pay(wired_back="0.01")]
        if self.dice.random() < 0.5:
            for mistake in [*uses, wire]:
                self.undo("reverse", mistake)

    def deal_with(self, borrower: Office) -> None:
        def keep_on(*deals: Callable[[Office], None]) -> None:
            for deal in itertools.cycle(deals):
                deal(borrower)
                if self.crew.stopping.wait(self.dice.expovariate(1)):
                    return
        self.set_terms(borrower)
        lasting = self.lend(borrower, LASTING_LOAN, self.day(LASTING_DAYS, LASTING_DAYS))["ref"]
        first = self.order("pay", borrower, 1000, value_date=self.day(-1, 0))
        self.undo("reverse", self.settle(self.bank, first))  # Even the shortest run has one.
        second = Crew(self.tape)
        second.start(partial(keep_on, self.lend_and_name_the_loan, self.write_off_and_back))
        second.start(partial(keep_on, partial(self.service, lasting)))
        keep_on(self.lend_and_name_none, self.set_terms)
        second.finish()

    def report(self) -> None:
        """Closes a period, and asks any copy about that one and about an earlier one."""
        office = self.dice.choice(self.offices)
        closed = self.closed[office.party.name]
        until = self.get(self.dice.choice(office.wallets), "/v1/balances?until=2148-01-01")["until"]
        closed.append(f"/v1/{self.dice.choice(REPORTS)}?until={until}")
        for path in [closed[-1], self.dice.choice(closed)]:
            self.read_report(self.dice.choice(office.wallets), path)

    def read_report(self, wallet: Wallet, path: str) -> None:
        self.tape.add(LoanReport(wallet.party.name, wallet.name, path, self.get(wallet, path)))

    def history_of(self, wallet: Wallet) -> list[Body]:
        page = self.get(wallet, path := "/v1/history?limit=1000")
        entries: list[Body] = page["entries"]
        while page.get("next_before"):
            page = self.get(wallet, f"{path}&before={page['next_before']}")
            entries += page["entries"]
        return entries[::-1]

    def is_at_rest(self) -> bool:
        """Only the bank is asked until it has every refund, so no call wakes a hosted borrower."""
        def lengths() -> list[int]:
            return [len(self.history_of(wallet)) for wallet in self.wallets]
        if any(entry.get("reversal") == "pending" for wallet in self.bank.wallets
               for entry in self.history_of(wallet)):
            return False
        before = lengths()
        time.sleep(UNASKED_WITHIN_S)
        return all(self.get(wallet, "/v1/balances")["pending"] == 0
                   for wallet in self.wallets) and lengths() == before

    def read_books(self, wallet: Wallet) -> None:
        for path in self.closed[wallet.party.name][::3]:
            self.read_report(wallet, path)
        days = [self.day(later, later) for later in DAYS_SHOWN]
        lines = self.get(wallet, "/v1/lines")
        self.tape.add(LoanBooks(
            wallet.party.name, wallet.name, self.history_of(wallet),
            {day: self.get(wallet, f"/v1/loans?on={day}")["loans"] for day in days},
            lines["lines"] + lines["borrowed"], wallet in self.repaying and wallet.store == 0))
