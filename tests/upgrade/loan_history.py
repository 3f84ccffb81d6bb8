"""Random loans on one line, through calls that every release since 0.5 takes."""

import json
import random
from typing import Any

from clerk import BANK, Party, call, within
from promises.program import PATIENCE_S
from stage import day

WAIT_S = 5  # A request may wait for the other side's confirmation, and stays open meanwhile.


class History:
    def __init__(self, bank: Party, firm: Party, name: str, seed: int) -> None:
        """`name` is the firm's."""
        self.bank, self.firm, self.name = bank, firm, name
        self.dice = random.Random(seed)
        self.serial = 0
        self.paybacks: list[str] = []
        self.enter(bank, "terms", counterparty=name, details={"rate": "12", "fee": "1"})

    def enter(self, party: Party, operation: str, ref: str = "", **fields: object) -> Any:
        self.serial += 1
        body = fields | {"operation": operation, "ref": ref or f"{self.name}-{self.serial}"}
        return call(party, "POST", f"/v1/requests?wait={WAIT_S}", body)[1]

    def amount(self) -> str:
        return str(self.dice.randint(100, 3000))

    def borrow(self) -> None:
        self.serial += 1
        call(self.firm, "POST", f"/v1/draw-and-pay?wait={WAIT_S}",
             {"ref": f"INV-{self.serial}", "amount": self.amount(), "counterparty": BANK,
              "details": {"due": day(self.dice.randint(5, 90))}})
        within(WAIT_S, self.awaiting)
        for payment in self.awaiting():
            self.enter(self.bank, "accept", payment["id"],
                       details={"value_date": day(-self.dice.choice([0, 0, 10, 30]))})

    def awaiting(self) -> Any:
        return call(self.bank, "GET", f"/v1/payments?status=awaiting&member={self.name}")[1].get(
            "payments", [])

    def pay_back(self) -> None:
        age = self.dice.choice([0, 5, 20])
        details = {"value_date": day(-age)} if age else {}
        if self.dice.random() < 0.3 and (loans := loans_of(self.bank, self.name)):
            details["loan"] = self.dice.choice(sorted(loans))
        forms: list[dict[str, Any]] = [{"details": details | {"wired": self.amount()}},
                                       {"details": details, "amount": self.amount()}]
        answer = self.enter(self.bank, "pay", counterparty=self.name, **self.dice.choice(forms))
        if answer.get("status") == "committed":
            self.paybacks.append(answer["ref"])

    def reverse(self) -> None:
        if self.paybacks:
            mistake = self.paybacks.pop(self.dice.randrange(len(self.paybacks)))
            self.enter(self.bank, "reverse", mistake)

    def repay(self) -> None:
        self.enter(self.firm, "repay", amount=self.amount())

    def play(self, steps: int) -> None:
        self.borrow()
        for _ in range(steps):
            self.dice.choices([self.borrow, self.pay_back, self.reverse, self.repay],
                              [4, 4, 1, 1])[0]()

    def check_loans_agree(self, when: str) -> int:
        """Gives their number."""
        def sides() -> tuple[dict[str, Any], dict[str, Any]]:
            return loans_of(self.bank, self.name), loans_of(self.firm, BANK)
        if not within(PATIENCE_S, lambda: (both := sides())[0] == both[1] != {}):
            lent, borrowed = sides()
            differing = {id: [lent.get(id), borrowed.get(id)] for id in lent | borrowed
                         if lent.get(id) != borrowed.get(id)}
            raise AssertionError(f"the loans differ {when}: {json.dumps(differing, indent=1)}")
        return len(sides()[0])


def loans_of(party: Party, member: str) -> dict[str, Any]:
    figures = ("status", "principal", "outstanding", "value_date", "due", "interest",
               "interest_paid", "fee", "fee_paid", "owed")
    return {loan["id"]: {name: loan[name] for name in figures}
            for loan in call(party, "GET", f"/v1/loans?member={member}")[1].get("loans", [])}
