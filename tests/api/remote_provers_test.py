"""A wallet with two workers, set up as the manual says, one of which dies while it proves."""

import subprocess
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

from local_cluster import LocalCluster, eventually, pledger, reserve_address
from promises.program import PLEDGER, configure

PARTY = "exporter-0001"


def cpu_ticks(worker: subprocess.Popen[bytes]) -> int:
    return int(Path(f"/proc/{worker.pid}/stat").read_text().split()[13])


class RemoteProversTest(unittest.TestCase):
    def test_workers_prove_and_a_dead_one_costs_only_time(self) -> None:
        cleanup = self.enterContext(ExitStack())
        cluster = cleanup.enter_context(closing(LocalCluster(exporters=1)))
        wallet = cluster.login_file(PARTY).parent
        pledger("prover", "key", wallet / "prover.pem")
        addresses, certificates, workers = [], "", []
        for name in "ab":
            folder = cluster.folder.parent / name
            folder.mkdir()
            pledger("prover", "key", folder / "prover.pem")
            certificates += (folder / "prover.crt").read_text()
            (folder / "wallets.crt").write_text((wallet / "prover.crt").read_text())
            addresses.append(reserve_address(cleanup))
            settings = folder / "prover.toml"
            settings.write_text(
                pledger("config", "prover", f"listen={addresses[-1]}", "cores=1").stdout)
            workers.append(cleanup.enter_context(
                subprocess.Popen([PLEDGER, "prover", "run", "--config", settings])))
            cleanup.callback(workers[-1].terminate)
        (wallet / "workers.crt").write_text(certificates)
        configure(wallet / "wallet.toml", remote_provers=addresses, prover_key="prover.pem",
                  prover_certificates="workers.crt")
        cluster.run("start")
        eventually(lambda: (wallet / "log").read_text().count("gives 1 cores") >= 2, "both workers")

        def draw(ref: str) -> str:
            return pledger("wallet", "draw", ref, "1", "--login", cluster.login_file(PARTY)).stdout

        idle = [cpu_ticks(worker) for worker in workers]
        with ThreadPoolExecutor() as clerk:
            answer = clerk.submit(draw, "A")
            eventually(lambda: cpu_ticks(workers[0]) > idle[0] + 10, "the first worker to prove")
            workers[0].kill()
            self.assertIn("committed", answer.result())
        self.assertIn("committed", draw("B"))
        self.assertGreater(cpu_ticks(workers[1]), idle[1] + 10)
        self.assertIn(f"without the prover at {addresses[0]}", (wallet / "log").read_text())
        self.assertNotIn("does not hold", (wallet / "log").read_text())


if __name__ == "__main__":
    unittest.main()
