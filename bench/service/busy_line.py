"""Times one bank's busy lines on real processes.

    export PLEDGER=build/pledger PYTHONPATH=tests/api:tests
    /usr/bin/python3 bench/service/busy_line.py stream [--payments 200 --paybacks 200 --hosted]
                                                       [--region hongkong] [OPTION FOR bench...]
    /usr/bin/python3 bench/service/busy_line.py files [--acceptances 20000 --wires 4000]

In `stream`, one borrower pays its bank, which accepts each payment, while that bank's clerks enter
paybacks. The waits of the second half are given apart, which shows whether a backlog grows.
In `files`, a bank with 32 cores uploads acceptances and then wires, for eight hosted borrowers.
That needs build/delay_prover.
"""

import argparse
import csv
import json
import random
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from decimal import Decimal
from operator import itemgetter
from pathlib import Path
from typing import Any

from bank_file import add_workers
from described import Client
from local_cluster import eventually, pledger, reserve_address
from promises.program import PLEDGER

BANK = "bank-01"
Row = dict[str, Any]


def any_amount(dice: random.Random) -> Decimal:
    return Decimal(dice.randint(100_000, 2_000_000)).scaleb(-2)


def write_rows(file: Path, rows: list[Row]) -> None:
    file.write_text("".join(json.dumps(row, default=str) + "\n" for row in rows))


def members(borrowers: list[str], **more: str) -> list[Row]:
    share = Decimal("8000000000.00") / len(borrowers)
    return [{"op": "member", "party": BANK, "role": "bank", "share": "9000000000.00", **more},
            *({"op": "member", "party": name, "role": "exporter", **more} for name in borrowers),
            *({"op": "open", "party": name, "bank": BANK, "limit": f"{share:.2f}",
               "drawn": f"{share / 2:.2f}"} for name in borrowers)]


def arrivals(dice: random.Random, rate: float, options: argparse.Namespace, word: str,
             clerks: int, **parties: str) -> Iterator[Row]:
    at, count = options.start, 0
    while rate > 0 and (at := at + dice.expovariate(rate)) < options.start + options.seconds:
        count += 1
        yield {"at": round(at, 3), "op": "pay", "clerk": f"c{dice.randint(1, clerks)}",
               "ref": f"{word}-{count:010d}", "amount": any_amount(dice), **parties}


def in_words(waits: list[float]) -> str:
    waits = sorted(waits)
    return "/".join(f"{waits[int(share * (len(waits) - 1))]:.2f}" for share in (0.5, 0.99, 1))


def stream(options: argparse.Namespace, more: list[str], scratch: Path) -> None:
    dice, borrower = random.Random(options.seed), "exporter-0001"
    # The paybacks go to old loans, so that none depends on a payment of the run.
    rows = members([borrower], **({"region": options.region} if options.region else {}))
    rows += [{"at": 0.0, "op": "pay", "party": borrower, "clerk": "c1", "to": BANK,
              "ref": f"OLD-{number}", "amount": "50000000.00"} for number in range(8)]
    timed = [
        *arrivals(dice, options.payments, options, "LOAN", 16, party=borrower, to=BANK),
        *arrivals(dice, options.paybacks, options, "WIRE", 8, party=BANK, to=borrower)]
    write_rows(scratch / "workload", rows + sorted(timed, key=itemgetter("at")))
    if options.region:
        regions = Path(__file__).parents[1] / "regions.json"
        more = [f"--regions={regions}", "--validators=15", *more]
    played = subprocess.run(
        [PLEDGER, "bench", "--workload", scratch / "workload", "--results", scratch / "results",
         "--prover=delay", "--wallet-cores=32", f"--hosted={int(options.hosted)}", *more],
        capture_output=True, text=True, check=False)
    report = played.stdout + played.stderr
    if options.report or played.returncode != 0:
        print(report)
    played.check_returncode()

    answers = [json.loads(line) for line in (scratch / "results").read_text().splitlines()]
    entered = {row["ref"]: row["at"] for row in timed}
    for word, what in ("WIRE", "paybacks"), ("LOAN", "payments"):
        own = [one for one in answers if one.get("ref", "").startswith(word)]
        assert all(one["outcome"] == "committed" for one in own)
        waits = [(entered[one["ref"]], one["answered"] - entered[one["ref"]]) for one in own]
        late = [wait for at, wait in waits if at >= options.start + options.seconds / 2]
        if late:
            print(f"{what} {in_words([wait for _, wait in waits])} s, second half {in_words(late)}")
    for line in re.findall(r"^(?:.*acceptances.*p99|proofs |check ).*", report, re.MULTILINE):
        print(" ".join(line.split()))


