"""Gives a real bank 3,000 lines and many payments, and times its screens and the calls behind them.

    PLEDGER=build/pledger PYTHONPATH=tests/api:tests/browser:tests \
        /usr/bin/python3 bench/service/busy_bank.py [PAYMENTS [ACCEPTED]]
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from browser import Browser
from described import Client
from local_cluster import LocalCluster
from long_history import Bench, report, timed_ms

BANK = "bank-01"
PAYERS = [f"exporter-{number:04}" for number in range(1, 6)]
FILE_ROWS = 20_000
# Each screen, and what it shows once its calls are answered.
SCREENS = {"lines": "#lines tbody tr", "payments": "#payments tbody tr",
           "payments?status=awaiting": "#payments tbody tr",
           "payments?search=999&status=awaiting": "#payments tbody tr",
           "history": "#history tbody tr", "overview": "#latest tbody tr",
           "approvals": "#approvals > *", "governance": "#agenda > *",
           "statements": "#statement tbody tr"}
TIME_TO_PAINT = """
    const [screen, selector, done] = arguments, start = performance.now();
    const look = () => document.querySelector(selector)
        ? setTimeout(() => done(performance.now() - start)) : requestAnimationFrame(look);
    location.hash = screen;
    const show = () => document.querySelector("main form").requestSubmit();
    if (screen === "statements") addEventListener("hashchange", show, { once: true });
    requestAnimationFrame(look);"""


def pay(payer: Client, count: int) -> None:
    payer("enterRequest", {"operation": "draw", "ref": "ALL", "amount": "1000000"}, wait=60)
    for first in range(0, count, FILE_ROWS):
        rows = "".join(f"INV-{row * 6_180_339 % 10_000_000:07},pay,0.{row % 90 + 10},{BANK}\n"
                       for row in range(first, min(first + FILE_ROWS, count)))
        progress = payer("beginImport", f"reference,operation,amount,to\n{rows}".encode())
        while progress["pending"]:
            time.sleep(0.5)
            progress = payer("showImport", id=progress["id"])
        assert progress["committed"] == progress["rows"], progress


def accept(bank: Bench, payer: str, count: int) -> None:
    before = ""
    for _ in range(count // 1000):
        page = json.loads(
            bank.fetch(f"/v1/payments?status=awaiting&member={payer}&limit=1000{before}"))
        ids = json.dumps({"ids": [payment["id"] for payment in page["payments"]]}).encode()
        answers = json.loads(bank.fetch("/v1/payments/accept?wait=60", ids))["requests"]
        assert all(answer["status"] == "committed" for answer in answers)
        before = f"&before={page['next_before']}"


def time_screens(cluster: LocalCluster) -> None:
    """In Chromium, from choosing a screen to the frame that shows its rows."""
    login, page = cluster.login(BANK), Browser(Path(cluster.scratch.name))
    with page.driver:
        page.driver.get(f"https://{login['wallet']}/")
        page.fill(".sign-in", name="admin", password=login["password"] + "\n")
        for screen, selector in SCREENS.items():
            times_ms = []
            for _ in range(10):
                page.go("Account")
                times_ms.append(page.driver.execute_async_script(TIME_TO_PAINT, screen, selector))
            report(f"screen {screen}", times_ms)


def run(cluster: LocalCluster, payments: int, accepted: int) -> None:
    bank = Bench(cluster, BANK)
    with ThreadPoolExecutor(len(PAYERS)) as payers:
        report(f"{payments} payments", [timed_ms(lambda: list(payers.map(
            lambda name: pay(Client(cluster.login_file(name)), payments // len(PAYERS)), PAYERS)))])
        report(f"{accepted} acceptances", [timed_ms(lambda: list(payers.map(
            lambda name: accept(bank, name, accepted // len(PAYERS)), PAYERS)))])
    cluster.run("stop", f"--only=wallets/{BANK}")
    report("starting again", [timed_ms(lambda: cluster.run("start"))])
    newest = bank.client("listPayments")
    assert newest["awaiting"] == payments - accepted, newest["awaiting"]
    assert len(bank.client("listLines")["lines"]) == 3000
    one = newest["payments"][0]["id"]
    middle = int(one[1:].split("-")[0]) // 2
    for target in ("lines", "lines?format=csv", "balances", "balances/series", "history",
                   "payments", "payments?limit=1000", f"payments/{one}",
                   f"payments?before=P{middle}-0",
                   "payments?status=awaiting", "payments?status=accepted",
                   "payments?status=returned", f"payments?member={PAYERS[2]}&status=accepted",
                   "payments?member=exporter-2999", "payments?search=6180339",
                   "payments?search=inv-", "payments?search=xyz",
                   "payments?search=inv-&status=awaiting", "payments?search=999&status=awaiting",
                   "payments?search=inv-&status=returned"):
        bank.measure(f"/v1/{target}", 20)
    time_screens(cluster)
    bank.measure("/v1/payments?format=csv", 1)
    bank.print_memory()


if __name__ == "__main__":
    counts = [int(count) for count in sys.argv[1:]] or [1_000_000]
    wallets = f"--wallets={1 + len(PAYERS)}"
    with closing(LocalCluster(3000, proving_ms=0, options=[wallets])) as local:
        local.run("start")
        run(local, counts[0], counts[1] if len(counts) > 1 else counts[0] * 9 // 10)
