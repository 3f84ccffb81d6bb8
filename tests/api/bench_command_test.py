"""`pledger bench` as outside scripts run it, on a small cluster of real processes."""

import json
import os
import re
import subprocess
import tempfile
import unittest
from pathlib import Path


def bench(*arguments: object) -> str:
    command = [os.environ["PLEDGER"], "bench", *map(str, arguments)]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


class BenchTest(unittest.TestCase):
    def test_parties_keep_to_their_cores_and_one_is_called_over_https(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            workload, results = Path(folder, "workload"), Path(folder, "results")
            bench("generate", "--workload", workload, "--banks=1", "--exporters=3", "--rate=30",
                  "--seconds=0.3", "--zipf=0", "--repeats=0.2", "--refusals=0.2")
            report = bench("--workload", workload, "--results", results, "--validators=1",
                           "--relays=0", "--prover=delay", "--wallet-cores=1", "--bank-cores=1",
                           "--real-wallet")
            lines = [json.loads(line) for line in results.read_text().splitlines()]
            self.assertEqual(sum("outcome" in line for line in lines),
                             len(re.findall(r'"at":', workload.read_text())))
        self.assertIn("every answer is right", report)
        self.assertIn("at most 1 at once", report)
        self.assertIn("cpu in 1 wallets, delay in 3", report)

    def test_every_answer_is_right_when_the_leader_of_the_busiest_wallet_is_killed(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            workload, kept = Path(folder, "workload"), Path(folder, "run")
            bench("generate", "--workload", workload, "--banks=1", "--exporters=3", "--rate=30",
                  "--seconds=2")
            report = bench("--workload", workload, "--results", Path(folder, "results"),
                           "--validators=1", "--relays=0", "--prover=delay", "--wallet-cores=2",
                           "--kill-wallet-at=1", "--dir", kept)
            logs = [log.read_text() for log in kept.glob("wallets/*/log")]
        self.assertIn("every answer is right", report)
        self.assertGreaterEqual(sum("took over the wallet" in log for log in logs), 2)


if __name__ == "__main__":
    unittest.main()
