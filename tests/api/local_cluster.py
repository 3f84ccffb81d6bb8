"""A real cluster for tests, run by the `pledger` that the environment variable PLEDGER names."""

import json
import os
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

SOURCE = Path(__file__).parents[2]
PATIENCE_S = 120  # For sanitizers on a busy machine. A passing test never waits this long.


def eventually(holds: Callable[[], object], what: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > deadline:
            raise AssertionError(f"gave up waiting for {what}")
        time.sleep(0.05)


def pledger(*arguments: str | Path, exits: int = 0) -> subprocess.CompletedProcess[str]:
    done = subprocess.run([os.environ["PLEDGER"], *arguments], capture_output=True, text=True)
    if done.returncode != exits:
        raise AssertionError(f"{arguments} exited {done.returncode}:\n{done.stdout}{done.stderr}")
    return done


class LocalCluster:
    """Three validators, bank-01, and exporters that each have a limit of 1,000,000.00."""

    def __init__(self, exporters: int, proving_ms: int = 20) -> None:
        self.scratch = tempfile.TemporaryDirectory(prefix="pledger-")
        self.folder = Path(self.scratch.name) / "cluster"
        self.run("lay-out", "--validators=3", "--banks=1", f"--exporters={exporters}",
                 f"--proving-ms={proving_ms}")

    def run(self, verb: str, *options: str) -> str:
        return pledger("cluster", verb, self.folder, *options).stdout

    def status(self) -> Any:
        return json.loads(self.run("status", "--json"))

    def login_file(self, party: str) -> Path:
        return self.folder / "wallets" / party / "admin.toml"

    def login(self, party: str) -> dict[str, str]:
        return tomllib.loads(self.login_file(party).read_text())

    def logs(self) -> str:
        return "".join(log.read_text() for log in self.folder.glob("*/*/log"))

    def close(self) -> None:
        with self.scratch:
            self.run("stop")
            if "Sanitizer" in (logs := self.logs()) or "runtime error" in logs:
                raise AssertionError(logs)


@contextmanager
def running_cluster(exporters: int, proving_ms: int = 20) -> Iterator[LocalCluster]:
    with closing(LocalCluster(exporters, proving_ms)) as cluster:
        cluster.run("start")
        yield cluster
