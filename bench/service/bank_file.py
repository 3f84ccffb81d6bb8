"""Times a real bank's files of grants and of acceptances, with a row for each of many exporters.

    PLEDGER=build/pledger PYTHONPATH=tests/api:tests \
        /usr/bin/python3 bench/service/bank_file.py [ROWS [WORKERS [CORES [delay|cpu]]]]

The wallet has one core of its own, and WORKERS (10) remote provers of CORES (32) each. With `cpu`
they are `pledger prover run`, and this machine must have that many cores. With `delay` they are
build/delay_prover. A colleague enters single grants meanwhile.
"""

import csv
import json
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from decimal import Decimal
from pathlib import Path

from described import Client
from https_wait import cpu_s
from local_cluster import eventually, pledger, reserve_address
from promises.program import PLEDGER, configure

BANK = "bank-01"
PAYMENTS_A_SECOND = 500
DICE = random.Random()


def any_amount() -> Decimal:
    return Decimal(1 + min(int(DICE.lognormvariate(13.5, 1.5)), 10 ** 9)).scaleb(-2)


def write_workload(file: Path, payments: dict[str, Decimal], room: Decimal) -> None:
    """Each exporter pays the bank. Two grants make the bank the busiest party, and so real."""
    lines: list[object] = [
        {"op": "member", "party": BANK, "role": "bank", "share": sum(payments.values()) + room},
        *({"op": "member", "party": name, "role": "exporter"} for name in payments),
        *({"op": "open", "party": name, "bank": BANK, "limit": amount, "drawn": amount}
          for name, amount in payments.items()),
        *({"at": 0, "op": "grant", "party": BANK, "clerk": "c", "to": min(payments), "ref": ref,
           "amount": "0.01"} for ref in "AB"),
        *({"at": number / PAYMENTS_A_SECOND, "op": "pay", "party": name, "clerk": "c", "to": BANK,
           "ref": "INV", "amount": payments[name]} for number, name in enumerate(payments))]
    file.write_text("".join(json.dumps(line, default=str) + "\n" for line in lines))


def add_workers(cleanup: ExitStack, wallet: Path, workers: int, cores: int, prover: str) -> None:
    pledger("prover", "key", wallet / "prover.pem")
    addresses = [reserve_address(cleanup) for _ in range(workers)]
    command = ([PLEDGER, "prover", "run", "--config"] if prover == "cpu"
               else [str(Path(PLEDGER).with_name("delay_prover"))])
    certificates = ""
    for address in addresses:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="pledger-")))
        pledger("prover", "key", folder / "prover.pem")
        certificates += (folder / "prover.crt").read_text()
        (folder / "wallets.crt").write_text((wallet / "prover.crt").read_text())
        (folder / "prover.toml").write_text(
            pledger("config", "prover", f"listen={address}", f"cores={cores}").stdout)
        worker = subprocess.Popen([*command, folder / "prover.toml"],
                                  stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT)
        cleanup.callback(cleanup.enter_context(worker).terminate)
    (wallet / "workers.crt").write_text(certificates)
    configure(wallet / "wallet.toml", provers=1, remote_provers=addresses, prover_key="prover.pem",
              prover_certificates="workers.crt")


def play(workload: Path, layout: Path, exporters: int, meeting_place: str) -> None:
    def drive(driver: int) -> None:
        pledger("bench", "play", "--workload", workload, "--dir", layout, "--prover=delay",
                f"--results={layout}/results.{driver}", "--drivers=3", f"--driver={driver}",
                f"--hosted={exporters - 1}", f"--meet-at={meeting_place}")

    with ThreadPoolExecutor() as drivers:
        list(drivers.map(drive, range(3)))


def time_grant(clerk: Client, to: str) -> float:
    start = time.monotonic()
    answer = clerk("enterRequest", {"operation": "grant", "ref": f"C{time.time_ns()}",
                                    "amount": "1", "counterparty": to}, wait=60)
    assert answer["status"] == "committed", answer
    return time.monotonic() - start


def time_file(admin: Client, what: str, rows: list[str], exporters: list[str]) -> int:
    """Returns how many grants of 1.00 the colleague made."""
    clerk, colleague = admin.hire(what, "enter", "view"), admin.hire(f"beside-{what}", "enter")
    sheet = "\n".join(["reference,operation,amount,to", *rows]).encode()
    waits: list[Future[float]] = []
    with ThreadPoolExecutor(64) as pool:
        start = time.monotonic()
        progress = clerk("beginImport", sheet)
        while progress["pending"]:
            if time.monotonic() - start > len(waits) / 2:
                waits.append(pool.submit(time_grant, colleague, DICE.choice(exporters)))
            time.sleep(0.05)
            progress = clerk("showImport", id=progress["id"])
        seconds = time.monotonic() - start
    assert progress["committed"] == len(rows), progress
    print(f"{len(rows)} {what}: {seconds:.2f} s; the colleague's longest of {len(waits)} waits: "
          f"{max(wait.result() for wait in waits):.2f} s", flush=True)
    return len(waits)


def main(rows: str = "4000", workers: str = "10", cores: str = "32", prover: str = "delay") -> None:
    exporters = [f"exporter-{number:04}" for number in range(1, int(rows) + 1)]
    payments, grants = ({name: any_amount() for name in exporters} for _ in range(2))
    with ExitStack() as cleanup:
        scratch = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="pledger-")))
        workload, layout = scratch / "workload", scratch / "cluster"
        write_workload(workload, payments, round(sum(grants.values()) * Decimal("1.2"), 2))
        pledger("bench", "lay-out", "--workload", workload, "--dir", layout, "--real-wallet",
                "--opening-notes=6", "--host-drivers=1")
        add_workers(cleanup, layout / "wallets" / BANK, int(workers), int(cores), prover)
        cleanup.callback(pledger, "cluster", "stop", layout)
        pledger("cluster", "start", layout)
        play(workload, layout, len(exporters), reserve_address(cleanup))
        admin = Client(layout / "wallets" / BANK / "admin.toml")
        (wallet,) = json.loads(pledger("cluster", "status", layout, "--json").stdout)["wallets"]
        before = admin("showBalances")
        cpu_before = {name: cpu_s(wallet["pid"], name) for name in ("wallet", "scan", "disk")}

        singles = time_file(admin, "grants", [
            f"G-{name[9:]},grant,{amount},{name}" for name, amount in grants.items()], exporters)
        awaiting = csv.DictReader(
            admin("listPayments", status="awaiting", format="csv").lstrip("\ufeff").splitlines())
        singles += time_file(admin, "acceptances", [
            f"{each['id']},accept,{each['amount']},{each['from']}" for each in awaiting], exporters)

        print("the wallet's CPU seconds:", {name: round(cpu_s(wallet["pid"], name) - was, 1)
                                            for name, was in cpu_before.items()})
        granted = Decimal(before["available"]) - Decimal(admin("showBalances")["available"])
        assert granted == sum(grants.values()) + singles, granted
        eventually(lambda: admin("listPayments", limit=1)["awaiting"] == 0, "the last seal")


if __name__ == "__main__":
    main(*sys.argv[1:])
