"""`pledger bench` as outside scripts run it, on a small cluster of real processes."""

import json
import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

SCAN_ROW_BYTES = 240


def number(pattern: str, report: str) -> float:
    found = re.search(pattern, report, re.MULTILINE)
    assert found, report
    return float(found[1])


def bench(*arguments: object, most_files: int | None = None) -> str:
    limit = ["prlimit", f"--nofile={most_files}"] if most_files else []
    command = [*limit, os.environ["PLEDGER"], "bench", *map(str, arguments)]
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

    def test_wallets_are_divided_by_the_files_that_they_hold(self) -> None:
        """The limit leaves 600 for wallets, which is too few for one driver."""
        own_files = 100 + 4 * len(os.sched_getaffinity(0))
        with tempfile.TemporaryDirectory() as folder:
            workload = Path(folder, "workload")
            bench("generate", "--workload", workload, "--banks=2", "--exporters=98", "--rate=5",
                  "--seconds=1")
            report = bench("--workload", workload, "--results", Path(folder, "results"),
                           "--prover=delay", most_files=own_files + 602)
        self.assertIn("every answer is right", report)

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

    def test_every_answer_is_right_when_the_leader_of_the_host_is_killed(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            workload, kept = Path(folder, "workload"), Path(folder, "run")
            bench("generate", "--workload", workload, "--banks=1", "--exporters=6", "--rate=30",
                  "--seconds=2")
            report = bench("--workload", workload, "--results", Path(folder, "results"),
                           "--validators=1", "--relays=1", "--prover=delay", "--hosted=6",
                           "--kill-host-at=1", "--dir", kept)
            logs = [log.read_text() for log in kept.glob("hosts/*/log")]
        self.assertIn("every answer is right", report)
        self.assertGreaterEqual(sum("took over the host" in log for log in logs), 2)

    def test_each_wallet_reads_the_feed_and_outlives_its_relay_in_several_drivers(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            workload, kept = Path(folder, "workload"), Path(folder, "run")
            bench("generate", "--workload", workload, "--banks=2", "--exporters=98", "--rate=20",
                  "--seconds=2", "--payments=0.3")
            # One process cannot hold a hundred wallets in so few files.
            report = bench("--workload", workload, "--results", Path(folder, "results"),
                           "--validators=1", "--prover=delay", "--kill-relay-at=1",
                           "--history-notes=3000", "--owned-history", "--dir", kept,
                           most_files=700)
            self.assertTrue((kept / "driver-1.jsonl").exists())
            payments = workload.read_text().count('"op":"pay"')
        self.assertIn("every answer is right", report)
        self.assertIn(f"({payments}) of {payments} payments", report)
        transactions = number(r"^submission to commit .*\((\d+)\)", report)
        scan_bytes = (number(r"^feed +(\d+) bytes received by 100 wallets", report)
                      - number(r"(\d+) of them in detail files", report))
        # A transaction that commits while the drivers stop may have reached few wallets.
        self.assertGreater(scan_bytes, 100 * SCAN_ROW_BYTES * transactions / 2)
        self.assertGreater(number(r"^relays +([\d.]+) CPU seconds .* 2 processes", report), 0)

    def test_wallets_that_restart_or_restore_still_answer_each_request_once(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            workload = Path(folder, "workload")
            bench("generate", "--workload", workload, "--banks=1", "--exporters=5", "--rate=20",
                  "--seconds=4")
            report = bench("--workload", workload, "--results", Path(folder, "results"),
                           "--validators=1", "--prover=delay", "--restart-wallets=3",
                           "--restart-at=2")
        self.assertIn("every answer is right", report)
        self.assertGreater(number(r"^  restarted wallets .*\((\d+)\)", report), 0)

    def test_the_quietest_exporters_share_a_host_and_its_one_feed(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            workload = Path(folder, "workload")
            bench("generate", "--workload", workload, "--banks=2", "--exporters=20", "--rate=40",
                  "--seconds=2", "--payments=0.1", "--repeats=0.1", "--refusals=0.1")
            report = bench("--workload", workload, "--results", Path(folder, "results"),
                           "--validators=1", "--prover=delay", "--hosted=18", "--dormant=100",
                           "--history-notes=3000", "--owned-history", "--opening-notes=1",
                           "--relays=3", "--kill-relay-at=1", "--killed-relays=2")
        self.assertIn("every answer is right", report)
        self.assertIn("by 4 wallets and by 1 hosts of 18 more", report)
        self.assertGreater(number(r"^  hosted wallets .*\((\d+)\)", report), 0)
        self.assertGreater(number(r"^  to full exporters +p50 ([\d.]+)", report), 0)

    def test_a_light_wallet_that_slept_catches_up_at_the_pace_of_its_line(self) -> None:
        """It has missed 50,000 rows. Their hints take 1.6 s, and their scan rows would take 48."""
        with tempfile.TemporaryDirectory() as folder:
            workload = Path(folder, "workload")
            bench("generate", "--workload", workload, "--banks=2", "--exporters=5", "--rate=10",
                  "--seconds=3", "--fresh-draws=2")
            report = bench("--workload", workload, "--results", Path(folder, "results"),
                           "--validators=1", "--prover=delay", "--light=7", "--asleep=1",
                           "--history-notes=150000", "--wallet-mbit=2")
        self.assertIn("every answer is right", report)
        self.assertGreater(number(r"^asleep +p50 ([\d.]+) s .*\(1\)", report), 2.6)
        feed_bytes = number(r"^feed +(\d+) bytes", report)
        self.assertGreater(feed_bytes, 50_000 * 8)
        self.assertLess(feed_bytes, 50_000 * SCAN_ROW_BYTES / 4)

    def test_a_driver_refuses_a_ledger_that_was_aged_otherwise(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            workload, layout = Path(folder, "workload"), Path(folder, "layout")
            bench("generate", "--workload", workload, "--banks=1", "--exporters=1", "--seconds=1",
                  "--rate=1")
            bench("lay-out", "--workload", workload, "--dir", layout, "--validators=1",
                  "--relays=0")
            pledger = os.environ["PLEDGER"]
            subprocess.run([pledger, "age", layout / "validators/00/data", "--genesis",
                            layout / "genesis", "--history-notes=30"], check=True)
            with subprocess.Popen([pledger, "validator", "run", "--config",
                                   layout / "validators/00/validator.toml"]) as validator:
                try:
                    for notes in 60, 30_000:  # Other rows, and more seals than the ledger has.
                        played = subprocess.run(
                            [pledger, "bench", "play", "--workload", workload, "--dir", layout,
                             "--results", Path(folder, "results"), f"--history-notes={notes}"],
                            capture_output=True, text=True)
                        self.assertIn("aged with other options", played.stderr)
                        shutil.rmtree(layout / "wallets")
                finally:
                    validator.kill()


if __name__ == "__main__":
    unittest.main()
