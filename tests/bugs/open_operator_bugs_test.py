"""Open bugs of backups, images, groups, relays and commands."""

import json
import re
import time
import unittest
from contextlib import chdir

from bug_case import main, staged
from gate import Gate
from known_bug import known_bug
from local_host_group import HostGroup
from stage import BANK, FIRM, FIRMS_WALLET, RELAY, Stage, attempt, call, need, within


class Bugs(unittest.TestCase):
    @staged()
    def test_SAFE_2_a_backup_folder_that_is_not_mounted_is_a_problem(self, stage: Stage) -> None:
        (place := stage.new_path()).mkdir()
        config = stage.config(FIRMS_WALLET)
        config.write_text(f"backup_folder = '{place}'\n"
                          + re.sub(r"(?m)^backup_folder.*", "", config.read_text()))
        stage.configure(FIRMS_WALLET, backup_interval_ms=1000)
        stage.start_all()
        need(lambda: any(place.glob("*/wallet.db")) and stage.firm("showBackups")["age_seconds"]
             is not None, "the first backup")
        stage.stop(FIRMS_WALLET)
        place.rename(stage.new_path())
        place.mkdir()  # The empty mount point.
        stage.start_all()

        def problem() -> object:
            return stage.firm("showBackups")["problem"]
        need(lambda: problem() or len(list(place.glob("*/wallet.db"))) > 1, "the next backups")
        reported = problem()
        with known_bug("SAFE-2"):
            self.assertTrue(reported, "backups go to the empty mount point, and count as sound")

    @staged()
    def test_COPY_1_an_image_lets_no_clerk_in_who_was_removed_in_an_outage(
            self, stage: Stage) -> None:
        stage.start_all()
        leaver = stage.firm.hire("leaver", "view", "enter")
        stage.firm.commit("draw", "BEFORE", "1")
        image = stage.take_image(FIRMS_WALLET)
        stage.firm.await_readiness("ready")
        stage.stop(RELAY)
        need(lambda: call(stage.firm, "DELETE", "/v1/clerks/leaver")[0] < 300, "the removal")
        need(lambda: call(leaver, "GET", "/v1/session")[0] == 401, "the clerk to be shut out")
        stage.kill(FIRMS_WALLET)
        stage.put_back(FIRMS_WALLET, image)
        stage.start(RELAY, FIRMS_WALLET)
        stage.firm.standing()
        draw = {"operation": "draw", "ref": "UNWANTED", "amount": "900"}
        answer = call(leaver, "POST", "/v1/requests?wait=60", draw)[1]
        with known_bug("COPY-1"):
            self.assertNotEqual(answer.get("status"), "committed")

    @staged()
    def test_SAFE_3_the_passphrases_command_works_though_SIGCHLD_was_ignored(
            self, stage: Stage) -> None:
        config = stage.config(FIRMS_WALLET)
        file = config.parent / stage.settings(FIRMS_WALLET)["passphrase_file"]
        config.write_text(f"passphrase_command = 'cat {file}'\n"
                          + re.sub(r"(?m)^passphrase_(file|command).*", "", config.read_text()))
        stage.start_all()
        stage.stop(FIRMS_WALLET)
        stage.start(FIRMS_WALLET, prefix=["env", "--ignore-signal=CHLD"])
        wallet = stage.processes[FIRMS_WALLET]
        need(lambda: wallet.poll() is not None or within(1, lambda: stage.firm.readiness()),
             "the wallet to start or end")
        last_words = stage.log(FIRMS_WALLET).splitlines()[-1]
        with known_bug("SAFE-3"):
            self.assertIsNone(wallet.poll(), last_words)

    @staged("--wallets=1")
    def test_GROUP_4_a_member_is_added_with_a_backup_that_only_a_follower_has(
            self, stage: Stage) -> None:
        host = stage.start_with_host()
        seed = host.seed_of_founder(1)
        backup = call(host.add("mill", seed), "GET", "/v1/backups/file")[1]
        host.operate("remove", "mill")
        host.close()
        group = HostGroup(host)
        stage.cleanup.callback(group.close)
        for machine in group.members:
            with chdir(machine.folder):
                machine.start(awaits="/livez")
        group.await_margin()
        follower = group.follower()
        (follower.folder / "incoming.db").write_bytes(backup)
        with chdir(follower.folder):  # The path below names another file for each machine.
            done = attempt("host", "add", "mill", "--seed-file", seed, "--out", stage.new_path(),
                           "--backup", "/proc/self/cwd/incoming.db",
                           "--login", follower.folder / "operator.toml")
        with known_bug("GROUP-4"):
            self.assertTrue(done.returncode == 0 or "lead" in done.stdout, done.stdout)

    @staged()
    def test_LINK_5_a_relay_reaches_a_validator_that_is_680_ms_away(self, stage: Stage) -> None:
        gate = Gate(stage.addresses[0])
        stage.cleanup.callback(gate.close)
        stage.configure(RELAY, validators=[gate.address])
        stage.start_all()
        stage.stop(RELAY)
        connections: set[int] = set()

        def take_three_round_trips_to_connect(port: int, _: bytes) -> None:
            if port not in connections:
                connections.add(port)
                time.sleep(3 * 0.68)
        gate.on_question = take_three_round_trips_to_connect
        stage.start(RELAY)
        need(lambda: connections, "the relay to call")
        stage.firm.enter("draw", "AFTER", "1", wait=0)
        answer = stage.firm("showRequest", operation="draw", ref="AFTER", wait=15)
        last_words = stage.log(RELAY).splitlines()[-3:]
        with known_bug("LINK-5"):
            self.assertEqual(answer["status"], "committed", last_words)

    @staged()
    def test_SHOW_1_a_statement_whose_waiver_was_edited_into_a_payback_is_false(
            self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm
        bank.accept(firm.ask_for("INV-1", "500"))
        bank.command("wallet", "waive", "R-1", "500", "--to", FIRM, "--invoice", "INV-1")
        firm.catch_up()
        firm.command("disclose", "key", "--out", key := stage.new_path())
        firm.command("disclose", "statement", "--out", file := stage.new_path())
        statement = json.loads(file.read_text())
        removed = [entry.pop("details", {}) for entry in statement["entries"]
                   if entry.get("from") == BANK]
        self.assertIn("waiver", [details.get("cause") for details in removed])
        checked = bank.attempt("disclose", "check-statement", stage.write(json.dumps(statement)),
                               "--viewing-key", key)
        with known_bug("SHOW-1"):
            self.assertEqual(checked.returncode, 1, checked.stdout)


if __name__ == "__main__":
    main()
