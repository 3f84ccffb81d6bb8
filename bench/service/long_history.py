"""Times a real wallet's API while files give it a long history, and afterwards.

    PLEDGER=build/pledger PYTHONPATH=tests/api:tests \
        /usr/bin/python3 bench/service/long_history.py [ROWS]
"""

import json
import re
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from described import Client
from local_cluster import LocalCluster, running_cluster

FILE_ROWS = 100_000
PARTY = "exporter-0001"


def sheet(first: int) -> bytes:
    rows = (f'INV-{row * 6_180_339 % 10_000_000:07},draw,"$0.{row % 90 + 10} ",USD\r\n'
            for row in range(first, first + FILE_ROWS))
    return ("Reference,Operation,Amount,Currency\r\n" + "".join(rows)).encode()


def timed_ms(action: Callable[[], object]) -> float:
    start = time.perf_counter()
    action()
    return 1e3 * (time.perf_counter() - start)


def report(what: str, times_ms: list[float]) -> None:
    print(f"{what}: first {times_ms[0]:.1f} ms, median {statistics.median(times_ms):.1f}, "
          f"worst {max(times_ms):.1f}, of {len(times_ms)}", flush=True)


class Bench:
    def __init__(self, cluster: LocalCluster, party: str = PARTY) -> None:
        self.cluster = cluster
        self.party = party
        self.client = Client(cluster.login_file(party))

    def fetch(self, target: str, body: bytes | None = None) -> bytes:
        """On a new connection, so that the time includes the TLS handshake."""
        connection = self.client.connect()
        connection.request("GET" if body is None else "POST", target, body, self.client.headers)
        response = connection.getresponse()
        content: bytes = response.read()
        connection.close()
        assert response.status < 300, content
        return content

    def measure(self, target: str, repeats: int, body: bytes | None = None) -> None:
        report(target, [timed_ms(lambda: self.fetch(target, body)) for _ in range(repeats)])

    def draw(self) -> None:
        order = {"operation": "draw", "ref": str(time.time_ns()), "amount": "0.01"}
        answer = json.loads(self.fetch("/v1/requests?wait=60", json.dumps(order).encode()))
        assert answer["status"] == "committed", answer

    def import_file(self, first: int) -> None:
        start = time.monotonic()
        progress: Any = self.client("beginImport", sheet(first))
        draws, balances = [], []
        while progress["pending"]:
            draws.append(timed_ms(self.draw))
            balances.append(timed_ms(lambda: self.fetch("/v1/balances")))
            time.sleep(0.1)
            progress = self.client("showImport", id=progress["id"])
        assert progress["committed"] == FILE_ROWS, progress
        print(f"{FILE_ROWS} rows committed in {time.monotonic() - start:.1f} s")
        report("  a colleague's draw meanwhile", draws)
        report("  balances meanwhile", balances)

    def print_memory(self) -> None:
        pid = next(w["pid"] for w in self.cluster.status()["wallets"] if w["name"] == self.party)
        print(*re.findall(r"Vm(?:HWM|RSS).*", Path(f"/proc/{pid}/status").read_text()))

    def run(self, rows: int) -> None:
        self.measure("/v1/import-previews", 5, sheet(0))
        for first in range(0, rows, FILE_ROWS):
            self.import_file(first)
        self.print_memory()
        self.cluster.run("stop", f"--only=wallets/{PARTY}")
        report("starting again", [timed_ms(lambda: self.cluster.run("start"))])
        middle = self.client("showHistory")["entries"][0]["sequence"] // 2
        for target in ("balances", "history", f"history?before={middle}", "history?search=inv-",
                       "history?search=6180339", "history?search=xyz", "history?status=refused",
                       "balances/series"):
            self.measure(f"/v1/{target}", 50)
        for form in ("csv", "json"):
            self.measure(f"/v1/statement?format={form}", 1)
        self.print_memory()


if __name__ == "__main__":
    with running_cluster(exporters=1, proving_ms=0) as local:
        Bench(local).run(int(sys.argv[1]) if len(sys.argv) > 1 else 1_000_000)
