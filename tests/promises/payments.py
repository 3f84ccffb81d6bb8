"""A bank's clerks who decide payments, and often two of them decide one at once."""

import random
from functools import partial

from promises.crew import Crew
from promises.record import Decision
from promises.wallets import Wallet

AT_ONCE = [["accept"], ["return"], ["accept", "return"], ["return", "accept"], ["accept", "accept"]]


def decide(wallet: Wallet, verb: str, payment: str) -> None:
    status, view = wallet.ask("POST", f"/v1/payments/{verb}?wait=1", {"ids": [payment]})
    shown = view["requests"][0] if status == 200 else {}
    wallet.tape.add(Decision(wallet.party.name, payment.lower(), verb,
                             shown.get("status") == "committed" and not shown["conflict"],
                             not shown.get("repeat", True), shown.get("wire", {}).get("by", "")))


def decide_a_payment(wallets: list[Wallet], dice: random.Random) -> None:
    listed = dice.choice(wallets).ask("GET", "/v1/payments?status=awaiting&limit=5")[1]
    if payments := listed.get("payments"):
        payment, crew = dice.choice(payments)["id"], Crew(wallets[0].tape)
        for verb in dice.choice(AT_ONCE):
            crew.start(partial(decide, dice.choice(wallets), verb, payment))
        crew.finish()
