"""A line's loans, worked out from its bank's history by the rules of docs/clerks/loans.md."""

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

    def outstanding(self, on: float = math.inf) -> int:
        return self.principal - sum(cents for day, cents in self.instalments if day <= on)

    def percent(self, name: str) -> Fraction:
        return Fraction(self.terms.get(name) or 0) / 100

    def figures(self, on: int) -> View:
        yearly = sum(self.percent(name) * sum(map(self.outstanding, range(first, on)))
                     for name, first in [("rate", self.paid_out_on), ("late_margin", self.due)])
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
            loans[entry["ref"]] = Loan(to_cents(entry["amount"]), day_of(details["value_date"]),
                                       day_of(payment["due"]), its_terms)
        elif operation == "extend":
            loans[details["loan"]].due = day_of(details["due"])
        elif operation == "pay":
            left, oldest_first = to_cents(entry["amount"]), [one for one in asked if one in loans]
            for name in sorted(oldest_first,
                               key=lambda one: (one != details.get("loan"), loans[one].due)):
                part = min(left, loans[name].outstanding())
                loans[name].instalments += [(day_of(details["value_date"]), part)] * (part > 0)
                left -= part
    return loans
