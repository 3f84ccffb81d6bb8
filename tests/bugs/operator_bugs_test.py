"""Open bugs of the operator's procedures: backups, images and recoveries."""

import re
import shutil
import time
import unittest

from bug_case import main, staged, staged_before
from local_cluster import pledger
from local_host import LocalHost
from stage import FIRMS_WALLET, RELAY, Stage, attempt, confirm_recovery, need, within


def await_no_lag(host: LocalHost) -> None:
    since = time.monotonic()
    need(lambda: time.monotonic() - since > host.metric("backup_lag_seconds"), "the backups")


class Bugs(unittest.TestCase):
    @staged(validators=5, exporters=2)
    def test_EPOCH_10_a_lost_loan_comes_back_as_it_was_after_midnight(self, stage: Stage) -> None:
        stage.start_all()
        bank = stage.bank
        midnight = (int(time.time()) + 120) // 60 * 60  # In the time zone of the lines.
        minutes = (720 - midnight // 60) % 1440 - 720
        offset = f"{'-' if minutes < 0 else '+'}{abs(minutes) // 60:02}:{abs(minutes) % 60:02}"
        today = time.strftime("%F", time.gmtime(midnight + 60 * minutes - 1))
        names = ("exporter-0001", "exporter-0002")
        terms = {"rate": "6.5", "basis": "act/360", "utc_offset": offset}

        def loans() -> list[tuple[str, str]]:
            return sorted((loan["outstanding"], loan.get("due") or "")
                          for loan in bank("listLoans")["loans"])

        with staged_before(midnight):
            bank.commit("terms", "T-1", "", names[0], expiry=today, **terms)
            bank.commit("terms", "T-2", "", names[1], tenor=30, **terms)
        with stage.lost_in_a_recovery(), staged_before(midnight):
            for name in names:
                bank.accept(stage.party(name).ask_for("INV-1", "1000"))
            before = loans()
        time.sleep(max(0, midnight + 2 - time.time()))
        confirm_recovery(bank, *map(stage.party, names))
        within(120, lambda: loans() == before)
        after = loans()
        self.assertEqual(after, before)

    @staged()
    def test_COPY_10_an_images_backup_by_hand_pushes_no_good_one_out(self, stage: Stage) -> None:
        (place := stage.new_path()).mkdir()
        config = stage.config(FIRMS_WALLET)
        config.write_text(f"backup_folder = '{place}'\n"
                          + re.sub(r"(?m)^backup_folder.*", "", config.read_text()))
        stage.configure(FIRMS_WALLET, backup_interval_ms=1000, backups_kept=3)
        stage.start_all()
        stage.firm.commit("draw", "INV-1", "1")
        image = stage.take_image(FIRMS_WALLET)
        stage.firm.catch_up()
        stage.firm.hire("ana", "enter")
        earlier = set(place.glob("2*"))
        need(lambda: len(set(place.glob("2*")) - earlier) > 1, "later backups")
        stage.stop(FIRMS_WALLET, RELAY)
        good = max(place.glob("2*"))
        stage.put_back(FIRMS_WALLET, image)
        stage.start(FIRMS_WALLET)
        need(lambda: "does not know the backup" in stage.log(FIRMS_WALLET), "a refused backup")
        by_hand = attempt("wallet", "backup", "--login", stage.firm.login_file)
        if by_hand.returncode == 0:
            shutil.move(by_hand.stdout.strip(), place)
        within(20, lambda: not good.exists())
        self.assertEqual(max(place.glob("2*")), good)
        self.assertIn("does not know the backup", by_hand.stdout)

    @staged("--wallets=1", exporters=3)
    def test_HOST_12_an_old_image_leaves_the_members_in_the_backups_alone(
            self, stage: Stage) -> None:
        host = stage.start_with_host(backup_interval_ms=1000)
        host.add("leaver", host.seed_of_founder(1))
        host.add("moved", host.seed_of_founder(2)).login_file.unlink()
        host.operate("remove", "moved")
        await_no_lag(host)
        host.close()
        shutil.copytree(host.folder, image := stage.new_path())
        host.start()
        host.add("moved", host.seed_of_founder(3))
        host.operate("remove", "leaver")
        host.operate("invite", stage.write("Name\nLoom\n"), "--out", stage.new_path())
        await_no_lag(host)
        before = sorted(host.members())
        host.close()
        stage.put_back("hosts/host/host", image)
        host.start(awaits="/livez")
        await_no_lag(host)
        self.assertEqual(sorted(host.members()), before)
        host.close()
        shutil.rmtree(host.folder)
        pledger("host", "rebuild", host.folder, *host.options)
        host.start()
        self.assertEqual(sorted(host.members()), before)


if __name__ == "__main__":
    main()
