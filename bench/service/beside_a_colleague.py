"""Does each of a wallet's long actions while a colleague draws, and reports what that cost her.

    PLEDGER=build/pledger PYTHONPATH=tests/api:tests \
        /usr/bin/python3 bench/service/beside_a_colleague.py [ENTRIES [WAITING]]

An exporter's files give its wallet ENTRIES entries of history (a million), of which WAITING
(200,000) are payments that the bank has yet to decide. The bank then stops the line, and as many
rows are left awaiting approval while the other actions run.

Each line gives the action's seconds, what it added to the colleague's median and longest wait in
milliseconds, and the wallet's peak memory in MB. Proofs take 5 ms, so that a stall is not hidden by
the second that a real one takes.
"""

import csv
import io
import json
import multiprocessing
import re
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from decimal import Decimal
from http.client import HTTPResponse, HTTPSConnection
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from described import Client
from local_cluster import LocalCluster

BANK, EXPORTER, OTHER = "bank-01", "exporter-0001", "exporter-0002"
PATIENCE_S = 300
PAUSE_S = 0.03  # Between the colleague's requests.
DECIDED_AT_ONCE = 1000
DRAW = {"operation": "draw", "amount": "0.01"}
# A bank has no limit to draw on, so its colleague grants one.
GRANT = {"operation": "grant", "amount": "0.01", "counterparty": OTHER}


@contextmanager
def asking(clerk: Client, target: str, body: bytes | None = None) -> Iterator[HTTPResponse]:
    """It asks again while the wallet says that it is busy."""
    while True:
        with closing(HTTPSConnection(clerk.address, context=clerk.tls, timeout=PATIENCE_S)) as line:
            line.request("GET" if body is None else "POST", target, body, clerk.headers)
            response = line.getresponse()
            if response.status != 503:
                yield response
                return
        time.sleep(0.2)


def fetch(clerk: Client, target: str, body: bytes | None = None) -> bytes:
    with asking(clerk, target, body) as response:
        assert response.status < 300, response.read()
        return response.read()


def call(clerk: Client, target: str, body: object = None) -> Any:
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    return json.loads(fetch(clerk, target, data))


def csv_rows(content: bytes) -> Iterator[dict[str, str]]:
    return csv.DictReader(io.StringIO(content.decode("utf-8-sig")))


def wait_for(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 3 * PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.5)


def keep_entering(clerk: Client, order: dict[str, str], pipe: Connection) -> None:
    """It has a process to itself, so that the action's own Python cannot delay it."""
    waits_ms: list[float] = []
    with closing(HTTPSConnection(clerk.address, context=clerk.tls, timeout=PATIENCE_S)) as line:
        line.connect()
        while not waits_ms or not pipe.poll(PAUSE_S):
            body, start = json.dumps({**order, "ref": f"C{time.time_ns()}"}), time.perf_counter()
            line.request("POST", "/v1/requests?wait=60", body, clerk.headers)
            answer = json.load(line.getresponse())
            waits_ms.append(1e3 * (time.perf_counter() - start))
            assert answer.get("status") == "committed", answer
    pipe.send(waits_ms)


class Party:
    def __init__(self, cluster: LocalCluster, name: str, order: dict[str, str]) -> None:
        self.cluster, self.name, self.order = cluster, name, order
        self.admin = Client(cluster.login_file(name))
        self.clerk = self.admin.hire("clerk", "enter")
        self.approver = self.admin.hire("approver", "approve")
        self.colleague = self.admin.hire("colleague", "enter")
        self.usual_ms = (0.0, 0.0)  # The colleague's median and longest wait on an idle wallet.

    def process(self) -> Path:
        wallets = self.cluster.status()["wallets"]
        return Path(f"/proc/{next(each['pid'] for each in wallets if each['name'] == self.name)}")

    def peak_mb(self) -> int:
        return int(re.findall(r"VmHWM:\s*(\d+)", (self.process() / "status").read_text())[0]) >> 10

    @contextmanager
    def watching(self, action: str) -> Iterator[None]:
        (self.process() / "clear_refs").write_text("5")  # Starts the peak afresh.
        ours, theirs = multiprocessing.Pipe()
        colleague = multiprocessing.Process(target=keep_entering, daemon=True,
                                            args=(self.colleague, self.order, theirs))
        colleague.start()
        theirs.close()
        start = time.monotonic()
        yield
        seconds = time.monotonic() - start
        ours.send(None)
        waits_ms = ours.recv()
        colleague.join()
        median, longest = statistics.median(waits_ms), max(waits_ms)
        report(action, seconds, f"{median - self.usual_ms[0]:.0f}",
               f"{longest - self.usual_ms[1]:.0f}", self.peak_mb())
        if self.usual_ms == (0, 0):
            self.usual_ms = (median, longest)

    def upload(self, sheet: bytes, until: str) -> str:
        """Returns the import's id once all its rows are counted under `until`."""
        begun = call(self.clerk, "/v1/imports", sheet)
        target = f"/v1/imports/{begun['id']}"
        wait_for(lambda: call(self.clerk, target)[until] == begun["rows"])
        return target

    def count(self, name: str) -> Any:
        return call(self.clerk, "/v1/balances")[name]


