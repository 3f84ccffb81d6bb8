"""After a failed sync, ext4 may fail every read of the blocks for which it never found a place."""

import subprocess
import unittest
from contextlib import ExitStack, closing
from pathlib import Path

from described import Client
from failing_group import LOG, PARTY, STORE, FailingGroup, serve_failing
from local_cluster import LocalCluster, eventually, is_ready, validator_name

BLOCK = 4096
FILLED = b"\xee" * BLOCK  # The blocks that failing_reads.cpp looks for.


def add_failed_write(file: Path) -> None:
    """Leaves two runs of blocks, with one between them that reached the disk."""
    with file.open("ab") as opened:
        opened.write(bytes(-opened.tell() % BLOCK) + FILLED * 70 + b"\1" * BLOCK + FILLED)


def newest_log(folder: Path) -> Path:
    return max(folder.glob("log-*"))


class StrandedBlocksTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(1, validators=1)))
        self.cluster.run("start")
        self.admin = Client(self.cluster.login_file(PARTY))
        self.running = self.enterContext(ExitStack())

    def start(self, kind: str, folder: Path, failing: str) -> "subprocess.Popen[bytes]":
        process = self.running.enter_context(serve_failing(kind, folder, failing))
        self.running.callback(process.kill)
        return process

    def draw(self, ref: str) -> None:
        draw = {"operation": "draw", "ref": ref, "amount": "2"}
        self.assertEqual(self.admin("enterRequest", draw, wait=60)["status"], "committed")

    def stopped_validator(self) -> Path:
        self.draw("before")
        self.cluster.run("stop", "--only", validator_name(0))
        folder = self.cluster.folder / validator_name(0)
        add_failed_write(newest_log(folder / "data"))
        return folder

    def test_a_wallet_starts_with_all_that_it_had_confirmed(self) -> None:
        folder = self.cluster.login_file(PARTY).parent
        self.cluster.run("stop", "--only", f"wallets/{PARTY}")
        wallet = self.start("wallet", folder, "")
        eventually(lambda: is_ready(self.admin.address, folder), "the wallet")
        self.admin.hire("kept", "view")
        wallet.kill()
        wallet.wait()
        add_failed_write(folder / "data/wallet.db-wal")
        wallet = self.start("wallet", folder, f"stranded:{STORE}")
        eventually(lambda: wallet.poll() is not None or is_ready(self.admin.address, folder),
                   "the wallet's start")
        self.assertIsNone(wallet.poll(), (folder / "log").read_text())
        self.assertFalse(self.admin("showSession")["restored"])
        self.assertIn("kept", [clerk["name"] for clerk in self.admin("listClerks")["clerks"]])
        self.draw("after")

    def test_the_only_validator_goes_on(self) -> None:
        folder = self.stopped_validator()
        self.start("validator", folder, "stranded:/data/log-")
        self.draw("after")
        self.assertEqual(list(folder.glob("data/damaged-*")), [])

    def test_blocks_that_have_a_place_are_kept_although_they_cannot_be_read(self) -> None:
        folder = self.stopped_validator()
        before = newest_log(folder / "data").read_bytes()
        self.start("validator", folder, "bad:/data/log-")
        eventually(lambda: "cannot be read" in (folder / "log").read_text(), "the failed read")
        self.assertEqual(newest_log(folder / "data").read_bytes(), before)

    def test_blocks_that_can_be_read_are_kept_although_they_have_no_place(self) -> None:
        folder = self.stopped_validator()
        log = newest_log(folder / "data")
        size = log.stat().st_size
        self.start("validator", folder, "placeless:/data/log-")
        self.draw("after")
        self.assertEqual(log.read_bytes()[size - BLOCK:size], FILLED)


class StrandedGroupTest(FailingGroup):
    def test_a_group_whose_members_all_met_the_fault_goes_on(self) -> None:
        for folder in self.folders:
            add_failed_write(newest_log(folder / "data/group"))
            self.start(folder, f"stranded:{LOG}")
        self.await_whole()
        self.assertIn("kept", self.clerks())
        self.assertEqual([self.set_aside(folder) for folder in self.folders], [[], [], []])


if __name__ == "__main__":
    unittest.main()
