"""Times each call about loans at a bank, and what the long ones cost a colleague.

    PLEDGER=build/pledger PYTHONPATH=tests/api:tests \
        /usr/bin/python3 bench/service/loan_book.py [LINES [LOANS]]

The bank has 30,000 lines and a million loans by default, of which seven in eight are open.
`fill_loans` writes their history into its store, and the wallet then works out its loan book as
after an upgrade. The table of long actions is as in beside_a_colleague.py.
"""

import os
import statistics
import subprocess
import sys
import time
from contextlib import closing
from decimal import Decimal
from pathlib import Path
from typing import Any

from beside_a_colleague import BANK, GRANT, Party, call, csv_rows, fetch
from local_cluster import LocalCluster


def time_call(bank: Party, target: str, body: Any = None, repeats: int = 5) -> None:
    """Each is on a new connection, so that the time includes the TLS handshake."""
    times_ms = []
    for _ in range(repeats):
        start = time.perf_counter()
        answer = call(bank.admin, f"/v1/{target}", body)
        times_ms.append(1e3 * (time.perf_counter() - start))
        assert body is None or answer["status"] == "committed", answer
    name = f"{body['operation']} {body['ref']}" if body else target.replace("limit=50&", "")
    print(f"{statistics.median(times_ms):4.0f}{max(times_ms):5.0f} {name}", flush=True)


def load_screens(bank: Party, busiest: str) -> None:
    loan = call(bank.admin, f"/v1/loans?status=open&limit=1&member={busiest}")["loans"][0]
    print("median and worst, in ms")
    for target in (
            "lines?limit=50", "lines?limit=50&order=exposure", "lines?limit=50&search=r-12",
            "ageing?limit=10", f"ageing?member={busiest}", "ageing?limit=10&on=2100-01-01",
            "lines?limit=50&offset=50", "balances", "history?limit=50", "payments", "paybacks",
            "payments?status=accepted", f"loans/{loan['id']}",
            *(f"loans?limit=50{rest}" for rest in (
                "", "&status=repaid", "&status=cancelled", "&ref=INV-0000007")),
            *(f"loans?limit=50&status=open&{rest}" for rest in (
                "age=current", "age=over-90", f"ref={loan['ref']}", f"member={busiest}"))):
        time_call(bank, target)


def load_past_screens(bank: Party, payouts: list[Any]) -> None:
    """Of the history's last month, and of its middle."""
    for payout in (payouts[-len(payouts) // 12], payouts[len(payouts) // 2]):
        until = f"until={payout['time']}"
        for target in ("ageing?limit=10", "lines?limit=50", "loans?limit=50",
                       "loans?limit=50&status=open", "loans?limit=50&status=open&age=current"):
            time_call(bank, f"{target}&{until}")
        assert (call(bank.admin, f"/v1/ageing?limit=0&{until}")["totals"]["outstanding"]
                == call(bank.admin, f"/v1/lines?limit=0&{until}")["totals"]["paid_out"])


def cancel_an_old_loan(bank: Party, busiest: str, payouts: list[Any]) -> None:
    old = payouts[len(payouts) // 100]["id"]
    time_call(bank, "requests?wait=60",
              {"operation": "cancel", "ref": old, "counterparty": busiest}, repeats=1)
    print(f"its line has {len(payouts)} loans; a call about them waits until it is booked again")
    time_call(bank, f"loans/{old}", repeats=1)


def correct(bank: Party, busiest: str) -> None:
    newest, other = call(bank.admin, f"/v1/loans?limit=3&member={busiest}")["loans"][1:]
    old = call(bank.admin, f"/v1/loans?limit=1000&member={busiest}")["loans"][-1]
    for operation, ref, details in (
            ("terms", "T", {"rate": "7"}), ("pay", "W", {"wired": "1", "invoice": other["ref"]}),
            ("pay", "LARGE", {"wired": "150"}), ("reverse", "W", None),
            ("cancel", newest["id"], None), ("cancel", old["id"], None),
            ("write-off", "L", None), ("write-back", "L", None),
            ("extend", "E", {"loan": other["id"], "due": "2100-01-01"})):
        order = {"operation": operation, "ref": ref, "counterparty": busiest, "details": details}
        if operation == "write-off":
            order["amount"] = "1"
        time_call(bank, "requests?wait=60", order, repeats=1)


def report(bank: Party, busiest: str, loans: int) -> None:
    until = call(bank.admin, "/v1/balances?until=2100-01-01")["until"]
    paid_out = Decimal(call(bank.admin, "/v1/lines?limit=0")["totals"]["paid_out"])
    files: dict[str, bytes] = {}
    for name, query in (("loans", "format=csv"), ("loans", "format=json"), ("ageing", "format=csv"),
                        ("lines", "format=csv"), ("lines/statement", f"member={busiest}"),
                        ("journal", "from=1970-01-01")):
        with bank.watching(name):
            content = fetch(bank.admin, f"/v1/{name}?{query}&until={until}")
        files.setdefault(name, content)
    assert files["loans"].count(b"\n") == loans + 1
    for name in ("loans", "ageing"):
        assert sum(Decimal(row["outstanding"]) for row in csv_rows(files[name])) == paid_out
    assert Decimal(list(csv_rows(files["lines"]))[-1]["paid out"]) == paid_out


def run(lines: int, loans: int) -> None:
    options = ["--wallets=1", f"--history-notes={5 * loans // 4 + 4 * lines}"]
    with closing(LocalCluster(exporters=lines, proving_ms=5, options=options)) as cluster:
        cluster.run("start")
        bank = Party(cluster, BANK, GRANT)
        print("action                  s median longest   MB")
        cluster.run("stop", f"--only=wallets/{BANK}")
        subprocess.run([Path(os.environ["PLEDGER"]).with_name("fill_loans"),
                        cluster.login_file(BANK).with_name("wallet.toml"), str(lines), str(loans)],
                       check=True)
        cluster.run("start")
        with bank.watching("(waits in upgrade)"):
            busiest = call(bank.admin, "/v1/ageing?limit=1")["lines"][0]["member"]
        cluster.run("stop", f"--only=wallets/{BANK}")
        start = time.monotonic()
        cluster.run("start")
        print(f"restart {time.monotonic() - start:.1f} s")
        bank.usual_ms = (0, 0)
        with bank.watching("(usual wait)"):
            time.sleep(5)
        call(bank.admin, "/v1/requests?wait=60", {"operation": "draw", "ref": "D", "amount": "999"})
        bank.admin.headers["Cache-Control"] = "max-stale=1"  # As the page asks.
        for action in (load_screens, correct):
            with bank.watching(action.__name__):
                action(bank, busiest)
            bank.admin.headers.pop("Cache-Control", None)
        entries = call(bank.admin, f"/v1/lines/statement?member={busiest}")["entries"]
        payouts = [entry for entry in entries if entry["entry"] == "payout"]
        with bank.watching("cancel_an_old_loan"):
            cancel_an_old_loan(bank, busiest, payouts)
        report(bank, busiest, loans)
        bank.admin.headers["Cache-Control"] = "max-stale=1"
        with bank.watching("load_past_screens"):
            load_past_screens(bank, payouts)


if __name__ == "__main__":
    sizes = [int(size) for size in sys.argv[1:]]
    run(*sizes, *(30_000, 1_000_000)[len(sizes):])
