"""A line's loans, worked out from its bank's history by the rules of docs/clerks/loans.md
and servicing.md."""

import math
from dataclasses import dataclass, field
from datetime import date
from fractions import Fraction
from typing import Any

from promises.parties import to_cents, to_text

View = dict[str, Any]
DAYS_IN_A_YEAR = {"act/360": 360, "act/365f": 365}


def day_of(text: str) -> int:
    return date.fromisoformat(text).toordinal()


def rounded(cents: Fraction) -> str:
    return to_text(math.floor(cents + Fraction(1, 2)))


@dataclass
class Loan:
    principal: int
    paid_out_on: int
    due: int
    terms: View
    instalments: list[tuple[int, int]] = field(default_factory=list)  # A day, and the principal.
    rates: list[tuple[int, str]] = field(default_factory=list)  # From a day on. The last decides.
    principal_waived: int = 0
    written_off: int = 0  # By a write-off that names it.

    def outstanding(self, on: float = math.inf) -> int:
        return self.principal - sum(cents for day, cents in self.instalments if day <= on)

    def percent(self, name: str) -> Fraction:
        return Fraction(self.terms.get(name) or 0) / 100

    def rate_on(self, day: int) -> Fraction:
        rates = [self.terms["rate"], *(rate for first, rate in self.rates if first <= day)]
        return Fraction(rates[-1]) / 100 + self.percent("late_margin") * (day >= self.due)

    def figures(self, on: int) -> View:
        yearly = sum(self.rate_on(day) * self.outstanding(day)
                     for day in range(self.paid_out_on, on))
        return {"principal": to_text(self.principal), "outstanding": to_text(self.outstanding()),
                "due": str(date.fromordinal(self.due)),
                "days_overdue": max(on - self.due, 0) if self.outstanding() else 0,
                "interest": rounded(Fraction(yearly) / DAYS_IN_A_YEAR[self.terms["basis"]]),
                "fee": rounded(self.principal * self.percent("fee"))}


def without_mistakes(entries: list[View]) -> list[View]:
    """A correction leaves the line as if the mistake had not been made."""
    undoes = {"reverse": "pay", "cancel": "accept", "write-back": "write-off"}
    undone = {(undoes[one["operation"]], one["ref"].lower())
              for one in entries if one["operation"] in undoes}
    return [one for one in entries
            if one["received"] or (one["operation"], one["ref"].lower()) not in undone]


def loans_named(entry: View) -> list[str]:
    details = entry.get("details", {})
    return list(details.get("loans", [details["loan"]] if "loan" in details else []))


def whole_sum(payback: View) -> int:
    return to_cents(payback["amount"]) + sum(to_cents(payback["details"].get(name, "0"))
                                             for name in ["interest", "fees", "surplus"])


def credit_of(entries: list[View]) -> int:
    """What the bank holds of wires, beyond what they paid on loans."""
    def change(payback: View) -> int:
        if payback["details"].get("cause") in ["credit", "wired_back"]:
            return -whole_sum(payback)
        return to_cents(payback["details"].get("surplus", "0"))
    return sum(change(one) for one in without_mistakes(entries)
               if one["operation"] == "pay" and not one["received"])


def pay_back(entry: View, oldest_first: dict[str, Loan]) -> None:
    left, details, named = to_cents(entry["amount"]), entry["details"], loans_named(entry)
    if details.get("cause") == "waiver":  # It stays on its loan, and each here names only one.
        oldest_first[named[0]].principal_waived += left
    others = sorted((one for one in oldest_first if one not in named),
                    key=lambda one: oldest_first[one].due)
    for loan in (oldest_first[name] for name in named + others):
        part = min(left, loan.outstanding())
        loan.instalments += [(day_of(details["value_date"]), part)] * (part > 0)
        loan.written_off = min(loan.written_off, loan.outstanding())
        left -= part


def loans_of(entries: list[View]) -> dict[str, Loan]:
    """By id, from the bank's committed entries about one borrower."""
    terms: View = {}
    asked: dict[str, tuple[View, View]] = {}  # Each payment, with the terms of its time.
    loans: dict[str, Loan] = {}
    for entry in without_mistakes(entries):
        operation, details = entry["operation"], entry.get("details", {})
        if operation == "terms":
            terms = details
        elif operation == "pay" and entry["received"]:
            asked[entry["payment"]["id"]] = details, terms
        elif operation == "accept":
            payment, its_terms = asked[entry["ref"]]
            if details.get("opening"):
                its_terms = its_terms | {"fee": "0"}
            loans[entry["ref"]] = Loan(to_cents(entry["amount"]), day_of(details["value_date"]),
                                       day_of(payment["due"]), its_terms)
        elif operation == "extend":
            loans[details["loan"]].due = day_of(details["due"])
        elif operation == "reprice":
            for name in loans_named(entry) or [one for one in loans if loans[one].outstanding()]:
                loans[name].rates.append((day_of(details["value_date"]), details["new_rate"]))
        elif operation == "write-off" and "loan" in details:
            loans[details["loan"]].written_off = to_cents(entry["amount"])
        elif operation == "pay":
            pay_back(entry, {name: loans[name] for name in asked if name in loans})
    return loans
