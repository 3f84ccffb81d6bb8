"""A wallet whose store, log or backup folder has gone bad, and where its secrets may not go."""

import os
import re
import shutil
import signal
import unittest
from pathlib import Path

from described import Client
from local_cluster import eventually, pledger
from wallet_case import WalletCase

PAGE = 4096


def flip_bit(file: Path, place: int) -> None:
    with file.open("r+b") as opened:
        byte = os.pread(opened.fileno(), 1, place)[0]
        os.pwrite(opened.fileno(), bytes([byte ^ 1]), place)


def has_ended(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("Z")
    except OSError:
        return True


class StoreFaultsTest(WalletCase):
    exporters = 7

    def pid(self) -> int:
        return int((self.folder / "pid").read_text().split()[0])

    def end_with(self, number: int) -> None:
        pid = self.pid()
        os.kill(pid, number)
        eventually(lambda: has_ended(pid), "the wallet to end")
        self.stop()

    def schedule_backups(self) -> Path:
        place = self.folder / "elsewhere"
        place.mkdir()
        self.stop()
        others = re.sub(r"(?m)^backup.*\n", "", self.config.read_text())
        self.config.write_text('backup_folder = "elsewhere"\nbackup_interval_ms = 200\n'
                               f"backups_kept = 2\n{others}")
        self.start()
        eventually(lambda: self.admin("showBackups")["newest"], "a backup")
        return place

    def reset_admin(self) -> None:
        pledger("wallet", "reset-admin", "--config", self.config)
        self.admin = Client(self.login)

    def test_a_backup_in_place_of_the_store_is_not_mixed_with_the_old_log(self) -> None:
        backup = Path(self.admin("backUp")["folder"])
        draw = {"operation": "draw", "ref": "after-the-backup", "amount": "5"}
        self.admin("enterRequest", draw, wait=60)
        self.stop()
        self.start()
        self.admin.hire("in-the-old-log", "view")
        self.end_with(signal.SIGKILL)
        shutil.copy(backup / "wallet.db", self.data)
        self.reset_admin()
        self.start()
        self.assertTrue(self.admin("showSession")["restored"])
        self.assertEqual([clerk["name"] for clerk in self.admin("listClerks")["clerks"]], ["admin"])
        self.assertTrue(self.admin("enterRequest", draw, wait=60)["repeat"])

    def test_a_bad_bit_in_the_log_counts_as_a_restore(self) -> None:
        self.admin("setPolicy", {"approval_above": "1"})
        self.stop()
        self.start()
        self.admin("enterRequest", {"operation": "draw", "ref": "kept", "amount": "5"})
        place = (self.data / "wallet.db-wal").stat().st_size + PAGE
        for number in range(10):
            self.admin("enterRequest", {"operation": "draw", "ref": f"r{number}", "amount": "5"})
        self.end_with(signal.SIGKILL)
        flip_bit(self.data / "wallet.db-wal", place)
        self.reset_admin()
        self.start()
        self.assertTrue(self.admin("showSession")["restored"])

    def test_a_log_that_was_removed_counts_as_a_restore(self) -> None:
        self.admin("setPolicy", {"approval_above": "1"})
        self.admin("backUp")  # It moves all that came before from the log into the store's file.
        self.admin("enterRequest", {"operation": "draw", "ref": "only-in-the-log", "amount": "5"})
        self.end_with(signal.SIGKILL)
        (self.data / "wallet.db-wal").unlink()
        self.reset_admin()
        self.start()
        self.assertTrue(self.admin("showSession")["restored"])

    def test_a_lost_log_is_told_of_on_the_standard_error(self) -> None:
        self.admin.hire("only-in-the-log", "view")
        self.end_with(signal.SIGKILL)
        (self.data / "wallet.db-wal").unlink()
        log = self.folder / "log"
        log.write_text("")
        with self.cluster.wallet_run_by_hand(self.folder):
            eventually(lambda: "serving clerks" in log.read_text(), "the start")
        self.assertRegex(log.read_text(), "Z warning .*lacks the last writes")
        self.assertEqual(log.read_text().count("lacks the last writes"), 1)

    def test_copies_of_a_damaged_store_do_not_push_out_the_sound_backups(self) -> None:
        place = self.schedule_backups()
        # Page 5 is the root of a table that only searches and long histories use.
        flip_bit(self.data / "wallet.db", 4 * PAGE + 1000)
        eventually(lambda: self.admin("showBackups")["problem"], "the problem")
        self.assertIn("damaged", self.admin("showBackups")["problem"])
        self.assertEqual(self.admin.refusal("backUp")["code"], "storage")
        self.stop()
        shutil.rmtree(self.data)
        shutil.copytree(max(place.glob("[!.]*")), self.data)
        self.reset_admin()
        self.start()
        self.assertEqual(self.admin("showHistory", search="x")["entries"], [])

    def test_a_backup_folder_that_hangs_is_reported_and_the_wallet_still_ends(self) -> None:
        hung = self.schedule_backups() / "hung"
        hung.mkdir()
        os.mkfifo(hung / "seed.sealed")  # Opening it waits for ever, as on a stale mount.
        eventually(lambda: self.admin("showBackups")["problem"], "the problem")
        self.end_with(signal.SIGTERM)

    def test_a_crash_can_write_no_memory_to_a_core_file(self) -> None:
        process = Path(f"/proc/{self.pid()}")
        self.assertRegex((process / "limits").read_text(), r"Max core file size +[01] +[01] ")
        self.assertEqual(int((process / "coredump_filter").read_text(), 16), 0)

    def test_forming_a_group_copies_no_passphrase_that_is_kept_apart(self) -> None:
        keys, wallet, members = (self.folder / name for name in ["keys", "new", "members"])
        pledger("wallet", "init", wallet, "--passphrase-file", keys / "passphrase", "--charter",
                self.cluster.folder / "charter", "--validator", "127.0.0.1:1", "--listen",
                "127.0.0.1:2")
        pledger("wallet", "group", "form", "--config", keys / "../new/wallet.toml", "--members",
                "127.0.0.1:2,127.0.0.1:4,127.0.0.1:6", "--into", members)
        files = [file for file in members.rglob("*") if file.is_file()]
        self.assertIn("seed.sealed", [file.name for file in files])
        secret = (keys / "passphrase").read_bytes()
        self.assertEqual([file for file in files if secret in file.read_bytes()], [])


if __name__ == "__main__":
    unittest.main()
