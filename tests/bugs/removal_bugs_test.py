"""Cases of a member or a clerk whose removal does not hold."""

import re
import shutil
import time
import unittest

from bug_case import main, staged
from local_cluster import pledger
from local_host import LocalHost, stranger_at
from stage import FIRM, FIRMS_WALLET, PASSWORD, Stage, call, confirm_recovery, need


def open_a_link(stage: Stage, host: LocalHost) -> None:
    host.operate("invite", stage.write("Name\nLoom\n"), "--out", links := stage.new_path())
    (link,) = re.findall(r"#join=(\w+)", links.read_text())
    acceptance = {"link": link, "password": PASSWORD}
    need(lambda: call(stranger_at(host, "loom"), "POST", "/v1/invitation/acceptance",
                      acceptance)[0] == 200, "the wallet")


def await_backups(host: LocalHost) -> None:
    since = time.monotonic()
    need(lambda: time.monotonic() - since > host.metric("backup_lag_seconds"), "the backups")


def stop_and_damage_the_seed(host: LocalHost) -> None:
    need(lambda: host.members()["loom"]["backup"], "its backup")
    host.close()
    (seed,) = host.folder.glob("data/members/loom/data/seed*")
    seed.write_text("damaged")


def rebuild(host: LocalHost) -> None:
    shutil.rmtree(host.folder)
    pledger("host", "rebuild", host.folder, *host.options)
    host.start()


def stages(host: LocalHost) -> dict[str, str]:
    return {label: member["stage"] for label, member in host.members().items()}


class Bugs(unittest.TestCase):
    @staged("--wallets=1")
    def test_HOST_19_a_removal_that_is_cut_short_confirms_nobody(self, stage: Stage) -> None:
        host = stage.start_with_host()
        open_a_link(stage, host)
        (obstacle := host.folder / "data/endings.sealed.draft").mkdir()
        host.operate("remove", "loom", exits=1)
        self.assertEqual(stages(host), {"loom": "opened"})
        obstacle.rmdir()
        host.operate("remove", "loom")
        self.assertEqual(stages(host), {})

    @staged("--wallets=1")
    def test_HOST_19_a_revoke_that_is_cut_short_keeps_the_sheet_hidden(self, stage: Stage) -> None:
        host = stage.start_with_host()
        open_a_link(stage, host)
        admin, login = stranger_at(host, "loom"), {"name": "admin", "password": PASSWORD}
        need(lambda: call(admin, "POST", "/v1/session", login)[0] == 200, "a session")
        need(lambda: call(admin, "GET", "/v1/joining/sheet")[0] == 200, "the sheet")
        sheet = {"sheet": call(admin, "GET", "/v1/joining/sheet")[1]["seed"]}
        need(lambda: call(admin, "POST", "/v1/joining/sheet", sheet)[0] == 200, "its proof")
        (host.folder / "data/endings.sealed.draft").mkdir()
        host.operate("revoke", "loom", exits=1)
        self.assertNotEqual(call(admin, "GET", "/v1/joining/sheet")[0], 200)
        self.assertEqual(stages(host), {"loom": "proved"})

    @staged("--wallets=1")
    def test_HOST_24_a_revoke_ends_a_wallet_whose_seed_is_damaged(self, stage: Stage) -> None:
        host = stage.start_with_host()
        open_a_link(stage, host)
        stop_and_damage_the_seed(host)
        host.start()
        host.operate("revoke", "loom")
        self.assertEqual(stages(host), {})

    @staged("--wallets=1", exporters=2)
    def test_HOST_25_the_next_member_with_its_label_is_backed_up(self, stage: Stage) -> None:
        host = stage.start_with_host(backup_interval_ms=1000)
        host.add("loom", host.seed_of_founder(1))
        stop_and_damage_the_seed(host)
        old = max(host.backups.glob("members/loom/*Z"))
        host.backups.rename(away := stage.new_path())  # So no round sees the label vacant.
        host.start()
        host.operate("remove", "loom")
        (host.home / "loom.toml").unlink()
        host.add("loom", host.seed_of_founder(2))
        away.rename(host.backups)
        need(lambda: not old.exists() or "has another seed" in host.log(), "a look at them")
        self.assertEqual(len(list(host.backups.glob(f"members/loom.until-*/{old.name}"))), 1)
        need(lambda: any(one > old for one in old.parent.glob("*Z")), "the new member's backup")

    @staged("--wallets=1")
    def test_HOST_25_a_rebuild_leaves_it_removed(self, stage: Stage) -> None:
        host = stage.start_with_host()
        host.add("loom", host.seed_of_founder(1))
        stop_and_damage_the_seed(host)
        host.start()
        shutil.copytree(host.backups / "members/loom", kept := stage.new_path())
        host.operate("remove", "loom")
        need(lambda: not (host.backups / "members/loom").exists(), "the backups to be set aside")
        host.kill()
        kept.rename(host.backups / "members/loom")  # As if it was lost just before that.
        rebuild(host)
        self.assertEqual(stages(host), {})

    @staged("--wallets=1")
    def test_HOST_26_a_revoke_that_is_half_backed_up_confirms_nobody(self, stage: Stage) -> None:
        host = stage.start_with_host()
        open_a_link(stage, host)
        need(lambda: host.members()["loom"]["backup"], "its backup")
        await_backups(host)
        (obstacle := host.backups / "endings.sealed.draft").mkdir()
        before = len(host.log())
        host.operate("revoke", "loom")
        need(lambda: "no backup can be made" in host.log()[before:], "the failed write")
        host.kill()
        obstacle.rmdir()
        rebuild(host)
        self.assertEqual(stages(host), {"loom": "opened"})

    @staged(validators=5)
    def test_EPOCH_30_an_image_notices_a_mark_between_two_recoveries(self, stage: Stage) -> None:
        stage.start_all()
        firm, survivors = stage.firm, stage.validators[:2]
        ana = firm.hire("ana", "enter")
        with stage.lost_in_a_recovery():
            stage.bank.commit("grant", "LOST", "10", FIRM)
            need(lambda: firm("showHistory", search="LOST")["entries"], "the grant")
            stage.stop(FIRMS_WALLET)
            shutil.copytree(stage.folder / FIRMS_WALLET, image := stage.new_path())
            stage.start(FIRMS_WALLET)
        firm.await_readiness("recovered")
        confirm_recovery(firm)
        firm.attempt("wallet", "clerks", "remove", "ana")
        need(lambda: ana.refusal("showBalances")["code"] == "not_signed_in", "her removal")
        need(lambda: firm("listClerks")["recorded"], "the mark")
        stage.stop(FIRMS_WALLET, *survivors)
        stage.recover(survivors)
        stage.put_back(FIRMS_WALLET, image)
        stage.start(FIRMS_WALLET)
        firm.await_readiness("recovered", "restored")
        self.assertEqual(ana.refusal("showBalances")["code"], "not_signed_in")


if __name__ == "__main__":
    main()
