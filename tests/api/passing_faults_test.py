"""A group and a validator whose disks fail reads, for a while or for good, and harm no byte."""

import os
import subprocess
import unittest
from contextlib import closing
from pathlib import Path

from described import Client, Refusal
from local_cluster import LocalCluster, eventually, group_status, validator_name
from promises.program import PLEDGER, serve

PARTY = "exporter-0001"
LOG = "/group/log-"
STORE = "/wallet.db"


def serve_failing(kind: str, folder: Path, failing: str) -> "subprocess.Popen[bytes]":
    (folder / "failing").write_text(failing)
    (folder / "log").write_text("")
    return serve(kind, folder / f"{kind}.toml", folder / "log", [
        "env", f"LD_PRELOAD={Path(PLEDGER).absolute().with_name('libfailing_reads.so')}",
        f"FAILING_READS={folder / 'failing'}",
        f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0"])


class UnreadableInodeTest(unittest.TestCase):
    def test_a_validator_names_the_runbooks_step_and_keeps_its_files(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(1, validators=1)))
        cluster.run("start")
        admin = Client(cluster.login_file(PARTY))
        draw = {"operation": "draw", "ref": "before", "amount": "2"}
        self.assertEqual(admin("enterRequest", draw, wait=60)["status"], "committed")
        cluster.run("stop", "--only", validator_name(0))
        folder = cluster.folder / validator_name(0)
        for name in ("identity", "log-000000000001"):
            before = (folder / "data" / name).read_bytes()
            with serve_failing("validator", folder, f"inode:{name}") as validator:
                try:
                    eventually(lambda: "runbook" in (folder / "log").read_text(), "the advice")
                finally:
                    validator.kill()
            self.assertRegex((folder / "log").read_text(),
                             f'{name}: Input/output error.*"A damaged file system"')
            self.assertEqual((folder / "data" / name).read_bytes(), before)
        cluster.run("start")
        self.assertEqual(admin("enterRequest", draw | {"ref": "after"}, wait=60)["status"],
                         "committed")


class PassingFaultsTest(unittest.TestCase):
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

    def kill_all(self) -> None:
        while self.running:
            with self.running.popitem()[1] as process:
                process.kill()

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

    def test_errors_that_a_majority_shares_lose_nothing(self) -> None:
        for folder, failing in zip(self.folders, (LOG, STORE, "")):
            self.start(folder, failing)
        for folder in self.folders[:2]:
            eventually(lambda: self.running[folder].poll() is not None or self.set_aside(folder),
                       "the member to stop waiting")
            self.assertEqual(self.set_aside(folder), [])
            self.assertIn("cannot be read", (folder / "log").read_text())
        for folder in self.folders:
            (folder / "failing").write_text("")
        self.await_whole()
        self.assertIn("kept", [clerk["name"] for clerk in self.admin("listClerks")["clerks"]])

    def test_a_group_at_work_goes_on_once_read_errors_have_passed(self) -> None:
        for folder in self.folders:
            self.start(folder)
        self.await_whole()
        entered: list[str] = []

        def enter() -> None:
            ref = f"INV-{len(entered)}"
            self.admin("enterRequest", {"operation": "draw", "ref": ref, "amount": "2"})
            entered.append(ref)
        for folder in self.folders:  # Its pages are in memory, so only a sync reads this file.
            (folder / "failing").write_text(f"{STORE}-wal")
        with self.assertRaises(Refusal):
            while len(entered) < 2000:  # A checkpoint comes long before.
                enter()
        for folder in self.folders:
            (folder / "failing").write_text("")
        processes = dict(self.running)
        self.await_whole()
        self.assertEqual(self.running, processes)
        enter()
        for ref in entered:
            self.assertEqual(self.admin("showRequest", operation="draw", ref=ref)["ref"], ref)

    def test_one_member_gives_up_what_stays_unreadable(self) -> None:
        for unlucky, unreadable in zip(self.folders, (LOG, STORE)):
            for folder in self.folders:
                self.start(folder, unreadable if folder == unlucky else "")
            eventually(lambda: self.set_aside(unlucky), "the member to give it up")
            (unlucky / "failing").write_text("")  # The fault would hit its new files too.
            self.await_whole()
            self.kill_all()


if __name__ == "__main__":
    unittest.main()
