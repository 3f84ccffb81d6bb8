"""Runs a group's members, or a validator, on a disk whose reads can be made to fail."""

import os
import subprocess
import unittest
from contextlib import closing
from pathlib import Path

from described import Client
from local_cluster import LocalCluster, eventually, group_status
from promises.program import PLEDGER, serve

PARTY = "exporter-0001"
LOG = "/group/log-"
STORE = "/wallet.db"


def failing_disk(rule: Path) -> list[str]:
    """Put this before a command. failing_reads.cpp says what `rule` may hold."""
    return ["env", f"LD_PRELOAD={Path(PLEDGER).absolute().with_name('libfailing_reads.so')}",
            f"FAILING_READS={rule}",
            f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0"]


def serve_failing(kind: str, folder: Path, failing: str) -> "subprocess.Popen[bytes]":
    (folder / "failing").write_text(failing)
    (folder / "log").write_text("")
    return serve(kind, folder / f"{kind}.toml", folder / "log", failing_disk(folder / "failing"))


class FailingGroup(unittest.TestCase):
    def setUp(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(1, validators=1,
                                                         options=[f"--group={PARTY}"])))
        cluster.run("start")
        self.admin = Client(cluster.login_file(PARTY))
        self.admin.hire("kept", "view")
        self.folders = sorted(cluster.folder.glob(f"wallets/{PARTY}*"))
        cluster.run("stop", "--only", *(f"wallets/{one.name}" for one in self.folders))
        self.running: dict[Path, subprocess.Popen[bytes]] = {}
        self.addCleanup(self.kill_all)

    def start(self, folder: Path, failing: str = "") -> None:
        self.running[folder] = serve_failing("wallet", folder, failing)

    def kill(self, folder: Path) -> None:
        with self.running.pop(folder) as process:
            process.kill()

    def kill_all(self) -> None:
        for folder in list(self.running):
            self.kill(folder)

    def clerks(self) -> set[str]:
        return {clerk["name"] for clerk in self.admin("listClerks")["clerks"]}

    def set_aside(self, folder: Path) -> list[str]:
        return [one.name for one in (folder / "data").rglob("*damaged*")]

    def await_whole(self) -> None:
        def is_whole() -> bool:
            for folder, process in list(self.running.items()):
                if process.poll() is not None:  # As its service manager would.
                    self.start(folder, (folder / "failing").read_text())
            status = group_status(self.admin.address, self.folders[0] / "authority.pem")
            return bool(status.get("may_fail") == 1)
        eventually(is_whole, "all three members to be trusted")
