"""Scheduled backups to a second place, as an operator and an administrator meet them."""

import re
import shutil
import unittest
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from described import Client
from failing_group import failing_disk, serve_failing
from local_cluster import SOURCE, eventually, pledger
from promises.program import PLEDGER, run_exiting
from wallet_case import WalletCase


class BackupsCase(WalletCase):
    def setUp(self) -> None:
        super().setUp()
        self.place = self.folder / "elsewhere"

    def schedule(self, interval_ms: int) -> None:
        self.stop()
        others = re.sub(r"(?m)^backup.*\n", "", self.config.read_text())
        self.config.write_text(f'backup_folder = "elsewhere"\nbackup_interval_ms = {interval_ms}\n'
                               f"backups_kept = 2\n{others}")
        self.start()

    def status(self) -> Any:
        return self.admin("showBackups")

    def metric(self, name: str) -> float:
        [value] = re.findall(rf"(?m)^pledger_wallet_{name} (\S+)", self.admin("showMetrics"))
        return float(value)

    def backups(self) -> list[Path]:
        return sorted(self.place.glob("[!.]*"))

    def await_backups(self, count: int) -> None:
        for _ in range(count):
            last = self.status()["newest"]
            eventually(lambda: self.status()["newest"] != last, "another backup")

    @contextmanager
    def on_a_disk_that_drops_writes(self) -> Iterator[Path]:
        """Gives the file that says which writes, as failing_reads.cpp describes."""
        self.stop()
        with serve_failing("wallet", self.folder, "") as wallet:
            try:
                eventually(lambda: "serving clerks" in (self.folder / "log").read_text(), "a start")
                yield self.folder / "failing"
            finally:
                wallet.terminate()


class OutageTest(BackupsCase):
    exporters = 2

    def test_a_restart_in_an_outage_stops_no_backups_and_removes_no_earlier_one(self) -> None:
        self.place.mkdir()
        self.schedule(200)
        self.admin("enterRequest", {"operation": "draw", "ref": "before", "amount": "5"}, wait=60)
        self.await_backups(2)
        relays = ("--only", "relays/00", "relays/01")
        self.cluster.run("stop", *relays)
        self.addCleanup(self.cluster.run, "start", *relays)
        self.admin("enterRequest", {"operation": "draw", "ref": "during", "amount": "5"})
        self.stop()
        earlier = self.backups()
        with self.on_a_disk_that_drops_writes():  # It drops none, and awaits no ledger.
            self.await_backups(5)
        self.assertEqual(self.backups()[:len(earlier)], earlier)
        self.assertIn(len(self.backups()) - len(earlier), (2, 3))

    def test_an_old_image_that_starts_in_an_outage_never_makes_the_newest(self) -> None:
        self.place.mkdir()
        self.schedule(200)
        self.admin("enterRequest", {"operation": "draw", "ref": "before", "amount": "5"}, wait=60)
        self.await_backups(2)
        self.stop()
        image = shutil.copytree(self.data, self.folder / "image")
        generation = (self.folder / "data.generation").read_bytes()
        self.start()
        self.admin.hire("after-the-image", "enter")
        self.await_backups(2)
        self.stop()
        good = self.backups()
        relays = ("--only", "relays/00", "relays/01")
        self.cluster.run("stop", *relays)
        self.addCleanup(self.cluster.run, "start", *relays)
        shutil.rmtree(self.data)
        image.rename(self.data)
        (self.folder / "data.generation").write_bytes(generation)
        for _ in range(2):  # A restart must not make it forget its doubt.
            with self.on_a_disk_that_drops_writes():  # It drops none, and awaits no ledger.
                eventually(lambda: self.status()["problem"] or self.backups() != good, "a try")
                self.assertEqual(self.backups(), good)
                self.assertIn(f"does not know the backup {good[-1].name}", self.status()["problem"])


