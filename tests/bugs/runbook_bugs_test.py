"""Bugs of the runbook's steps, when they are repeated, mistyped or follow a restore."""

import re
import shutil
import subprocess
import time
import unittest
from collections.abc import Callable
from pathlib import Path

from bug_case import main, staged
from host_bugs_test import add_member
from image_bugs_test import await_no_lag, copy_of
from local_cluster import pledger
from local_host import LocalHost, stranger_at
from promises.https import Server
from promises.parties import PARTIES
from promises.processes import Place
from promises.record import Tape
from promises.wallets import Wallet
from stage import FIRM, FIRMS_WALLET, PASSWORD, Stage, attempt, call, need, within


def rebuild(host: LocalHost) -> None:
    host.kill()
    shutil.rmtree(host.folder)
    pledger("host", "rebuild", host.folder, *host.options)
    host.start()


class Bugs(unittest.TestCase):
    @staged()
    def test_COPY_11_a_restored_wallet_can_be_told_not_to_repay(self, stage: Stage) -> None:
        stage.start_all()
        stage.bank.accept(stage.firm.ask_for("INV-1", "1000"))
        stage.firm.command("wallet", "repay-unasked", "on")
        backup = stage.new_path()
        shutil.move(stage.firm.command("wallet", "backup").strip(), backup)
        stage.firm.command("wallet", "repay-unasked", "off")
        stage.bank.commit("pay", "WIRE-1", "400", FIRM)
        need(lambda: stage.firm("showBalances")["cash"] == "400.00", "the payback")
        stage.kill(FIRMS_WALLET)
        stage.put_back(f"{FIRMS_WALLET}/data", backup)
        pledger("wallet", "reset-admin", "--restored", "--config", stage.config(FIRMS_WALLET))
        stage.start(FIRMS_WALLET)
        stage.firm.await_readiness("restored")
        stage.firm.catch_up()
        correction = stage.firm.attempt("wallet", "repay-unasked", "off")
        stage.confirm_restore(FIRM)
        within(5, lambda: stage.firm("showBalances")["cash"] != "400.00")
        cash = stage.firm("showBalances")["cash"]
        self.assertEqual(cash, "400.00", correction.stdout)
        self.assertEqual(correction.returncode, 0, correction.stdout)

    @staged("--wallets=1")
    def test_HOST_13_a_host_refuses_another_ledgers_backup(self, stage: Stage) -> None:
        rehearsal, keys = Stage(stage.cleanup, [], exporters=0), stage.keys_of_founder(1)
        rehearsal.start_all()
        rehearsal.start(rehearsal.make_wallet("mill", keys))
        need(lambda: rehearsal.party("mill")("showSession")["behind"] is None, "the other ledger")
        backup = rehearsal.party("mill")("backUp")["folder"]
        host = stage.start_with_host()
        added = attempt("host", "add", "mill", "--seed-file", keys / "seed",
                        "--backup", f"{backup}/wallet.db", "--out", stage.new_path(),
                        "--login", host.folder / "operator.toml")
        self.assertIn("another ledger", added.stdout)
        self.assertEqual(host.members(), {})

    @staged("--wallets=1")
    def test_HOST_14_a_disk_with_no_lag_revives_no_member(self, stage: Stage) -> None:
        host = stage.start_with_host(backup_interval_ms=1000)
        add_member(host)
        other_disk = copy_of(stage, host, host.backups)
        host.operate("remove", "firm-1")
        await_no_lag(host)
        rebuild(host)
        host.close()
        stage.put_back("hosts/host/backups", other_disk)
        host.start()
        since = time.monotonic()
        is_level = within(15, lambda: time.monotonic() - since > host.metric("backup_lag_seconds"))
        rebuild(host)
        members = list(host.members())
        self.assertFalse(is_level and "firm-1" in members)

    @staged("--wallets=1")
    def test_HOST_15_a_rebuilt_host_takes_the_folder_over_only_for_a_change(
            self, stage: Stage) -> None:
        trial = stage.host("trial")
        host = stage.start_with_host(backup_interval_ms=1000)
        host.operate("invite", stage.write("Name\nLoom\n"), "--out", links := stage.new_path())
        await_no_lag(host)
        shutil.rmtree(trial.folder)
        theirs = {trial.backups: host.backups, trial.home / "passphrase": host.home / "passphrase"}
        pledger("host", "rebuild", trial.folder,
                *(theirs.get(Path(word), word) for word in trial.options))
        trial.start()
        (link,) = re.findall(r"#join=(\w+)", links.read_text())
        firm = stranger_at(trial, "loom")
        self.assertEqual(call(firm, "POST", "/v1/invitation", {"link": link})[0], 200)
        self.assertFalse(within(10, lambda: host.metric("backup_failing")))
        call(firm, "POST", "/v1/invitation/acceptance", {"link": link, "password": PASSWORD})
        need(lambda: trial.members()["loom"]["backup"], "the new firm's backup")
        need(lambda: host.metric("backup_failing"), "the old host's alert")

    @staged(validators=3, banks=3)
    def test_TOOL_13_a_first_drafts_signature_blocks_no_majority(self, stage: Stage) -> None:
        stage.start_all()
        stage.firm.commit("draw", "INV-1", "1")
        stage.firm.catch_up()
        drafter, witness, _ = stage.validators
        stage.stop(*stage.validators)
        stage.start(witness)
        need(lambda: stage.status_of(witness), "the other validator")
        act, charter = stage.new_path(), stage.folder / "charter"
        signatures = [stage.new_path() for _ in stage.banks]
        for epoch, banks in ((1, (0, 1)), (2, (1, 2))):
            pledger("recovery", "draft", "--config", stage.config(drafter), f"--epoch={epoch}",
                    "--status", stage.status_file, "--out", act)
            for bank in banks:
                pledger("recovery", "sign", act, "--charter", charter,
                        "--keys", stage.keys_of_founder(bank), "--out", signatures[bank])
        enacted = attempt("recovery", "enact", act, *signatures, "--charter", charter)
        self.assertEqual(enacted.returncode, 0, enacted.stdout)

    @staged()
    def test_TOOL_14_a_mistyped_out_destroys_no_key(self, stage: Stage) -> None:
        safe, keys, draft, key = (stage.new_path() for _ in range(4))
        pledger("member", "keys", "--dir", safe, "--name=alder", "--role=bank")
        pledger("validator", "keys", "--dir", keys, "--name=alder-1", "--operator=alder")
        pledger("genesis", "draft", "--name=tessaly", "--capacity=1000", "--verifiers=1",
                "--members", safe / "member.json", "--validators", keys / "validator.json",
                "--out", draft)
        pledger("certificate", "request", key, "--out", stage.new_path())
        before = {file: file.read_bytes() for file in (safe / "seed", key, keys / "secrets")}
        attempt("genesis", "open", draft, "--keys", safe, "--share=1000", "--out", safe / "seed")
        attempt("certificate", "request", stage.new_path(), "--out", key)
        attempt("certificate", "request", stage.new_path(), "--out", keys / "secrets")
        destroyed = [file for file, content in before.items() if file.read_bytes() != content]
        self.assertEqual(destroyed, [])

    @staged()
    def test_LAG_27_the_check_of_promises_confirms_a_restore_on_a_slow_ledger(
            self, stage: Stage) -> None:
        stage.start_all()
        stage.firm.hire("ann", "enter")
        stage.stop(FIRMS_WALLET)
        pledger("wallet", "reset-admin", "--restored", "--config", stage.config(FIRMS_WALLET))
        stage.configure(FIRMS_WALLET, proving_ms=5000)  # Each mark then takes that long to commit.
        stage.start(FIRMS_WALLET)
        stage.firm.await_readiness("restored")
        folder, address = stage.folder / FIRMS_WALLET, stage.settings(FIRMS_WALLET)["listen"]
        wallet = Wallet(PARTIES[0], folder, Place.on_loopback(), Tape(stage.new_path()), False)
        wallet.server = Server(address, (folder / "authority.pem").read_text())
        wallet.take_new_token()
        self.assertTrue(within(120, wallet.confirm_restore))
        for connection in wallet.server.idle:
            connection.close()
        stage.firm.await_readiness("ready")

    @staged()
    def test_TOOL_22_a_mistyped_out_destroys_no_store(self, stage: Stage) -> None:
        host = stage.start_with_host()
        stage.firm.commit("draw", "INV-1", "100")
        data = stage.folder / FIRMS_WALLET / "data"
        log, empty = data / "wallet.db-wal", data / "empty-wal"
        empty.touch()
        ledger = stage.folder / stage.validators[0]
        stores = [log, empty, min(host.folder.rglob("mail.db")), ledger / "data" / "identity",
                  min((ledger / "data").glob("seals-*")), ledger / "keys" / "validator.json",
                  stage.config(FIRMS_WALLET), stage.folder / FIRMS_WALLET / "admin.toml"]
        rows = stage.write("operation,ref,amount\ndraw,INV-2,1\n")
        commands: list[Callable[[Path], subprocess.CompletedProcess[str]]] = [
            lambda out: attempt("certificate", "request", stage.new_path(), "--out", out),
            lambda out: stage.firm.attempt("disclose", "key", "--out", out),
            lambda out: stage.firm.attempt("disclose", "statement", "--out", out),
            lambda out: stage.firm.attempt("import", rows, "--result", out)]
        for command in commands:
            for file in stores:
                self.assertIn("not what this command writes", command(file).stdout, file)
        # Each replaces a script's temporary file, and then its own output, but not another's.
        outputs = [stage.write("") for _ in commands]
        for command, own in zip(commands, outputs):
            for _ in range(2):
                done = command(own)
                self.assertEqual(done.returncode, 0, done.stdout)
        for command, other in zip(commands, outputs[1:] + outputs[:1]):
            self.assertIn("not what this command writes", command(other).stdout, other)

    @staged()
    def test_TOOL_24_a_result_does_not_replace_its_own_file(self, stage: Stage) -> None:
        stage.start_all()
        stage.firm.catch_up()
        text = "operation,ref,amount\ndraw,INV-1,1\n"
        (rows := stage.new_path().with_suffix(".csv")).write_text(text)
        done = stage.firm.attempt("import", rows, "--result", rows)
        self.assertEqual(rows.read_text(), text)
        self.assertIn("the file itself", done.stdout)

    @staged()
    def test_TOOL_19_a_draft_takes_only_decimal_numbers(self, stage: Stage) -> None:
        safe, keys = stage.new_path(), stage.new_path()
        pledger("member", "keys", "--dir", safe, "--name=alder", "--role=bank")
        pledger("validator", "keys", "--dir", keys, "--name=alder-1", "--operator=alder")

        def is_taken(*options: str) -> bool:
            return attempt("genesis", "draft", "--name=tessaly", "--capacity=1000", *options,
                           "--members", safe / "member.json", "--out", stage.new_path(),
                           "--validators", keys / "validator.json").returncode == 0
        self.assertTrue(is_taken("--verifiers=1", "--opening-interval-days=0.5"))
        self.assertTrue(is_taken("--verifiers=all"))
        self.assertEqual([is_taken("--verifiers=0x1"),
                          is_taken("--verifiers=1", "--opening-interval-days=nan")], [False, False])


if __name__ == "__main__":
    main()
