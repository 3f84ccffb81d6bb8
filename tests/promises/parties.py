"""The check's own members, and the pool's arithmetic. Amounts are cents."""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from decimal import Decimal

Balances = tuple[int, ...]  # Room, drawn and cash.

SENDER = {"draw": (-1, 1, 1), "repay": (1, -1, -1), "grant": (-1, 0, 0), "release": (-1, 0, 0),
          "pay": (0, 0, -1), "return": (0, 0, -1), "return-release": (-1, 0, 0),
          "cancel": (0, 0, -1), "refund": (0, 0, -1),
          **dict.fromkeys(["accept", "stop", "resume", "cut", "write-off", "terms", "extend",
                           "reverse", "write-back", "reprice"], (0, 0, 0))}
# A bank's answers, and what each answers.
ANSWERS = {"accept": "pay", "return": "pay", "return-release": "release"}
SWITCHES = ["stop", "resume"]
OUTCOMES = ["committed", "refused", "rejected"]
SHORTFALLS = ["no_room", "no_debt", "no_cash"]
BARS = ["frozen", "suspended"]
BARRED = ["draw", "grant"]  # By those.
# So long that it never occurs in a file by chance.
PLANTED_AMOUNT = 7_318_264_950_173


@dataclass(frozen=True)
class Party:
    name: str
    room: int
    drawn: int = 0
    bank: str = ""  # That opened its limit. A bank has none.
    wallets: int = 1
    clerks: int = 3
    approval_above: int | None = None
    only_files: bool = False  # It sends one file at a time, and nobody sends it anything.
    is_cut: bool = False  # Its bank cuts its line. It has so much room that it releases each cut.
    retires: bool = False
    changes_keys: bool = False  # Each key has a wallet of its own, which others' faults spare.

    def opening(self) -> Balances:
        return self.room, self.drawn, self.drawn


# Requests are for up to 400.00, so most of these are often at their limits.
PARTIES = [
    Party("check-bank-1", 300_000, wallets=2),
    Party("check-bank-2", 10 * PLANTED_AMOUNT),
    Party("check-exporter-1", 100_000, 0, "check-bank-1", wallets=2),
    Party("check-exporter-2", 30_000, 50_000, "check-bank-1", clerks=8, approval_above=20_000),
    Party("check-exporter-3", 5_000_000, 1_000_000, "check-bank-2", wallets=2, is_cut=True),
    Party("check-exporter-4", 1, 0, "check-bank-2"),
    Party("check-exporter-5", 100_000, 0, "check-bank-2", clerks=1, only_files=True),
    Party("check-bank-3", 200_000, clerks=1, retires=True),
    Party("check-exporter-6", 100_000, 20_000, "check-bank-3", clerks=2, changes_keys=True),
]
# Only a mixed run has these. They do nothing but lend and borrow, and come near no limit.
LENDER = Party("loan-bank", 10**9, wallets=2)
BORROWERS = [Party(f"loan-exporter-{number}", 10**10, 0, LENDER.name, wallets=wallets)
             for number, wallets in enumerate([2, 1, 1], 1)]
# In a mixed run. Two copies of a light wallet would soon read in full, and a host keeps no copy.
LIGHT = ["check-exporter-4", "check-exporter-6", "loan-exporter-2"]
HOSTED = ["check-exporter-2", "check-exporter-5", "loan-exporter-3"]


def to_text(cents: int) -> str:
    return f"{Decimal(cents).scaleb(-2):f}"


def to_cents(text: str) -> int:
    return int(Decimal(text).scaleb(2))


def balances_in(view: dict[str, str]) -> Balances:
    limit, drawn, cash = (to_cents(view[name]) for name in ["limit", "drawn", "cash"])
    return limit - drawn, drawn, cash


def after(balances: Balances, operation: str, amount: int) -> Balances:
    """For the sender. A receiver's change is that of a negative amount."""
    return tuple(held + sign * amount for held, sign in zip(balances, SENDER[operation]))


def workload_lines(parties: Sequence[Party] = PARTIES) -> str:
    """For the end of a benchmark's workload, so that these are the ledger's last members."""
    members, limits = [], []
    for party in parties:
        member = {"op": "member", "party": party.name, "role": "exporter"}
        if party.bank:
            limits.append({"op": "open", "party": party.name, "bank": party.bank,
                           "limit": to_text(party.room + party.drawn),
                           "drawn": to_text(party.drawn)})
        else:
            opened = sum(one.room + one.drawn for one in parties if one.bank == party.name)
            member |= {"role": "bank", "share": to_text(party.room + opened)}
        members.append(member)
    return "".join(json.dumps(line) + "\n" for line in members + limits)
