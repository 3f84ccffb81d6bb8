"""Times a real bank's wallet on long statements, and checks what it makes of them.

    PYTHONPATH=tests:tests/api /usr/bin/python3 bench/hub/statements.py [LOANS]

Each statement has twice as many entries as there are loans. A few borrowers have most of those."""

import random
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime, timezone
from decimal import Decimal
from typing import Any

from bank_clerks import BANK
from described import Client
from hub.payment_hub import OWN_ACCOUNT, Entry, read_initiation, statement
from local_cluster import LocalCluster, pledger, running_cluster

BORROWERS = [f"exporter-{number:04}" for number in range(1, 9)]


def timed(what: str, work: Callable[[], Any]) -> Any:
    start = time.monotonic()
    result = work()
    print(f"{what}: {time.monotonic() - start:.2f} s", flush=True)
    return result


@contextmanager
def colleague(client: Client) -> Iterator[None]:
    """Prints the longest that another clerk's look at the balances took meanwhile."""
    done = threading.Event()

    def look() -> float:
        longest = 0.0
        while not done.wait(0.05):
            start = time.monotonic()
            client("showBalances")
            longest = max(longest, time.monotonic() - start)
        return longest
    with ThreadPoolExecutor() as pool:
        longest = pool.submit(look)
        try:
            yield
        finally:
            done.set()
    print(f"    a colleague waited up to {longest.result():.2f} s", flush=True)


def await_commits(admin: Client) -> None:
    while admin("listPending")["count"]:
        time.sleep(1)


def lend(cluster: LocalCluster, admin: Client, invoices: dict[str, str]) -> None:
    for name in BORROWERS:
        rows = [f"{ref},draw-and-pay,50,{BANK}\n" for ref, its in invoices.items() if its == name]
        sheet = cluster.folder / f"{name}.csv"
        sheet.write_text("reference,operation,amount,counterparty\n" + "".join(rows))
        pledger("import", sheet, "--login", cluster.login_file(name))
    accepted = 0
    while accepted < len(invoices):
        page = admin("listPayments", status="awaiting", limit=1000)["payments"]
        if ids := [one["id"] for one in page if not one["answer"]]:
            answers = admin("acceptPayments", {"ids": ids}, wait=60)["requests"]
            accepted += sum(not one["repeat"] for one in answers)
    await_commits(admin)


def main(cluster: LocalCluster, loans: int) -> None:
    dice = random.Random()
    weights = [1 / rank for rank in range(1, len(BORROWERS) + 1)]
    invoices = {f"INV-{dice.randrange(10**14, 10**15)}": dice.choices(BORROWERS, weights)[0]
                for _ in range(loans)}
    admin = Client(cluster.login_file(BANK))
    hub, approver = admin.hire("hub", "settle"), admin.hire("approver", "approve")
    admin("setHub", {"accounts": [OWN_ACCOUNT]})
    changes = {"changes": [{"member": name, "accounts": [
        {"holder": name, "number": name, "bic": "CHASUS33"}]} for name in BORROWERS]}
    admin("proposeAccounts", changes)
    approver("approveAccounts", changes)
    lend(cluster, admin, invoices)

    timed(f"making {loans} orders", lambda: hub("listWireOrders"))
    files = timed("taking them", lambda: [hub("takeWireFile", {"ref": str(number)})["xml"]
                                          for number in range(0, loans, 1000)])
    today = datetime.now(timezone.utc).date()
    debits = [Entry("D" + one.end_to_end, today, -one.amount, one.end_to_end)
              for file in files for one in read_initiation(file)]

    def credits(amount: int) -> list[Entry]:
        return [Entry(f"C{amount}{ref}", today, Decimal(amount), payer=name,
                      text=f"Our payment of invoice {ref} dated 2027-01-05")
                for ref, name in invoices.items()]

    mixed = dice.sample(debits + credits(10), 2 * loans)
    for name, entries, expected in (
            ("half debits, half credits", mixed, {"confirmed": loans, "booked": loans}),
            ("the same again", mixed, {"repeated": 2 * loans}),
            ("all credits", credits(15) + credits(25), {"booked": 2 * loans})):
        file = statement("S", entries)
        with colleague(approver):
            result = timed(f"{name} ({len(entries)} entries, {len(file) >> 20} MiB)",
                           lambda: hub("readBankFile", file))
        assert expected.items() <= result.items(), result
        timed("    committing", lambda: await_commits(admin))
    counts = timed("listing", lambda: hub("listBankEntries"))["counts"]
    assert (counts["booked"], counts["matched"]) == (3 * loans, loans), counts
    assert not admin("listLoans", status="owing")["loans"]


if __name__ == "__main__":
    with running_cluster(len(BORROWERS), proving_ms=100) as running:
        main(running, int(sys.argv[1]) if len(sys.argv) > 1 else 10_000)
