"""Times clerks' waits at one real wallet over HTTPS, while the benchmark keeps the ledger at peak.

    PLEDGER=build/pledger PYTHONPATH=tests/api:tests /usr/bin/python3 bench/service/https_wait.py \
        [SECONDS [RATE [OTHERS_RATE]]]

The wallet has the real prover and 8 cores to itself, so this needs a machine with 16 or more.
"""

import asyncio
import json
import os
import random
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from described import Client
from local_cluster import eventually, is_ready, pledger, reserve_address
from promises.program import PLEDGER

PARTY = "exporter-https"
LIMIT = DRAWN = 500_000_000
WALLET_CORES = 8
FLOOD = 600
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Clerk:
    """Keeps its connections open, and opens another whenever all are waiting."""

    def __init__(self, client: Client) -> None:
        self.client = client
        self.idle: list[Connection] = []
        self.drawn = 0

    async def enter(self, operation: str, ref: str, amount: int, due: float) -> float:
        """Gives the wait from `due`, so that a client that falls behind hides nothing."""
        await asyncio.sleep(due - time.monotonic())
        host, port = self.client.address.split(":")
        reader, writer = self.idle.pop() if self.idle else await asyncio.open_connection(
            host, int(port), ssl=self.client.tls)
        body = json.dumps({"operation": operation, "ref": ref, "amount": str(amount)})
        writer.write(f"POST /v1/requests?wait=60 HTTP/1.1\r\nHost: {host}\r\n"
                     f"Authorization: {self.client.headers['Authorization']}\r\n"
                     f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
        await reader.readuntil(b"\r\n\r\n")
        answer = json.loads(await reader.readline())
        assert answer.get("status") == "committed", answer
        self.idle.append((reader, writer))
        self.drawn += amount if operation == "draw" else -amount
        return time.monotonic() - due


def report(what: str, waits: list[float]) -> None:
    waits = sorted(waits)
    print(f"{what}: {len(waits)} requests, p50 {waits[len(waits) // 2]:.3f} s, "
          f"p99 {waits[len(waits) * 99 // 100]:.3f} s, max {waits[-1]:.3f} s", flush=True)


async def measure(clerks: list[Clerk], seconds: float, rate: float) -> None:
    dice = random.Random(1)

    def order(clerk: Clerk, due: float) -> Any:
        return clerk.enter(dice.choice(["draw", "repay"]), f"INV-{dice.randrange(16 ** 8):08X}",
                           1 + int(dice.lognormvariate(7, 1.5)), due)

    async def colleague(start: float) -> list[float]:
        waits: list[float] = await asyncio.gather(
            *(order(clerks[1], start + 0.2 * turn) for turn in range(1, 11)))
        clerks[1].idle.clear()
        return waits

    # The colleague has a thread of its own, or it would wait for this one's 600 handshakes.
    start = time.monotonic()
    beside = asyncio.get_running_loop().run_in_executor(None, lambda: asyncio.run(colleague(start)))
    flood = asyncio.gather(*(order(clerks[0], start) for _ in range(FLOOD)))
    report("a colleague beside the flood", await beside)
    report("the flood", await flood)

    start = time.monotonic() + 1
    times = [start + dice.uniform(0, seconds) for _ in range(int(seconds * rate))]
    report("steady", await asyncio.gather(*(order(dice.choice(clerks), due) for due in times)))


def write_workload(file: Path, seconds: float, rate: float) -> None:
    """The generator's traffic, and one more exporter that has none."""
    pledger("bench", "generate", "--workload", file, f"--rate={rate}", f"--seconds={seconds}",
            f"--exporters={int(rate * 1.5)}")
    lines = [json.loads(line) for line in file.read_text().splitlines()]
    bank = lines[0]
    bank["share"] = f"{int(float(bank['share'])) + 1 + LIMIT + DRAWN}.00"
    members = sum(line["op"] == "member" for line in lines)
    lines[members:members] = [
        {"op": "member", "party": PARTY, "role": "exporter"},
        {"op": "open", "party": PARTY, "bank": bank["party"], "limit": f"{LIMIT + DRAWN}.00",
         "drawn": f"{DRAWN}.00"}]
    file.write_text("".join(json.dumps(line) + "\n" for line in lines))


def make_wallet(layout: Path, folder: Path, address: str) -> None:
    seed, member = layout / "https-seed", layout / "https.pem"
    seed.write_text((layout / "seeds").read_text().split()[-1])
    pledger("certificate", "issue", member, "--authority", layout / "office.pem", "--name", PARTY)
    pledger("wallet", "init", folder, "--seed-file", seed, "--listen", address,
            "--passphrase-file", layout / "passphrase", "--charter", layout / "charter",
            "--relay", *tomllib.loads((layout / "cluster.toml").read_text())["relays"],
            "--relay-authority", layout / "office.pem", "--relay-certificate", member)


def cpu_s(pid: int, thread_name: str) -> float:
    stats = [file.read_text().split() for file in Path(f"/proc/{pid}/task").glob("*/stat")]
    ticks = sum(int(stat[13]) + int(stat[14]) for stat in stats if thread_name in stat[1])
    return ticks / os.sysconf("SC_CLK_TCK")


def main(seconds: float = 30, rate: float = 200, others_rate: float = 1800) -> None:
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[WALLET_CORES:])
    with ExitStack() as cleanup:
        scratch = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="pledger-")))
        workload, layout, folder = scratch / "workload", scratch / "cluster", scratch / "wallet"
        write_workload(workload, seconds + 20, others_rate)
        pledger("bench", "lay-out", "--workload", workload, "--dir", layout)
        cleanup.callback(pledger, "cluster", "stop", layout)
        pledger("cluster", "start", layout)
        address = reserve_address(cleanup)
        make_wallet(layout, folder, address)

        def spawn(*command: str | Path) -> subprocess.Popen[bytes]:
            process = cleanup.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            cleanup.callback(process.kill)
            return process

        wallet = spawn("taskset", "-c", ",".join(map(str, cores[:WALLET_CORES])), PLEDGER, "wallet",
                       "run", "--config", folder / "wallet.toml")
        eventually(lambda: is_ready(address, folder), "the wallet")
        admin = Client(folder / "admin.toml")
        clerks = [Clerk(admin.hire(f"clerk-{number}", "enter")) for number in range(20)]

        def position() -> float:
            metrics = admin("showMetrics")
            return float(metrics.split("\npledger_wallet_position ")[1].split()[0])

        idle_position = position()
        spawn(PLEDGER, "bench", "play", "--workload", workload, "--dir", layout, "--prover=delay",
              "--results", scratch / "results")
        eventually(lambda: position() > idle_position + others_rate, "the others to begin")
        began, first_position = time.monotonic(), position()
        asyncio.run(measure(clerks, seconds, rate))
        print(f"the ledger: {(position() - first_position) / (time.monotonic() - began):.0f} tx/s")
        print("the wallet's CPU seconds:", {name: cpu_s(wallet.pid, name) for name in (
            "prover", "wallet", "http", "disk", "scan")})
        assert admin("showBalances")["drawn"] == f"{DRAWN + sum(c.drawn for c in clerks)}.00"


if __name__ == "__main__":
    main(*map(float, sys.argv[1:]))
