"""A party's clerks. They share references, and go to whichever copy of the wallet answers."""

import itertools
import math
import random
import time
from collections.abc import Sequence
from dataclasses import replace
from functools import partial

from promises.orders import Order, draw_and_pay, exchange, upload
from promises.parties import OUTCOMES, PARTIES, PLANTED_AMOUNT, SWITCHES, Party
from promises.record import EventsRead
from promises.statements import Accountant
from promises.wallets import Wallet

FINAL = [*OUTCOMES, "conflict", "over_line", "not_entered"]  # The last two from a draw-and-pay.
DECISIONS = (*["approve"] * 4, "reject", "withdraw")
REF_MARK = "kq7zvx3planted"
WAIT_S = 2
EVENTS_A_CONNECTION = 20
LATE_REPEATS = 10


class Office:
    def __init__(self, party: Party, wallets: list[Wallet], seed: int) -> None:
        self.party, self.wallets = party, wallets
        self.dice = random.Random(f"{seed} {party.name}")
        self.waiting = partial(wallets[0].tape.waiting, party.name)
        self.clerks = [f"clerk-{number}" for number in range(party.clerks)]
        self.serials = itertools.count()
        self.orders: list[Order] = []
        self.left_alone: list[tuple[Wallet, Order]] = []
        self.answered: list[Order] = []
        self.accountant = Accountant(wallets, self.dice)
        self.give_up_at = math.inf
        self.has_repaid = False  # The planted amount, if it could draw that.
        self.last_event = 0
        self.answers = 0  # That were final, and came from the ledger.

    def next_ref(self) -> str:
        return f"{REF_MARK}-{next(self.serials)}"

    def new_order(self) -> Order:
        own = ["release", "repay", "draw"] if self.party.bank else ["grant", "grant"]
        operation = self.dice.choice(["draw", "draw", "repay", "repay", "pay", *own])
        others = [one.name for one in PARTIES
                  if one != self.party and not (one.bank and self.party.bank or one.only_files)]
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

    def settle(self, clerk: str, order: Order, verb: str = "enter",
               decisions: Sequence[str] = DECISIONS) -> str:
        """Keeps at it until the answer is final."""
        wallet = self.dice.choice(self.wallets)
        with self.waiting(f"{order.operation} {order.ref}"):
            while True:
                wait_s = self.dice.choice([0, WAIT_S])
                status = exchange(wallet, clerk, verb, order, wait_s).status
                self.answers += status in ["committed", "refused"]
                if status in OUTCOMES:
                    self.answered.append(order)
                if status in FINAL or time.monotonic() > self.give_up_at:
                    return status
                verb = "ask" if status in ["pending", "awaiting_approval"] else "enter"
                if status != "pending" or wallet not in self.wallets:
                    time.sleep(0.2)
                    wallet = self.dice.choice(self.wallets)
                if status == "awaiting_approval":
                    exchange(wallet, clerk, self.dice.choice(decisions), order, 0)

    def settle_file(self, clerk: str) -> None:
        """Some of its rows may have been entered before, singly or in another file."""
        rows = {(order.operation, order.ref.strip().lower()): order
                for order in [self.next_order() for _ in range(self.dice.randint(5, 30))]
                if order.counterparty is None}
        self.settle_rows(clerk, list(rows.values()) or [Order("draw", self.next_ref(), 1)])

    def settle_new_file(self, clerk: str) -> None:
        """Its rows run into the limit and out of debt, so their order decides their outcomes."""
        self.settle_rows(clerk, [Order(self.dice.choice(["draw", "repay"]), self.next_ref(),
                                       self.dice.randint(1, self.party.room // 2))
                                 for _ in range(self.dice.randint(5, 15))])

    def settle_rows(self, clerk: str, orders: list[Order]) -> None:
        wallet, status, known_as = self.wallets[0], "", ""
        with self.waiting(f"the file with {orders[0].ref}"):
            while status != "finished" and time.monotonic() < self.give_up_at:
                if not known_as or wallet not in self.wallets:
                    wallet, known_as = self.dice.choice(self.wallets), ""
                status, known_as = upload(wallet, clerk, orders, known_as)
                time.sleep(0.2)
        for order in orders:
            self.settle(clerk, order, "ask")

    def work(self, clerk: str) -> None:
        if self.party.only_files:
            return self.settle_new_file(clerk)
        if self.party.approval_above is None and self.dice.random() < 0.03:
            return self.settle_file(clerk)
        order = self.next_order()
        if self.settle(clerk, order) in ["refused", "rejected"] and self.dice.random() < 0.2:
            self.settle(clerk, replace(order, amount=order.amount // 2 + 1), "try_again")
        time.sleep(self.dice.expovariate(5))

    def change_a_line(self) -> None:
        """As a bank. It leaves no line stopped, since repeating a stop changes nothing."""
        borrower = self.dice.choice([one for one in PARTIES if one.bank and not one.only_files])
        amount = self.dice.randint(1, 10_000)
        if borrower.is_cut and borrower.bank == self.party.name:
            self.settle(self.clerks[0], Order("cut", self.next_ref(), amount, borrower.name))
        stop, resume = (Order(verb, self.next_ref(), 0, borrower.name) for verb in SWITCHES)
        write_off = Order("write-off", self.next_ref(), amount, borrower.name)
        for order in self.dice.choice([[stop, resume, stop], [write_off]]):
            self.settle(self.clerks[0], order)

    def ask_for_money(self) -> None:
        """As a borrower, by a draw and a payment in one call."""
        pay = Order("pay", self.next_ref(), self.dice.randint(1, 40_000), self.party.bank)
        with self.waiting(f"draw-and-pay {pay.ref}"):
            while time.monotonic() < self.give_up_at and not set(FINAL).issuperset(
                    draw_and_pay(self.dice.choice(self.wallets), self.clerks[0], pay)):
                time.sleep(0.2)

    def enter_and_leave(self) -> None:
        """Nobody repeats it or asks after it, so only the wallet can bring it to its answer."""
        if self.party.approval_above is None:
            wallet, order = self.dice.choice(self.wallets), self.new_order()
            self.left_alone.append((wallet, order))
            exchange(wallet, self.clerks[0], "enter", order, 0)

    def come_back(self) -> None:
        """A long lock leaves hundreds unentered, so they are all entered before any is awaited."""
        unanswered = [order for wallet, order in self.left_alone if wallet not in self.wallets or
                      exchange(wallet, self.clerks[0], "come_back", order, 0).status not in FINAL]
        with self.waiting(f"{len(unanswered)} requests that were left alone"):
            for order in unanswered:
                exchange(self.wallets[0], self.clerks[0], "enter", order, 0)
            for order in unanswered:
                self.settle(self.clerks[0], order)

    def repeat_the_oldest(self, wallet: Wallet) -> None:
        """At a wallet that has only the seed, long after the ledger has forgotten their keys."""
        for order in self.answered[:LATE_REPEATS]:
            exchange(wallet, "admin", "enter", order, WAIT_S)
            self.accountant.ask_again(wallet)

    def read(self) -> None:
        wallet = self.dice.choice(self.wallets)
        self.dice.choice([wallet.read_balances, wallet.read_balances, wallet.read_history])()

    def follow_events(self) -> bool:
        """Whether there were any. Each connection may go to another copy of the wallet."""
        wallet = self.dice.choice(self.wallets)
        entries = list(itertools.islice(wallet.events(self.last_event), EVENTS_A_CONNECTION))
        if entries:
            self.last_event = entries[-1]["sequence"]
            wallet.tape.add(EventsRead(self.party.name, entries))
        return bool(entries)

    def has_followed_to(self, sequence: int) -> bool:
        while self.last_event < sequence and self.follow_events():
            pass
        return self.last_event >= sequence

    def meet(self) -> bool:
        """Whether each copy of the wallet has seen the other at work."""
        draws = [exchange(wallet, self.clerks[0], "enter", Order("draw", f"{REF_MARK}-c{at}", 1), 0)
                 for at, wallet in enumerate(self.wallets)]
        reads = [wallet.read_history() for wallet in self.wallets]
        return all(draw.status in FINAL and read and len(read.entries) > len(self.wallets)
                   for draw, read in zip(draws, reads))

    def begin(self) -> None:
        """What even the shortest run must have: the planted amount, a file and each decision."""
        for operation in ["draw", "repay"]:
            status = "rejected"
            while status == "rejected":  # A repeat would get the same answer, so take a new ref.
                order = Order(operation, self.next_ref(), PLANTED_AMOUNT)
                status = self.settle(self.clerks[0], order)
        if self.party.room > PLANTED_AMOUNT and status == "refused":  # Some of its cash has gone.
            self.settle(self.clerks[0], Order("repay", self.next_ref(), PLANTED_AMOUNT - 10**8))
        self.has_repaid = True
        if self.party.approval_above is None:
            self.settle_file(self.clerks[0])
        else:
            for decision in ["reject", "withdraw"]:
                order = Order("draw", self.next_ref(), PLANTED_AMOUNT)
                self.settle(self.clerks[0], order, decisions=[decision])

    def draw_everything(self) -> None:
        """A note that some abandoned attempt still holds would leave this without an answer."""
        balances = self.wallets[0].read_balances()
        for amount in [balances.available if balances else 0, 1]:
            if amount > 0:
                self.settle(self.clerks[0], Order("draw", self.next_ref(), amount))
