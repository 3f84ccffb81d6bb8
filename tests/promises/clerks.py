"""A party's clerks. They share references, and go to whichever copy of the wallet answers."""

import itertools
import math
import random
import time
from dataclasses import dataclass, replace
from urllib.parse import urlencode

from promises.https import LOST
from promises.parties import PARTIES, PLANTED_AMOUNT, Party, to_cents, to_text
from promises.record import Request
from promises.wallets import Wallet

FINAL = ["committed", "refused", "conflict"]
REF_MARK = "kq7zvx3planted"
WAIT_S = 2


@dataclass(frozen=True)
class Order:
    operation: str
    ref: str
    amount: int
    counterparty: str | None = None


def exchange(wallet: Wallet, clerk: str, verb: str, order: Order, wait_s: int) -> Request:
    """One call on the wallet."""
    store, sent = wallet.store, time.monotonic()
    if verb == "ask":
        query = urlencode({"operation": order.operation, "ref": order.ref, "wait": wait_s})
        code, view = wallet.ask("GET", f"/v1/requests?{query}", clerk=clerk)
    else:
        body = vars(order) | {"amount": to_text(order.amount), "try_again": verb == "try_again"}
        code, view = wallet.ask("POST", f"/v1/requests?wait={wait_s}", body, clerk)
    status = "lost" if code == LOST or code >= 500 else view.get("status") or view["error"]["code"]
    # A call that overlaps a change of store says nothing about either store.
    return wallet.tape.add(Request(
        wallet.party.name, wallet.name, store if store == wallet.store else -1, clerk, verb,
        order.operation, order.ref, order.amount, order.counterparty, sent, time.monotonic(),
        status, to_cents(view.get("amount", "0")), (view.get("receipt") or {}).get("position", 0),
        (view.get("reason") or {}).get("code", "")))


class Office:
    def __init__(self, party: Party, wallets: list[Wallet], seed: int) -> None:
        self.party, self.wallets = party, wallets
        self.dice = random.Random(f"{seed} {party.name}")
        self.clerks = [f"clerk-{number}" for number in range(party.clerks)]
        self.serials = itertools.count()
        self.orders: list[Order] = []
        self.give_up_at = math.inf
        self.answers = 0  # That were final, and came from the ledger.

    def next_ref(self) -> str:
        return f"{REF_MARK}-{next(self.serials)}"

    def new_order(self) -> Order:
        own = ["release", "repay", "draw"] if self.party.bank else ["grant", "grant"]
        operation = self.dice.choice(["draw", "draw", "repay", "repay", "pay", *own])
        others = [one.name for one in PARTIES
                  if one != self.party and not (one.bank and self.party.bank)]
        amount = self.dice.choice([1, 10_000, self.dice.randint(1, 40_000)])
        if operation in ["draw", "repay"]:
            return Order(operation, self.next_ref(), amount)
        return Order(operation, self.next_ref(), amount, self.dice.choice(others))

    def next_order(self) -> Order:
        luck = self.dice.random()
        if luck < 0.7 or not self.orders:
            self.orders.append(order := self.new_order())
            return order
        order = self.dice.choice(self.dice.choice([self.orders, self.orders[-2:]]))
        if luck < 0.75:
            return replace(order, amount=order.amount + 1)
        return replace(order, ref=self.dice.choice([order.ref, f" {order.ref.upper()}"]))

    def settle(self, clerk: str, order: Order, verb: str = "enter") -> str:
        """Keeps at it until the answer is final."""
        wallet = self.dice.choice(self.wallets)
        while True:
            status = exchange(wallet, clerk, verb, order, self.dice.choice([0, WAIT_S])).status
            self.answers += status in ["committed", "refused"]
            if status in FINAL or time.monotonic() > self.give_up_at:
                return status
            verb = "ask" if status == "pending" else "enter"
            if status != "pending":
                time.sleep(0.2)
                wallet = self.dice.choice(self.wallets)

    def work(self, clerk: str) -> None:
        order = self.next_order()
        if self.settle(clerk, order) == "refused" and self.dice.random() < 0.2:
            self.settle(clerk, replace(order, amount=order.amount // 2 + 1), "try_again")
        time.sleep(self.dice.expovariate(5))

    def read(self) -> None:
        wallet = self.dice.choice(self.wallets)
        self.dice.choice([wallet.read_balances, wallet.read_balances, wallet.read_history])()

    def plant_amount(self) -> None:
        for operation in ["draw", "repay"]:
            self.settle(self.clerks[0], Order(operation, self.next_ref(), PLANTED_AMOUNT))

    def draw_everything(self) -> None:
        """A note that some abandoned attempt still holds would leave this without an answer."""
        balances = self.wallets[0].read_balances()
        for amount in [balances.available if balances else 0, 1]:
            if amount > 0:
                self.settle(self.clerks[0], Order("draw", self.next_ref(), amount))