class BackupsTest(BackupsCase):
    exporters = 8

    def test_a_missing_place_is_reported_and_only_the_wallets_own_old_backups_go(self) -> None:
        self.assertIsNone(self.status()["folder"])
        self.schedule(200)
        eventually(lambda: self.status()["problem"], "the problem")
        self.assertIn("elsewhere", self.status()["problem"])
        self.assertEqual((self.metric("backup_age_seconds"), self.metric("backup_failing")),
                         (float("inf"), 1))
        self.assertFalse(self.place.exists())

        strangers = self.place / "20200101T000000.000Z"
        strangers.mkdir(parents=True)
        (strangers / "seed.sealed").write_text("another wallet's")
        cut_short = self.place / ".partial-20200101T000001.000Z"
        cut_short.mkdir()
        shutil.copy(self.folder / "data/seed.sealed", cut_short)
        runbook = (SOURCE / "docs/operators/runbook.md").read_text()
        (prefix,) = re.findall(r"partial=\$BACKUPS/([^$]+)", runbook)
        being_copied = self.place / f"{prefix}20200101T000002.000Z"
        being_copied.mkdir()
        shutil.copy(self.folder / "data/seed.sealed", being_copied)
        self.await_backups(4)
        self.assertEqual(self.metric("backup_failing"), 0)
        self.assertLess(self.metric("backup_age_seconds"), 600)
        self.assertTrue(self.status()["shares_disk"])
        self.assertFalse(cut_short.exists())
        self.assertTrue(strangers.exists())
        self.assertTrue(being_copied.exists())
        self.assertLessEqual(len(self.backups()), 4)  # One more exists just before one is removed.

    def test_the_newest_restores_the_wallet_and_is_not_pushed_out_meanwhile(self) -> None:
        self.place.mkdir()
        self.schedule(200)
        self.admin.hire("kept-in-the-backup", "enter")
        self.await_backups(2)  # The first may have begun before the clerk was added.
        self.schedule(3_600_000)
        eventually(lambda: self.status()["newest"], "the age after a restart")
        saved = self.backups()
        draw = {"operation": "draw", "ref": "after-the-backup", "amount": "5"}
        self.admin("enterRequest", draw, wait=60)
        self.assertNotIn(b"kept-in-the-backup", (saved[-1] / "wallet.db").read_bytes())

        self.stop()
        shutil.rmtree(self.folder / "data")
        (self.folder / "data.generation").unlink()
        shutil.copytree(saved[-1], self.folder / "data")
        pledger("wallet", "reset-admin", "--config", self.config)
        self.admin = Client(self.login)
        self.schedule(200)
        self.assertTrue(self.admin("showSession")["restored"])
        self.assertIn("kept-in-the-backup",
                      [clerk["name"] for clerk in self.admin("listClerks")["clerks"]])
        self.assertTrue(self.admin("enterRequest", draw, wait=60)["repeat"])
        eventually(lambda: self.metric("backup_age_seconds") > 5, "some time")
        self.assertEqual(self.backups(), saved)
        pledger("wallet", "confirm-restore", "--yes", "--login", self.login)
        eventually(lambda: self.backups()[-1] > saved[-1], "a new backup")

    def test_a_seed_that_goes_bad_on_the_wallets_disk_spoils_no_backup(self) -> None:
        self.place.mkdir()
        self.schedule(200)
        sound = (self.data / "seed.sealed").read_bytes()
        (self.data / "seed.sealed").write_bytes(sound[:-1])
        self.await_backups(4)
        by_hand = Path(self.admin("backUp")["folder"])
        self.stop()
        self.assertEqual({(backup / "seed.sealed").read_bytes()
                          for backup in (by_hand, *self.backups())}, {sound})

    def test_a_second_copy_from_a_backup_removes_none_of_the_first_copys(self) -> None:
        self.place.mkdir()
        self.schedule(200)
        self.await_backups(2)
        self.stop()
        firsts = self.backups()
        shutil.rmtree(self.data)
        shutil.copytree(firsts[-1], self.data)
        pledger("wallet", "reset-admin", "--beside", "--config", self.config)
        self.admin = Client(self.login)
        self.start()
        pledger("wallet", "confirm-restore", "--yes", "--login", self.login)
        self.await_backups(3)
        self.assertEqual(self.backups()[:len(firsts)], firsts)

    def test_a_backup_on_a_read_only_mount_passes_its_check(self) -> None:
        backup = pledger("wallet", "backup", "--login", self.login).stdout.strip()
        mount = self.folder / "mount"
        mount.mkdir()
        script = ('mount -t tmpfs tmpfs "$1" && cp "$0"/* "$1" && "${@:2}" && '
                  'mount --options-mode=ignore -o remount,ro "$1" && "${@:2}"')
        done = run_exiting(0, "unshare", "--map-root-user", "--mount", "bash", "-c", script, backup,
                           mount, PLEDGER, "wallet", "check", "--config", self.config, "--backup",
                           mount)
        self.assertEqual(done.stdout.count("is whole"), 2)

    def test_a_backup_with_no_checksum_is_never_called_whole(self) -> None:
        for release in ("0.1", "0.2", "0.3"):
            old = SOURCE / "tests/fixtures" / release / "wallets/exporter-0001"
            check = ("wallet", "check", "--config", old / "wallet.toml", "--backup", old / "data")
            self.assertIn("is unverifiable", pledger(*check, exits=1).stderr)
            self.assertIn("can open it", pledger(*check, "--allow-unverifiable").stdout)

    def test_a_copy_that_the_place_drops_in_silence_pushes_out_no_sound_backup(self) -> None:
        self.place.mkdir()
        self.schedule(200)
        with self.on_a_disk_that_drops_writes() as rule:
            for name in ("wallet.db", "seed.sealed"):
                self.await_backups(3)
                rule.write_text(f"dropped:Z/{name}")
                eventually(lambda: self.status()["problem"], "the problem")
                self.assertIn(f"{name}: its disk did not keep", self.status()["problem"])
                self.assertEqual(len(self.backups()), 2)
                for backup in self.backups():
                    pledger("wallet", "check", "--config", self.config, "--backup", backup)
                rule.write_text("")

    def test_a_copy_that_the_wallets_own_disk_drops_is_no_damage_to_its_store(self) -> None:
        with self.on_a_disk_that_drops_writes() as rule:
            eventually(lambda: self.metric("ready"), "the wallet to catch up")
            rule.write_text("dropped:Z/wallet.db")
            self.assertIn("its disk did not keep", self.admin.refusal("backUp")["message"])
            rule.write_text("")
            self.admin("backUp")

    def test_the_check_reads_from_the_disk(self) -> None:
        rule = self.folder / "failing"
        for name in ("wallet.db", "seed.sealed"):
            backup = self.admin("backUp")["folder"]
            rule.write_text(f"dropped:Z/{name}")
            check = [PLEDGER, "wallet", "check", "--config", self.config, "--backup", backup]
            run_exiting(0, *check)
            self.assertIn(name, run_exiting(1, *failing_disk(rule), *check).stderr)


if __name__ == "__main__":
    unittest.main()
