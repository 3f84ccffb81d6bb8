"""Bugs of old images, old backup disks and wallets that wake."""

import re
import shutil
import time
import unittest
from pathlib import Path

from bug_case import main, staged
from host_bugs_test import add_member, await_backups, await_first_backups
from local_cluster import pledger
from local_host import LocalHost, call
from stage import FIRMS_WALLET, RELAY, Stage, attempt, need

HOST = "hosts/host/host"


def await_no_lag(host: LocalHost) -> None:
    since = time.monotonic()
    need(lambda: time.monotonic() - since > host.metric("backup_lag_seconds"), "the lag to end")


def copy_of(stage: Stage, host: LocalHost, folder: Path) -> Path:
    await_backups(host)
    host.close()
    shutil.copytree(folder, copy := stage.new_path())
    host.start()
    return copy


class Bugs(unittest.TestCase):
    @staged()
    def test_COPY_10_a_folder_that_is_mounted_late_lets_no_image_in(self, stage: Stage) -> None:
        (place := stage.new_path()).mkdir()
        config = stage.config(FIRMS_WALLET)
        config.write_text(f"backup_folder = '{place}'\n"
                          + re.sub(r"(?m)^backup_folder.*", "", config.read_text()))
        stage.start_all()
        image = stage.take_image(FIRMS_WALLET)
        stage.firm.catch_up()
        shutil.move(stage.firm.command("wallet", "backup").strip(), place)
        stage.stop(FIRMS_WALLET, RELAY)
        stage.put_back(FIRMS_WALLET, image)
        away = place.rename(stage.new_path())
        stage.start(FIRMS_WALLET)
        need(lambda: "backup failed: cannot read" in stage.log(FIRMS_WALLET)
             and stage.firm.readiness(), "the wallet to miss the folder")
        by_hand = ("wallet", "backup", "--login", str(stage.firm.login_file))
        self.assertIn("may be older", attempt(*by_hand).stdout)
        away.rename(place)
        self.assertIn("does not know the backup", attempt(*by_hand).stdout)

    @staged("--wallets=1")
    def test_HOST_10_the_metrics_of_a_wallet_that_wakes_show_an_outage(self, stage: Stage) -> None:
        host = stage.start_with_host()
        firm = add_member(host)
        await_first_backups(host)
        host.await_all_asleep()
        stage.stop(RELAY)
        need(lambda: not firm("showBalances")["ledger_reachable"], "the host to notice")
        self.assertEqual(firm.metric("ready"), 0)

    @staged("--wallets=1", exporters=2)
    def test_HOST_12_an_old_disk_revives_no_member_that_was_only_set_aside(
            self, stage: Stage) -> None:
        host = stage.start_with_host(backup_interval_ms=1000)
        for founder in (1, 2):
            add_member(host, founder)
        old_disk = copy_of(stage, host, host.backups)
        host.operate("remove", "firm-1")
        host.operate("restore", "firm-2")  # That sets a folder aside too.
        host.close()
        stage.put_back("hosts/host/backups", old_disk)
        for top in (host.folder / "data", host.backups):
            (top / "endings.sealed").unlink()  # Release 0.5 had no such file.
        host.start()
        await_no_lag(host)
        self.assertEqual(list(host.members()), ["firm-2"])

    @staged("--wallets=1")
    def test_HOST_12_an_old_disk_revives_no_member_whose_folder_was_deleted(
            self, stage: Stage) -> None:
        host = stage.start_with_host(backup_interval_ms=1000)
        add_member(host)
        await_backups(host)
        host.close()
        # As after a removal under release 0.5, once the operator has deleted what it set aside.
        shutil.rmtree(host.folder / "data/members/firm-1")
        for top in (host.folder / "data", host.backups):
            (top / "endings.sealed").unlink()
        host.start()
        await_no_lag(host)
        self.assertEqual(list(host.members()), [])
        host.close()
        host.start()  # The folder now has a list of removals, which knows nothing of this one.
        await_no_lag(host)
        self.assertEqual(list(host.members()), [])
        self.assertIn("Only old backups have firm-1", host.operate("members"))

    @staged("--wallets=1", exporters=2)
    def test_HOST_12_the_operator_decides_on_members_that_only_old_backups_have(
            self, stage: Stage) -> None:
        host = stage.start_with_host(backup_interval_ms=1000)
        for founder in (1, 2):
            add_member(host, founder)
        await_backups(host)
        host.close()
        shutil.rmtree(host.folder / "data/members")
        (host.backups / "endings.sealed").unlink()
        host.start()
        await_no_lag(host)
        host.operate("remove", "firm-1")
        host.operate("restore", "firm-2")
        await_no_lag(host)
        self.assertEqual(list(host.members()), ["firm-2"])
        self.assertNotIn("Only old backups", host.operate("members"))
        self.assertFalse((host.backups / "members/firm-1").exists())
        self.assertFalse((host.backups / "members/firm-2/in-doubt").exists())

    @staged("--wallets=1", exporters=2)
    def test_HOST_12_an_image_blames_no_good_backup_of_a_reused_label(self, stage: Stage) -> None:
        host = stage.start_with_host(backup_interval_ms=1000)
        first = add_member(host)
        image = copy_of(stage, host, host.folder)
        host.operate("remove", "firm-1")
        first.login_file.unlink()
        host.add("firm-1", host.seed_of_founder(2))
        await_no_lag(host)
        host.close()
        stage.put_back(HOST, image)
        earlier = host.log()
        host.start()
        await_no_lag(host)
        self.assertEqual(host.members()["firm-1"]["name"], "exporter-0002")
        self.assertNotIn("move it away", host.log().removeprefix(earlier))

    @staged("--wallets=1")
    def test_HOST_12_an_image_without_its_folder_serves_no_removed_member(
            self, stage: Stage) -> None:
        host = stage.start_with_host(backup_interval_ms=1000)
        firm = add_member(host)
        image = copy_of(stage, host, host.folder)
        self.assertEqual(host.operate("remove", "firm-1"), "Done.\n")
        host.kill()
        stage.put_back(HOST, image)
        away = host.backups.rename(stage.new_path())
        for _ in ("with no folder", "with an empty mount point", "after a start with that"):
            host.start(awaits="/livez")
            self.assertEqual(call(firm, "GET", "/v1/session")[0], 503)
            self.assertEqual(host.watch("/readyz"), "backups_unread\n")
            host.close()
            host.backups.mkdir(exist_ok=True)
        host.start(awaits="/livez")
        away.replace(host.backups)
        need(lambda: call(firm, "GET", "/v1/session")[0] != 503, "the host to read its folder")
        self.assertEqual(call(firm, "GET", "/v1/session")[0], 404)

    @staged("--wallets=1")
    def test_HOST_12_a_host_that_only_restarts_needs_no_folder(self, stage: Stage) -> None:
        host = stage.start_with_host(backup_interval_ms=1000)
        firm = add_member(host)
        await_backups(host)
        host.backups.rename(stage.new_path())
        host.kill()
        host.start()
        self.assertEqual(call(firm, "GET", "/v1/session")[0], 200)
        self.assertIn("backup folder lacks this", host.operate("remove", "firm-1"))

    @staged("--wallets=1")
    def test_HOST_28_a_restored_firm_stays_listed_until_it_confirms(self, stage: Stage) -> None:
        host = stage.start_with_host(backup_interval_ms=1000)
        add_member(host)
        await_backups(host)
        host.operate("restore", "firm-1")

        def problem_after_restart() -> object:
            await_no_lag(host)
            host.await_all_asleep()
            host.close()
            host.start()
            return host.members()["firm-1"]["problem"]
        self.assertEqual(host.members()["firm-1"]["problem"], "restored")
        self.assertEqual(problem_after_restart(), "restored")
        host.operate("reset-admin", "firm-1", "--out", login := host.home / "again.toml")
        pledger("wallet", "confirm-restore", "--yes", "--login", login)
        self.assertIsNone(problem_after_restart())


if __name__ == "__main__":
    main()