def report(action: str, seconds: float, median: str, longest: str, peak_mb: int) -> None:
    print(f"{action:20}{seconds:5.0f}{median:>7}{longest:>7}{peak_mb:6}", flush=True)


def sheet_of(prefix: str, count: int, rest: str) -> bytes:
    rows = "".join(f"{prefix}-{row:07},{rest}\n" for row in range(count))
    return f"reference,operation,amount,to\n{rows}".encode()


def revolve(party: Party) -> None:
    rows = "".join(f"R{row},{('draw', 'repay')[row % 2]},5000\n" for row in range(6000))
    party.upload(f"reference,operation,amount\n{rows}".encode(), "committed")


def follow_events(party: Party) -> None:
    with ExitStack() as cleanup:
        streams = [cleanup.enter_context(asking(party.clerk, "/v1/events")) for _ in range(250)]
        assert len({stream.readline() for stream in streams}) == 1
        end = time.monotonic() + 5
        while time.monotonic() < end:
            assert all(stream.read1(1 << 20) for stream in streams)


def search(party: Party) -> None:
    for typed in ("c", "cl", "cle", "cler"):
        with closing(party.clerk.connect()) as left:
            left.request("GET", f"/v1/history?clerk={typed}", None, party.clerk.headers)
            time.sleep(0.3)
    for _ in range(10):
        assert len(call(party.clerk, "/v1/history?search=d0-0000005")["entries"]) == 1
        assert not call(party.clerk, "/v1/history?status=refused&search=00")["entries"]
        assert len(call(party.clerk, "/v1/approvals?search=h-0000005")["requests"]) == 1


def preview_accents(party: Party) -> None:
    sheet = "reference,operation,amount\nA" + "\u0301\u0316" * 500_000 + ",draw,1.00\n"
    for _ in range(4):
        with asking(party.clerk, "/v1/import-previews", sheet.encode()) as response:
            assert 400 <= response.status < 500


def download_slowly(party: Party) -> None:
    """Two clerks read at 1 MB a second, and give up."""
    def read(_: int) -> None:
        with asking(party.clerk, "/v1/statement") as response:
            for _ in range(80):
                assert response.read(64 << 10)
                time.sleep(1 / 16)

    with ThreadPoolExecutor(2) as clerks:
        list(clerks.map(read, range(2)))


def check_statement(content: bytes, least_entries: int) -> None:
    entries, drawn, last = 0, Decimal(0), {}
    for last in csv_rows(content):
        entries, drawn = entries + 1, drawn + Decimal(last["drawn change"] or 0)
    assert entries >= least_entries and last["entry"] == "closing balance"
    assert Decimal(last["drawn"]) == drawn


def decide(party: Party, clerk: Client, verb: str, rows: range) -> None:
    for first in rows[::DECIDED_AT_ONCE]:
        requests = [{"operation": "draw", "ref": f"H-{row:07}", "amount": "1.00"}
                    for row in range(first, min(first + DECIDED_AT_ONCE, rows.stop))]
        call(clerk, f"/v1/approvals/{verb}", {"requests": requests})
    wait_for(lambda: party.count("pending") <= 1)


