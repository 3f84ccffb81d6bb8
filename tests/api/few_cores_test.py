"""A wallet that may use few of its host's cores, while another keeps the ledger sealing.

With --full it runs a file with the real prover on 1, 2 and 4 cores, by affinity and by a CPU
quota. The quota needs root, to make a cgroup. That takes a few minutes and a quiet machine."""

import os
import re
import subprocess
import sys
import threading
import time
import unittest
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager
from pathlib import Path

from described import Client
from local_cluster import LocalCluster, eventually, is_ready, pledger
from promises.program import PLEDGER, configure

ROWS = 500
PARTY = "exporter-0001"

# Gives the words that go before a command in order to confine it to so many cores.
Confinement = Callable[[int], AbstractContextManager[list[str]]]


@contextmanager
def by_affinity(cores: int) -> Iterator[list[str]]:
    yield ["taskset", "-c", ",".join(map(str, sorted(os.sched_getaffinity(0))[-cores:]))]


@contextmanager
def by_quota(cores: int) -> Iterator[list[str]]:
    """The quota is on the cgroup above the wallet's own, as it is on a pod."""
    is_version_1 = Path("/sys/fs/cgroup/cpu").is_dir()
    outer = Path("/sys/fs/cgroup", "cpu" if is_version_1 else "", f"pledger-test-{os.getpid()}")
    inner = outer / "wallet"
    inner.mkdir(parents=True)
    try:
        (outer / ("cpu.cfs_quota_us" if is_version_1 else "cpu.max")).write_text(f"{cores}00000")
        yield ["sh", "-c", f'echo $$ > {inner}/cgroup.procs && exec "$@"', "sh"]
    finally:
        inner.rmdir()
        outer.rmdir()


@contextmanager
def busy_ledger(other: Client) -> Iterator[None]:
    is_over = threading.Event()

    def keep_drawing() -> None:
        while not is_over.wait(0.1):
            other("enterRequest", {"operation": "draw", "ref": str(time.time()), "amount": "1"})

    thread = threading.Thread(target=keep_drawing)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


def run_file(confine: Confinement, cores: int, proving_ms: int) -> dict[str, float]:
    """The wallet's metrics once the file has committed, and the seconds that it took."""
    with closing(LocalCluster(exporters=2)) as cluster:
        cluster.run("start")
        cluster.run("stop", f"--only=wallets/{PARTY}")
        login = cluster.login_file(PARTY)
        config = login.parent / "wallet.toml"
        configure(config, provers=0, proving_ms=proving_ms)
        file = cluster.folder / "rows.csv"
        file.write_text("reference,operation,amount\n" +
                        "".join(f"INV-{row},draw,10\n" for row in range(ROWS)))
        with confine(cores) as prefix, (login.parent / "log").open("a") as log, subprocess.Popen(
                [*prefix, PLEDGER, "wallet", "run", "--config", config], stderr=log) as wallet:
            try:
                eventually(lambda: is_ready(cluster.login(PARTY)["wallet"], login.parent), "ready")
                with busy_ledger(Client(cluster.login_file("exporter-0002"))):
                    began = time.monotonic()
                    said = pledger("import", file, "--login", login).stdout
                    seconds = time.monotonic() - began
                assert f"{ROWS} of {ROWS} committed" in said, said
                text = Client(login)("showMetrics")
                metrics = re.findall(r"(?m)^pledger_wallet_(\w+) (\S+)", text)
                return {"seconds": seconds, **{name: float(value) for name, value in metrics}}
            finally:
                wallet.terminate()


class FewCoresTest(unittest.TestCase):
    def test_a_wallet_on_one_core_makes_one_proof_at_a_time_and_none_goes_stale(self) -> None:
        seen = run_file(by_affinity, cores=1, proving_ms=20)
        self.assertEqual((seen["proof_slots"], seen["proofs_again_total"]), (1, 0))


def run_all() -> None:
    for confine in (by_affinity, by_quota):
        for cores in (1, 2, 4):
            seen = run_file(confine, cores, proving_ms=1000)
            print(f"{confine.__name__} on {cores}: {seen['seconds']:.1f} s, "
                  f"{seen['proofs_total']:.0f} proofs, {seen['proofs_again_total']:.0f} stale, "
                  f"{seen['proof_slots']:.0f} at once", flush=True)
            assert seen["proofs_again_total"] == 0 and seen["proof_slots"] <= cores


if __name__ == "__main__":
    if "--full" in sys.argv:
        run_all()
    else:
        unittest.main()
