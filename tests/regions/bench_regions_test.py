"""`pledger bench --regions`. Only least waits are checked, since a busy machine adds to any."""

import csv
import json
import os
import subprocess
import tempfile
import unittest
from collections import Counter
from pathlib import Path
from typing import Any

from bench_command_test import bench, number

FIVE = Path(__file__).parents[2] / "bench/regions.json"
# Each has one of three validators. Far's members need 200 ms for a majority, and the others' 20.
THREE = {"regions": [{"name": name, "validators": 1, "members": 1}
                     for name in ("near", "middle", "far")],
         "round_trip_ms": [[0, 20, 200], [20, 0, 200], [200, 200, 0]]}


class BenchAcrossRegionsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.regions, self.workload = self.folder / "regions.json", self.folder / "workload"
        self.regions.write_text(json.dumps(THREE))
        self.options = ["--workload", self.workload, "--results", self.folder / "results",
                        "--regions", self.regions, "--validators=3", "--prover=delay"]

    def generate(self, *options: object) -> list[dict[str, Any]]:
        bench("generate", "--workload", self.workload, "--banks=3", *options)
        return [json.loads(line) for line in self.workload.read_text().splitlines()]

    def play(self, *options: str) -> tuple[str, list[dict[str, str]]]:
        report = bench(*self.options, "--phases", self.folder / "phases", *options)
        self.assertIn("every answer is right", report)
        return report, list(csv.DictReader((self.folder / "phases").read_text().splitlines()))

    def test_no_wait_is_under_its_floor(self) -> None:
        lines = self.generate("--exporters=12", "--zipf=0", "--rate=20", "--seconds=3",
                              "--payments=0.2")
        for bank in lines[:3]:
            bank["region"] = "far"
        self.workload.write_text("".join(json.dumps(line) + "\n" for line in lines))

        report, traces = self.play("--first-leader=middle", "--hosted=3", "--light=3")

        self.assertIn("region far            floor 1.200 s; 1 validators, 7 members", report)
        self.assertIn("region near           floor 1.020 s; 1 validators, 4 members", report)
        self.assertRegex(report, r"\nleaders +\d+ elections; \d in ")
        self.assertEqual(len(traces), sum("at" in line for line in lines))
        self.assertEqual({trace["region"] for trace in traces}, {"near", "middle", "far"})
        for trace in traces:
            self.assertGreater(float(trace["wait"]), 1.2 if trace["region"] == "far" else 1.02)
            phases = [float(trace[name]) for name in
                      ("entry", "core", "proof", "turn", "way", "origin", "answer")]
            self.assertAlmostEqual(sum(phases), float(trace["wait"]), delta=0.001)
        self.assertGreater(number(r"^  among validators .* ([\d.]+) Mbit", report), 0)
        self.assertGreater(number(r"^late packets +of (\d+)", report), 100)

    def test_a_lost_region_gets_its_answers_once_it_returns(self) -> None:
        self.generate("--exporters=6", "--zipf=0", "--rate=12", "--seconds=4")

        report, traces = self.play("--first-leader=far", "--lose-region=far", "--lose-at=0",
                                   "--return-at=7")

        answered = [float(trace["at"]) + float(trace["wait"])
                    for trace in traces if trace["region"] == "far"]
        self.assertGreater(min(answered), 7)
        self.assertRegex(report, r"\nleaders .* in (near|middle) from")

    def test_degraded_links_are_slow_and_lose_packets(self) -> None:
        self.generate("--exporters=6", "--zipf=0", "--rate=12", "--seconds=3")

        report, traces = self.play("--degrade-region=far", "--degrade-at=0", "--mend-at=600",
                                   "--loss-percent=5", "--real-wallet")

        waits = [float(trace["wait"]) for trace in traces if trace["region"] == "far"]
        self.assertGreater(min(waits), 1.4)
        self.assertGreater(number(r"^late packets .* (\d+) more were dropped", report), 0)

    def test_the_peak_moves_and_each_region_has_busy_programs(self) -> None:
        lines = self.generate("--regions", FIVE, "--exporters=100", "--rate=500", "--seconds=10",
                              "--peak=2", "--programs=5", "--grants=0")
        homes = {line["party"]: line["region"] for line in lines if line["op"] == "member"}
        requests = [line for line in lines if "at" in line]

        for span, region in enumerate(json.loads(FIVE.read_text())["regions"]):
            senders = Counter(homes[line["party"]] for line in requests
                              if line["at"] // 2 == span and line["ref"].startswith("INV"))
            self.assertAlmostEqual(senders[region["name"]] / senders.total(), 0.9, delta=0.04)
        programs = {(homes[line["party"]], line["clerk"]) for line in requests
                    if line["ref"].startswith("PROGRAM")}
        self.assertEqual(len(programs), 5 * 4)

    def test_mistakes_are_refused_with_their_causes(self) -> None:
        def refusal(*options: str) -> str:
            done = subprocess.run([os.environ["PLEDGER"], "bench", *map(str, self.options),
                                   *options], capture_output=True, text=True)
            self.assertNotEqual(done.returncode, 0)
            return done.stderr

        self.generate("--exporters=3", "--rate=10", "--seconds=5")
        self.assertIn('no region "mars"; the regions are near, middle, far',
                      refusal("--first-leader=mars"))
        self.assertIn("requires --lose-at", refusal("--lose-region=far"))
        self.assertIn("requires --lose-region", refusal("--return-at=3"))
        self.assertIn("must end later",
                      refusal("--lose-region=far", "--lose-at=2", "--return-at=1"))
        self.assertIn("after the last request", refusal("--lose-region=far", "--lose-at=60"))
        self.assertIn("no region on the other side",
                      refusal("--lose-region=near,middle,far", "--lose-at=1"))
        self.generate("--exporters=3", "--regions", FIVE, "--rate=10", "--seconds=5")
        self.assertIn('member bank-01: there is no region "frankfurt"', refusal())
        self.regions.write_text(json.dumps({**THREE, "round_trip_ms": [[0]]}))
        self.assertIn('regions.json: "round_trip_ms" must be 3 lists', refusal())


if __name__ == "__main__":
    unittest.main()
