"""More load than clerks can make: `pledger bench` plays other members, and checks their answers."""

import subprocess
from pathlib import Path

from promises.program import PLEDGER, run
from promises.record import Mishap, Tape


class Crowd:
    def __init__(self, folder: Path, rate: int, seconds: float, seed: int) -> None:
        """It has one bank, so that the check's own are a majority."""
        self.workload, self.results = folder / "crowd.jsonl", folder / "crowd-results.jsonl"
        run(PLEDGER, "bench", "generate", f"--workload={self.workload}", f"--rate={rate}",
            f"--seconds={seconds}", f"--seed={seed}", "--banks=1", "--exporters=100",
            "--clerks=400", "--refusals=0.02", "--repeats=0.02")

    def members(self) -> str:
        with self.workload.open() as lines:
            return "".join(line for line in lines if not line.startswith('{"at"'))

    def play(self, layout: Path, tape: Tape, history: str) -> None:
        files = [f"--workload={self.workload}", f"--results={self.results}"]
        play = ["play", f"--dir={layout}", "--prover=delay", "--no-sharing", history,
                "--wallet-cores=1024", "--bank-cores=1024"]
        for step in [play, ["check"]]:
            done = subprocess.run([PLEDGER, "bench", *step, *files], capture_output=True, text=True)
            if done.returncode != 0:
                tape.add(Mishap(f"pledger bench {step[0]} failed: {done.stdout}{done.stderr}"))
                return
        print(done.stdout, flush=True)
