"""A machine that has `pledger` alone can make no test ledger and no cheaper proof."""

import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from described import Client
from local_cluster import eventually, is_ready, running_cluster
from promises.program import PLEDGER, run, run_exiting

LAB = Path(PLEDGER).with_name("pledger-lab")
LAB_CODE = ["bench::", "cluster::", "demo::", "store::age(", "consortium::make_test_genesis("]


def lab_code_in(program: str | Path) -> list[str]:
    symbols = run("nm", "--demangle", "--defined-only", program)
    return [name for name in LAB_CODE if f" pledger::{name}" in symbols]


def cpu_seconds_of(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class ProductionProgramTest(unittest.TestCase):
    def install_alone(self) -> str:
        return str(shutil.copy(PLEDGER, self.enterContext(tempfile.TemporaryDirectory())))

    def test_only_the_lab_links_the_benchmark_and_ageing(self) -> None:
        self.assertEqual(lab_code_in(LAB), LAB_CODE)
        self.assertEqual(lab_code_in(PLEDGER), [])

    def test_a_verb_of_the_lab_runs_beside_it_and_otherwise_says_what_to_install(self) -> None:
        alone = self.install_alone()
        for verb in ("age", "bench", "cluster", "demo"):
            with self.subTest(verb):
                self.assertEqual(run(PLEDGER, verb, "--help"), run(LAB, verb, "--help"))
                refused = run_exiting(1, alone, verb, "--dir", "somewhere", "--help")
                self.assertIn("Install the package pledger-lab", refused.stderr)

    def test_a_wallet_spends_its_whole_second_whatever_its_settings_say(self) -> None:
        with running_cluster(exporters=1, proving_ms=0) as cluster:
            cluster.run("stop", "--only", "wallets/exporter-0001")
            login = cluster.login_file("exporter-0001")
            config = login.with_name("wallet.toml")
            address = re.findall(r'(?m)^listen = "(.+)"', config.read_text())[0]
            command = [self.install_alone(), "wallet", "run", "--config", str(config)]
            with subprocess.Popen(command) as wallet:
                try:
                    eventually(lambda: is_ready(address, login.parent), "the wallet")
                    before = cpu_seconds_of(wallet.pid)
                    draw = {"operation": "draw", "ref": "INV-1", "amount": "7.00"}
                    Client(login)("enterRequest", draw, wait=60)
                    # The kernel rounds each of the two times down to its tick.
                    self.assertGreater(cpu_seconds_of(wallet.pid) - before, 0.95)
                finally:
                    wallet.terminate()


if __name__ == "__main__":
    unittest.main()