def time_file(clerk: Client, what: str, rows: list[str]) -> None:
    start = time.monotonic()
    progress = clerk("beginImport", "\n".join(["reference,operation,amount,to", *rows]).encode())
    while progress["pending"]:
        time.sleep(0.1)
        progress = clerk("showImport", id=progress["id"])
    assert progress["committed"] == len(rows), progress
    print(f"{len(rows)} {what}: {time.monotonic() - start:.2f} s", flush=True)


def files(options: argparse.Namespace, cleanup: ExitStack, scratch: Path) -> None:
    dice = random.Random(options.seed)
    borrowers = [f"exporter-{number:04}" for number in range(1, 9)]
    payments = [{"at": number / 2000, "op": "pay", "party": borrowers[number % 8], "clerk": "c",
                 "to": BANK, "ref": f"LOAN-{number:010d}", "amount": any_amount(dice)}
                for number in range(options.acceptances)]
    # These make the bank the busiest party, and so a real process.
    grants = [{"at": payments[-1]["at"], "op": "grant", "party": BANK, "clerk": "c",
               "to": borrowers[number % 8], "ref": f"G{number}", "amount": "0.01"}
              for number in range(options.acceptances // 8 + 2)]
    workload, layout = scratch / "workload", scratch / "cluster"
    write_rows(workload, members(borrowers) + payments + grants)
    pledger("bench", "lay-out", "--workload", workload, "--dir", layout, "--real-wallet",
            "--host-drivers=1")
    add_workers(cleanup, layout / "wallets" / BANK, 1, 31, "delay")
    cleanup.callback(pledger, "cluster", "stop", layout)
    pledger("cluster", "start", layout)
    clerk = Client(layout / "wallets" / BANK / "admin.toml").hire("clerk", "enter", "view")
    for name in borrowers:
        terms = {"operation": "terms", "ref": f"TERMS {name}", "counterparty": name,
                 "details": {"rate": "6.5", "fee": "0.25"}}
        assert clerk("enterRequest", terms, wait=60)["status"] == "committed"
    meeting_place = reserve_address(cleanup)
    with ThreadPoolExecutor() as drivers:
        list(drivers.map(lambda driver: pledger(
            "bench", "play", "--workload", workload, "--dir", layout, "--prover=delay",
            f"--results={layout}/results.{driver}", "--drivers=2", f"--driver={driver}",
            "--hosted=8", "--wallet-cores=32", f"--meet-at={meeting_place}"), range(2)))

    def table(operation: str, **query: str) -> list[dict[str, str]]:
        text = clerk(operation, format="csv", **query)
        return list(csv.DictReader(text.lstrip("\ufeff").splitlines()))

    time_file(clerk, "acceptances", [f"{one['id']},accept,{one['amount']},{one['from']}"
                                     for one in table("listPayments", status="awaiting")])
    eventually(lambda: clerk("listPayments", limit=1)["awaiting"] == 0, "the last seal")
    owed_before = sum(Decimal(loan["owed"]) for loan in table("listLoans"))
    wires = [any_amount(dice) for _ in range(options.wires)]
    time_file(clerk, "wires", [f"WIRE-{number:010d},pay-wired,{amount},{dice.choice(borrowers)}"
                               for number, amount in enumerate(wires)])
    loans = table("listLoans")
    assert sum(Decimal(loan["owed"]) for loan in loans) == owed_before - sum(wires)
    assert sum(loan["status"] == "open" and loan["fee paid"] != "0.00" for loan in loans) <= 8
    print("each wire has paid the oldest loans")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("case", choices=["stream", "files"])
    parser.add_argument("--payments", type=float, default=30, help="a second")
    parser.add_argument("--paybacks", type=float, default=20, help="a second")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--start", type=float, default=5,
                        help="until then the bank rests, and may split the note of its old loans")
    parser.add_argument("--hosted", action="store_true", help="the borrower reads attachments")
    parser.add_argument("--region", help="of both, in bench/regions.json")
    parser.add_argument("--report", action="store_true", help="print all of the benchmark's")
    parser.add_argument("--acceptances", type=int, default=20_000)
    parser.add_argument("--wires", type=int, default=4_000)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    options, more = parser.parse_known_args()
    print(f"{options.case}, seed {options.seed}; waits are p50/p99/max", flush=True)
    with ExitStack() as cleanup:
        scratch = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="pledger-")))
        if options.case == "stream":
            stream(options, more, scratch)
        else:
            files(options, cleanup, scratch)


if __name__ == "__main__":
    main()
