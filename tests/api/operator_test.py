"""What an operator does to a wallet and sees of it: restores, certificates and lost files."""

import json
import os
import shutil
import subprocess
import unittest
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from described import Client
from local_cluster import eventually, pledger, running_cluster, validator_name
from promises.processes import wrong_clock
from promises.program import PLEDGER, configure, run, run_exiting
from wallet_case import WalletCase

PASSWORD = "a long enough password"


def draw(ref: str, amount: str = "5") -> dict[str, str]:
    return {"operation": "draw", "ref": ref, "amount": amount}


def said_by_readyz(client: Client) -> bytes:
    with closing(client.connect()) as connection:
        connection.request("GET", "/readyz")
        return connection.getresponse().read()


class OperatorCase(WalletCase):
    def offline(self, *arguments: str, exits: int = 0) -> str:
        done = pledger("wallet", *arguments, "--config", self.config, exits=exits)
        return done.stdout + done.stderr

    def reset_admin(self, *options: str) -> None:
        self.offline("reset-admin", *options)
        self.admin = Client(self.login)

    def put_back(self, copy: Path) -> None:
        shutil.rmtree(self.data)
        shutil.copytree(copy, self.data)


class RestoreTest(OperatorCase):
    exporters = 6

    def back_up(self) -> Path:
        return Path(self.admin("backUp")["folder"]).rename(self.folder / "backup")

    def copy_while_stopped(self) -> Path:
        self.stop()
        copy = Path(shutil.copytree(self.data, self.folder / "copy"))
        self.start()
        return copy

    def forget_generation(self) -> None:
        (self.folder / "data.generation").unlink(missing_ok=True)

    def check_restore(self, take_copy: Callable[[], Path],
                      before_start: Callable[[], object] = lambda: None) -> None:
        leaver = self.admin.hire("leaver", "enter", "approve", "administer")
        self.admin("changeClerk", {"password": PASSWORD}, name="leaver")
        self.admin("addClerk", {"name": "stayer", "roles": ["enter"], "password": PASSWORD})
        copy = take_copy()
        self.admin("removeClerk", name="leaver")
        self.stop()
        self.put_back(copy)
        before_start()
        self.start()

        self.assertEqual(leaver.refusal("enterRequest", draw("a"))["code"], "not_signed_in")
        self.assertEqual(leaver.refusal("signIn", {"name": "leaver", "password": PASSWORD})["code"],
                         "restored")
        self.stop()
        self.reset_admin()
        self.start()
        self.assertTrue(self.admin("showSession")["restored"])
        self.assertEqual(self.admin.refusal("enterRequest", draw("a"))["code"], "restored")
        file = b"ref,operation,amount\na,draw,1"
        self.assertEqual(self.admin.refusal("beginImport", file)["code"], "restored")
        shown = json.loads(pledger("wallet", "confirm-restore", "--json", "--login",
                                   self.login).stdout)
        self.assertIs(shown["requires_figures"], False)
        self.assertEqual(
            self.admin.refusal("confirmRestore", shown | {"requires_figures": True})["code"],
            "conflict")
        self.admin("removeClerk", name="leaver")
        self.assertEqual(self.admin.refusal("confirmRestore", shown)["code"], "conflict")
        pledger("wallet", "confirm-restore", "--yes", "--login", self.login)

        self.admin("signIn", {"name": "stayer", "password": PASSWORD})
        self.stop()
        self.start()
        self.assertEqual(self.admin("enterRequest", draw("a"), wait=60)["status"], "committed")

    def test_a_backup_is_known_on_any_machine(self) -> None:
        self.check_restore(self.back_up, self.forget_generation)

    def test_a_plain_copy_of_the_data_is_known_by_its_generation(self) -> None:
        self.check_restore(self.copy_while_stopped)

    def test_a_snapshot_of_the_machine_is_known_by_the_requests_made_since(self) -> None:
        def snapshot_and_go_on() -> Path:
            copy = self.copy_while_stopped()
            self.admin("enterRequest", draw("later"), wait=60)
            return copy
        self.check_restore(snapshot_and_go_on, self.forget_generation)

    def test_a_snapshot_of_the_machine_is_known_with_no_request_since(self) -> None:
        self.check_restore(self.copy_while_stopped, self.forget_generation)

    def test_a_snapshot_does_not_bring_back_credentials_that_the_operator_reset(self) -> None:
        copy, leaked = self.copy_while_stopped(), self.admin
        self.stop()
        self.reset_admin()
        self.start()
        eventually(lambda: self.admin("listClerks").get("recorded", True), "the ledger's mark")
        self.stop()
        self.put_back(copy)
        self.forget_generation()
        self.start()
        self.assertEqual(leaked.refusal("showSession")["code"], "not_signed_in")

    def test_a_wallet_that_is_only_moved_goes_on_as_it_was(self) -> None:
        self.admin("enterRequest", draw("a"), wait=60)
        self.back_up()
        self.stop()
        self.put_back(Path(shutil.copytree(self.data, self.folder / "moved")))
        self.forget_generation()
        self.start()
        self.assertEqual(self.admin("enterRequest", draw("b"), wait=60)["status"], "committed")

    def test_a_lost_store_is_named_and_rebuilt_from_the_seed(self) -> None:
        self.admin("enterRequest", draw("a"), wait=60)
        self.stop()
        for file in self.data.glob("wallet.db*"):
            os.truncate(file, 0)
        for verb in ("check", "run"):
            self.assertIn("wallet.db, is missing or empty", self.offline(verb, exits=1))
        self.reset_admin()
        self.start()
        self.assertTrue(self.admin("enterRequest", draw("a"))["repeat"])
        self.assertEqual(self.admin.refusal("enterRequest", draw("b"))["code"], "restored")
        self.assertEqual(self.admin("showReady"), "restored\n")
        eventually(lambda: "confirm-restore" in (self.folder / "log").read_text(), "the log")