def pay_and_stop(exporter: Party, bank: Party, payments: int) -> None:
    with exporter.watching("file of payments"), bank.watching(" at the bank"):
        paid = exporter.upload(sheet_of("P", payments, f"pay,0.01,{BANK}"), "committed")
        wait_for(lambda: call(bank.clerk, "/v1/payments?limit=1")["awaiting"] == payments)
    with bank.watching("export payments"):
        export = fetch(bank.clerk, "/v1/payments?format=csv")
    assert sum(row["status"] == "awaiting" for row in csv_rows(export)) == payments
    with exporter.watching("stop the line"), bank.watching(" at the bank"):
        stop = {"operation": "stop", "ref": "STOP", "counterparty": EXPORTER}
        assert call(bank.clerk, "/v1/requests?wait=60", stop)["status"] == "committed"
        for party in (bank, exporter):
            assert call(party.clerk, "/v1/payments?limit=1")["awaiting"] == 0
        assert call(exporter.clerk, paid)["payments_returned"] == payments
        time.sleep(5)


def act_beside_waiting_rows(party: Party, entries: int, waiting: int) -> None:
    party.admin("setPolicy", {"approval_above": "0.50"})
    sheet = sheet_of("H", waiting, "draw,1.00,")
    with party.watching("preview"):
        assert call(party.clerk, "/v1/import-previews", sheet)["need_approval"] == waiting
    with party.watching("upload for approval"):
        held = party.upload(sheet, "awaiting_approval")
    with party.watching("poll file, metrics"):
        for _ in range(10):
            assert call(party.clerk, held)["awaiting_approval"] == waiting
            fetch(party.clerk, "/metrics")
            time.sleep(0.3)
    for action in (follow_events, search, preview_accents, download_slowly):
        with party.watching(action.__name__.replace("_", " ")):
            action(party)
    with party.watching("statement"):
        statement = fetch(party.clerk, "/v1/statement?format=csv")
    check_statement(statement, entries)
    with party.watching("full statement"):
        statement = fetch(party.admin, "/v1/disclosure/statements", b"{}")
    assert statement.count(b'"position"') >= entries
    with party.watching("list file's rows"):
        listed = fetch(party.clerk, f"{held}/approvals")
    assert len(json.loads(listed)["rows"]) == waiting
    with party.watching("result, csv and xlsx"):
        result = fetch(party.clerk, f"{held}/result?format=csv")
        assert fetch(party.clerk, f"{held}/result?format=xlsx").startswith(b"PK")
    assert sum(row["status"] == "awaiting_approval" for row in csv_rows(result)) == waiting
    with party.watching("backup"):
        assert Path(call(party.admin, "/v1/backups", b"")["folder"]).is_dir()

    party.cluster.run("stop", f"--only=wallets/{party.name}")
    start = time.monotonic()
    party.cluster.run("start")
    report("restart", time.monotonic() - start, "", "", party.peak_mb())
    with party.watching(" recount"):
        assert call(party.clerk, held)["awaiting_approval"] == waiting
    half, quarter = waiting // 2, waiting // 4
    for clerk, verb, rows in ((party.approver, "approve", range(half)),
                              (party.approver, "reject", range(half, half + quarter)),
                              (party.clerk, "withdraw", range(half + quarter, waiting))):
        with party.watching(verb):
            decide(party, clerk, verb, rows)
    counts = call(party.clerk, held)
    assert (counts["committed"], counts["rejected"]) == (half, waiting - half), counts


def run(cluster: LocalCluster, entries: int, waiting: int) -> None:
    exporter, bank = Party(cluster, EXPORTER, DRAW), Party(cluster, BANK, GRANT)
    print("action                  s median longest   MB")
    with exporter.watching("(usual wait)"), bank.watching("(at the bank)"):
        time.sleep(10)
    call(exporter.clerk, "/v1/requests?wait=60", {**DRAW, "ref": "HALF", "amount": "500000"})
    with exporter.watching("files of draws"):
        for file in range(entries // waiting - 1):
            exporter.upload(sheet_of(f"D{file}", waiting, "draw,0.01,"), "committed")
    with exporter.watching("revolving file"):
        revolve(exporter)
    pay_and_stop(exporter, bank, waiting)
    act_beside_waiting_rows(exporter, entries, waiting)

    drawn, start = exporter.count("drawn"), time.monotonic()
    cluster.rebuild_wallet(EXPORTER)
    report("rebuild", time.monotonic() - start, "", "", exporter.peak_mb())
    assert call(Client(cluster.login_file(EXPORTER)), "/v1/balances")["drawn"] == drawn


if __name__ == "__main__":
    sizes = [int(size) for size in sys.argv[1:]]
    with closing(LocalCluster(exporters=2, proving_ms=5)) as local:
        local.run("start")
        run(local, *sizes, *(1_000_000, 200_000)[len(sizes):])
