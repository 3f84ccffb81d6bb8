"""A clerk's single calls about requests and files, each of which goes on the record."""

import time
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlencode

from promises.https import LOST
from promises.parties import to_cents, to_text
from promises.record import Request, Upload
from promises.wallets import Wallet

TALLIES = ["committed", "refused", "rejected", "conflicts"]


@dataclass(frozen=True)
class Order:
    operation: str
    ref: str
    amount: int
    counterparty: str | None = None


def status_in(code: int, view: Any) -> str:
    if code == LOST or code >= 500:
        return "lost"
    if view.get("final"):
        return "declined"
    return str(view["error"]["code"] if code >= 400 else view.get("status", "done"))


def exchange(wallet: Wallet, clerk: str, verb: str, order: Order, wait_s: int) -> Request:
    store, sent = wallet.store, time.monotonic()
    content = vars(order) | {"amount": to_text(order.amount) if order.amount else None}
    if verb in ["ask", "come_back"]:
        query = urlencode({"operation": order.operation, "ref": order.ref, "wait": wait_s})
        code, view = wallet.ask("GET", f"/v1/requests?{query}", clerk=clerk)
    elif verb in ["approve", "reject"]:
        code, view = wallet.ask("POST", f"/v1/approvals/{verb}", {"requests": [content]})
    elif verb == "withdraw":
        code, view = wallet.ask("POST", "/v1/approvals/reject", {"requests": [content]}, clerk)
    else:
        code, view = wallet.ask("POST", f"/v1/requests?wait={wait_s}",
                                content | {"try_again": verb == "try_again"}, clerk)
    return record(wallet, store, sent, clerk, verb, order, code, view)


def draw_and_pay(wallet: Wallet, clerk: str, pay: Order) -> list[str]:
    """The status of the draw, and of the payment if there is one."""
    store, sent = wallet.store, time.monotonic()
    content = {"ref": pay.ref, "amount": to_text(pay.amount), "counterparty": pay.counterparty}
    code, view = wallet.ask("POST", "/v1/draw-and-pay?wait=1", content, clerk)
    halves = [(order, view.get(order.operation, view))
              for order in [Order("draw", pay.ref, pay.amount), pay]]
    return [record(wallet, store, sent, clerk, "draw_and_pay", order, code,
                   half or {"status": "not_entered"}).status for order, half in halves]


def record(wallet: Wallet, store: int, sent: float, clerk: str, verb: str, order: Order, code: int,
           view: Any) -> Request:
    is_undone = status_in(code, view) == "undone"
    if is_undone:
        code, view = 200, view["error"]["request"] | {"repeat": True}
    return wallet.tape.add(Request(
        wallet.party.name, wallet.name, wallet.store_since(store), clerk, verb, order.operation,
        order.ref, order.amount, order.counterparty, sent, time.monotonic(), status_in(code, view),
        to_cents(view.get("amount") or "0"), (view.get("receipt") or {}).get("position", 0),
        (view.get("reason") or {}).get("code", ""), view.get("repeat"), is_undone))


def upload(wallet: Wallet, clerk: str, orders: list[Order], known_as: str) -> tuple[str, str]:
    """Sends a file, or with its id asks after it. Gives its status and its id."""
    store, sent = wallet.store, time.monotonic()
    if known_as:
        code, view = wallet.ask("GET", f"/v1/imports/{known_as}", clerk=clerk)
    else:
        for order in orders:
            wallet.tape.add(Request(wallet.party.name, wallet.name, -1, clerk, "upload",
                                    order.operation, order.ref, order.amount, None, sent, sent,
                                    "in_a_file"))
        code, view = wallet.ask("POST", "/v1/imports", "ref,operation,amount\n" + "".join(
            f"{order.ref},{order.operation},{to_text(order.amount)}\n" for order in orders), clerk)
    status = status_in(code, view)
    if status == "done":
        status = "pending" if view["pending"] else "finished"
    wallet.tape.add(Upload(wallet.party.name, wallet.name, wallet.store_since(store),
                           [[order.operation, order.ref, order.amount] for order in orders], status,
                           {name: view.get(name, 0) for name in TALLIES}, sent))
    return status, view.get("id", "")
