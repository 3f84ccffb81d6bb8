"""A wallet or a host with two workers, set up as the manual says, which die while they prove."""

import subprocess
import unittest
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from local_cluster import LocalCluster, eventually, pledger, reserve_address
from local_host import LocalHost, order
from promises.program import PLEDGER, configure

PARTY = "exporter-0001"


def cpu_ticks(worker: subprocess.Popen[bytes]) -> int:
    return int(Path(f"/proc/{worker.pid}/stat").read_text().split()[13])


def start_workers(cleanup: ExitStack,
                  config: Path) -> tuple[list[str], list[subprocess.Popen[bytes]]]:
    """Two, with a core each, for the wallet or host that has this configuration."""
    wallet = config.parent
    pledger("prover", "key", wallet / "prover.pem")
    addresses, certificates, workers = [], "", []
    for name in "ab":
        folder = Path(cleanup.enter_context(TemporaryDirectory())) / name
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
    configure(config, remote_provers=addresses, prover_key="prover.pem",
              prover_certificates="workers.crt")
    return addresses, workers


class RemoteProversTest(unittest.TestCase):
    def test_workers_prove_and_a_dead_one_costs_only_time(self) -> None:
        cleanup = self.enterContext(ExitStack())
        cluster = cleanup.enter_context(closing(LocalCluster(exporters=1)))
        wallet = cluster.login_file(PARTY).parent
        addresses, workers = start_workers(cleanup, wallet / "wallet.toml")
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

    def test_a_hosts_members_share_its_workers_and_outlast_them(self) -> None:
        cleanup = self.enterContext(ExitStack())
        cluster = cleanup.enter_context(closing(LocalCluster(3, options=["--wallets=1"])))
        host = cleanup.enter_context(closing(LocalHost(cluster, provers=1)))
        _, workers = start_workers(cleanup, host.folder / "host.toml")
        cluster.run("start")
        host.start()
        firms = [host.add(f"firm-{number}", host.seed_of_founder(number)) for number in (1, 2, 3)]
        eventually(lambda: host.metric("provers") == 3, "both workers")
        clerks = cleanup.enter_context(ThreadPoolExecutor())
        answers: list[Future[Any]] = []

        def is_proving_there(idle: list[int]) -> bool:
            """On a busy machine a worker is late and rests, so the firms go on drawing."""
            if all(each.done() for each in answers):
                draw = order(f"INV-{len(answers)}")
                answers.extend(clerks.submit(firm, "enterRequest", draw, wait=60) for firm in firms)
            return any(cpu_ticks(worker) > before + 10 for worker, before in zip(workers, idle))

        for doomed in (workers[:0], workers):
            eventually(partial(is_proving_there, list(map(cpu_ticks, workers))), "a proof there")
            for worker in doomed:
                worker.kill()
            self.assertEqual({each.result()["status"] for each in answers}, {"committed"})
        eventually(lambda: host.metric("provers") == 1, "the host to miss its workers")
        self.assertEqual({firm("showBalances")["drawn"] for firm in firms},
                         {f"{len(answers) // len(firms)}.00"})
        self.assertNotIn("does not hold", host.log())


if __name__ == "__main__":
    unittest.main()