class OperatorTest(OperatorCase):
    exporters = 4

    def test_a_seed_that_is_no_members_is_not_ready(self) -> None:
        self.stop()
        other = self.folder / "other"
        pledger("wallet", "init", other, "--passphrase-file", self.folder / "passphrase",
                "--charter", self.folder / "charter")
        self.put_back(other / "data")
        self.reset_admin()
        self.enterContext(self.cluster.wallet_run_by_hand(self.folder))
        eventually(lambda: "wrong seed" in (self.folder / "log").read_text(), "the log")
        self.assertEqual(self.admin.refusal("showBalances")["code"], "not_a_member")
        self.assertEqual(said_by_readyz(self.admin), b"not_a_member\n")

    def test_check_names_a_charter_of_another_ledger(self) -> None:
        self.assertIn("test ledger", self.offline("check"))
        other = self.folder / "other"
        pledger("cluster", "lay-out", other, "--validators=3")
        shutil.copy(other / "charter", self.folder / "charter")
        self.assertIn("charter", self.offline("check", exits=1))

    def test_check_names_an_expired_certificate(self) -> None:
        expire(self.folder / "member.pem", self.cluster.folder / "office.pem")
        self.assertRegex(self.offline("check", exits=1), "member.pem.*expired")

    def test_the_authority_that_browsers_trust_can_vouch_for_no_other_site(self) -> None:
        for host, exits in (("localhost", 0), ("bank.example", 2), ("192.0.2.1", 2)):
            issued = self.folder / f"{host}.pem"
            pledger("certificate", "issue", issued, "--name=site", "--host", host,
                    "--authority", self.folder / "authority-key.pem")
            run_exiting(exits, "openssl", "verify", "-CAfile", self.folder / "authority.pem",
                        issued)

    def test_credentials_are_checked_before_a_body_is_read(self) -> None:
        viewer = self.admin.hire("viewer", "view")
        for client, status in ((Client(self.login, "a guess"), 401), (viewer, 403)):
            connection = client.connect()
            self.addCleanup(connection.close)
            connection.request("POST", "/v1/imports", None,
                               {**client.headers, "Content-Length": str(16 << 20)})
            connection.sock.settimeout(30)
            self.assertEqual(connection.getresponse().status, status)


class FullValidatorsTest(unittest.TestCase):
    def test_a_wallet_is_ready_only_while_some_validator_has_room(self) -> None:
        cluster = self.enterContext(running_cluster(exporters=1))
        login = cluster.login_file("exporter-0001")
        admin = Client(login)

        def reserve(validator: int, mib: int) -> None:
            name = validator_name(validator)
            cluster.run("stop", "--only", name)
            configure(cluster.folder / name / "validator.toml", disk_reserve_mib=mib)
            cluster.run("start", "--only", name)
        for validator in range(3):
            reserve(validator, 1 << 30)
        eventually(lambda: said_by_readyz(admin) == b"busy\n", "the wallet to say why")
        added = pledger("wallet", "clerks", "add", "ann", "--login", login, exits=3)
        self.assertIn("is in force", added.stderr)
        self.assertEqual(admin("issueToken", name="ann").keys(), {"token", "recorded"})

        reserve(1, 1)
        eventually(lambda: said_by_readyz(admin) == b"ready\n", "the wallet to be ready")
        eventually(lambda: admin("listClerks")["recorded"], "the ledger's mark")


class ClosedLogTest(unittest.TestCase):
    def test_a_validator_outlives_the_reader_of_its_log(self) -> None:
        cluster = self.enterContext(running_cluster(exporters=1))
        name = validator_name(0)
        cluster.run("stop", "--only", name)
        reading, writing = os.pipe()
        os.close(reading)
        with subprocess.Popen([PLEDGER, "validator", "run", "--config",
                               cluster.folder / name / "validator.toml"], stderr=writing) as part:
            os.close(writing)
            try:
                eventually(lambda: part.poll() is not None
                           or cluster.status()["validators"][0].get("trusted"), "it to be trusted")
                self.assertIsNone(part.poll())
            finally:
                part.terminate()


class ExpiredValidatorsTest(unittest.TestCase):
    def test_status_asks_them_too_and_counts_them_in_no_margin(self) -> None:
        cluster = self.enterContext(running_cluster(exporters=1))

        def status_in_400_days() -> str:
            return subprocess.run([*wrong_clock(400 * 86400), PLEDGER, "cluster", "status",
                                   cluster.folder], capture_output=True, text=True).stdout
        eventually(lambda: all(words in said for said in [status_in_400_days()] for words in (
            "cannot commit. 3 of 3 validators answer, but no relay can connect",
            "its certificate has expired")), "a true status")


def expire(file: Path, authority: Path) -> None:
    key = file.with_suffix(".key")
    run("openssl", "pkey", "-in", file, "-out", key)
    request = run("openssl", "req", "-new", "-key", key, "-subj", "/CN=expired")
    file.with_suffix(".csr").write_text(request)
    run("openssl", "x509", "-req", "-in", file.with_suffix(".csr"), "-CA", authority, "-days", "-1",
        "-out", file)
    file.write_text(file.read_text() + key.read_text())


if __name__ == "__main__":
    unittest.main()
