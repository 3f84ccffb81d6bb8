"""Cases of a host that is cut short, put back from an image, or rebuilt."""

import re
import shutil
import time
import unittest

from bug_case import main, staged
from local_host import stranger_at
from stage import FIRM, PASSWORD, Party, Stage, attempt, call, confirm_recovery, need


class Bugs(unittest.TestCase):
    @staged("--wallets=1")
    def test_HOST_19_a_revoke_that_was_cut_short_can_be_run_again(self, stage: Stage) -> None:
        host = stage.start_with_host()
        host.operate("invite", stage.write("Name\nLoom\n"), "--out", links := stage.new_path())
        (link,) = re.findall(r"#join=(\w+)", links.read_text())
        call(stranger_at(host, "loom"), "POST", "/v1/invitation/acceptance",
             {"link": link, "password": PASSWORD})
        need(lambda: host.members()["loom"]["stage"] == "opened", "the wallet")
        # The removal cannot be written, which leaves what a crash just before it does.
        (obstacle := host.folder / "data/endings.sealed.draft").mkdir()
        host.operate("revoke", "loom", exits=1)
        host.kill()
        obstacle.rmdir()
        host.start()
        attempt("host", "revoke", "loom", "--login", host.folder / "operator.toml")
        stages = {label: member["stage"] for label, member in host.members().items()}
        self.assertEqual(stages, {})

    @staged("--wallets=1", validators=5)
    def test_HOST_20_an_image_of_lost_seals_notices_the_next_mark(self, stage: Stage) -> None:
        host = stage.start_with_host()
        firm = Party(host.add("loom", host.seed_of_founder(1)).login_file)
        ana = firm.hire("ana", "enter")
        with stage.lost_in_a_recovery():
            stage.bank.commit("grant", "LOST", "10", FIRM)
            need(lambda: firm("showHistory", search="LOST")["entries"], "the grant")
            host.close()
            shutil.copytree(host.folder, image := stage.new_path())
            host.start()
        firm.await_readiness("recovered")
        firm.attempt("wallet", "clerks", "remove", "ana")
        confirm_recovery(firm)
        need(lambda: firm("listClerks")["recorded"], "the mark")
        need(lambda: ana.refusal("showBalances")["code"] == "not_signed_in", "her removal")
        host.close()
        stage.put_back("hosts/host/host", image)
        host.start()
        firm.await_readiness("recovered", "restored")
        code = ana.refusal("showBalances")["code"]
        self.assertEqual(code, "not_signed_in")

    @staged("--wallets=1")
    def test_HOST_21_a_download_reaches_the_backups(self, stage: Stage) -> None:
        host = stage.start_with_host(backup_interval_ms=1000)

        def await_no_lag() -> None:
            since = time.monotonic()
            need(lambda: time.monotonic() - since > host.metric("backup_lag_seconds"), "a backup")

        firm = Party(host.add("loom", host.seed_of_founder(1)).login_file)
        await_no_lag()
        firm("downloadBackup")
        time.sleep(1)  # A change is counted just after its call.
        await_no_lag()
        host.operate("restore", "loom")
        host.operate("reset-admin", "loom", "--out", login := stage.new_path())
        (firm := Party(login)).catch_up()
        trail = firm.command("wallet", "audit-trail")
        self.assertIn("downloaded a backup", trail)


if __name__ == "__main__":
    main()
