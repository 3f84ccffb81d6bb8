"""A host that is left or lost."""

import re
import shutil
import sys
import unittest
from pathlib import Path

from described import Client
from host_case import LONE, PASSWORD, HostCase, statement_of
from local_cluster import SOURCE, eventually, pledger, reserve_address
from local_host import DOMAIN, call, order, stranger_at
from promises.program import serve

sys.path.append(str(SOURCE / "tests/runbook"))
from machine import Machine  # noqa: E402


class LostTest(HostCase):
    settings = {"backup_interval_ms": 1000, "mail_backup_interval_ms": 1000}

    def take_new_key(self, member: Client, old_key: Path, folder: Path) -> None:
        name = member("showSession")["party"]["name"]
        pledger("member", "lock", "--login", member.login_file)
        pledger("member", "keys", "--dir", folder, "--name", name, "--role", "exporter",
                "--replaces", old_key)
        proposal = folder / "proposal.json"
        pledger("govern", "propose", "new-key", folder / "new-key.json", "--out", proposal,
                "--login", member.login_file)
        pledger("govern", "consent", proposal, "--login", member.login_file)
        self.govern("sign", proposal, "--out", folder / "signature")
        self.govern("enact", proposal, folder / "signature")

    def run_own_wallet(self, folder: Path, seed: Path, backup: bytes = b"") -> Client:
        pledger("wallet", "init", folder, "--seed-file", seed, "--host", "127.0.0.1",
                "--listen", reserve_address(self.cluster.ports),
                "--passphrase-file", folder.with_suffix(".passphrase"),
                "--charter", self.cluster.folder / "charter", "--relay", *self.host.relays,
                "--relay-authority", self.cluster.folder / "relays/00/office-certificate.pem",
                "--relay-certificate", self.cluster.login_file(LONE).with_name("member.pem"))
        if backup:
            (folder / "data/wallet.db").write_bytes(backup)
            pledger("wallet", "reset-admin", "--restored", "--config", folder / "wallet.toml")
        wallet = self.enterContext(serve("wallet", folder / "wallet.toml", folder / "log"))
        self.addCleanup(wallet.terminate)
        client = Client(folder / "admin.toml")
        eventually(lambda: "caught up" in (folder / "log").read_text(), "it to catch up")
        return client

    def test_a_member_leaves_for_its_own_machine_with_its_sheet_and_a_backup(self) -> None:
        old = self.new_member("homeward")
        home = self.cluster.folder / "own"
        home.mkdir()
        sheet = home / "recovery-sheet.txt"
        sheet.write_text(f"Recovery code (your seed):\n{self.seed.read_text()}\n\n"
                         f"Viewing key:\n{old('giveViewingKey')['viewing_key']}\n")
        self.commit(old.hire("ana", "enter"), "INV-1", "5")
        self.assertEqual(old("showBalances")["drawn"], "5.00")
        backup = old("downloadBackup")
        self.commit(old, "INV-2", "6")

        moved = self.run_own_wallet(home / "moved", sheet, backup)
        self.assertEqual([each["entered_by"] for each in statement_of(moved)[-2:]], ["ana", None])
        self.take_new_key(moved, sheet, home / "new")
        eventually(lambda: self.host.members()["homeward"]["stage"] == "left", "the host to see it")
        self.assertEqual(old.refusal("enterRequest", order("THEFT"))["code"], "locked")
        renewed = self.run_own_wallet(home / "renewed", home / "new/seed")
        self.confirm_restore(renewed)
        self.commit(renewed, "INV-3", "7")
        self.assertEqual(renewed("showBalances")["drawn"], "18.00")
        self.assertNotIn("INV-3", str(old("showHistory")))

    def test_a_member_leaves_with_no_help_from_its_host(self) -> None:
        old = self.new_member("leaver")
        self.commit(old, "INV-1", "5")
        self.assertEqual(old("showBalances")["drawn"], "5.00")
        home = self.other_host.home
        (home / "wallet.db").write_bytes(old("downloadBackup"))
        (home / "viewing-key").write_text(old("giveViewingKey")["viewing_key"])
        self.commit(old, "INV-2", "6")
        self.host.close()

        self.other_host.start()
        moved = self.other_host.add("moved", self.seed, "--backup", home / "wallet.db")
        self.assertEqual([each["entered_by"] for each in statement_of(moved)[-2:]],
                         ["admin", None])
        self.take_new_key(moved, home / "viewing-key", home / "new")
        renewed = self.other_host.add("renewed", home / "new/seed")
        eventually(lambda: renewed("showSession")["restored"], "its history")
        self.confirm_restore(renewed)
        self.commit(renewed, "INV-3", "7")
        self.assertEqual(renewed("showBalances")["drawn"], "18.00")

        self.host.start()
        self.assertEqual(old.refusal("enterRequest", order("THEFT"))["code"], "locked")
        self.assertNotIn("INV-3", str(old("showHistory")))
        self.assertEqual(self.host.members()["leaver"]["stage"], "left")
        self.host.operate("remove", "leaver")
        self.assertEqual(old.refusal("showHistory")["code"], "not_found")

    def test_the_manual_brings_a_lost_host_back_from_its_backups(self) -> None:
        page = (SOURCE / "docs/operators/hosting.md").read_text()
        root = self.cluster.folder / "machine"

        def follow(heading: str) -> Machine:
            machine = Machine(root, self.cluster.folder / "safe", DOMAIN=DOMAIN,
                              LISTEN=self.host.listen, METRICS=self.host.metrics_listen)
            self.addCleanup(machine.switch_off)
            machine.receive(self.cluster.folder / "charter", self.host.home / "member.pem")
            shutil.copy(self.cluster.folder / "relays/00/office-certificate.pem",
                        machine.home / "office.crt")
            (machine.home / "relays.txt").write_text("\n".join(self.host.relays))
            machine.run(re.findall(r"(?s)```sh\n(.*?)```", page.split(f"## {heading}\n")[1])[0])
            eventually(lambda: self.host.watch("/readyz") == "ready\n", "the host")
            return machine
        self.host.close()
        self.addCleanup(self.host.start)
        self.addCleanup(setattr, self.host, "folder", self.host.folder)
        self.host.folder = root / "var/lib/pledger/host"
        machine = follow("Setting up a host")
        by_operator, by_sheet = self.new_member("by-operator"), self.new_member("by-sheet")
        for member in (by_operator, by_sheet):
            self.commit(member.hire("ana", "enter"), "BACKED-UP", "5")
        eventually(lambda: all(each["backup"] for each in self.host.members().values()), "backups")
        self.commit(by_operator, "AFTERWARDS", "6")
        machine.switch_off()
        shutil.rmtree(root)

        follow("A lost host")
        self.host.operate("reset-admin", "by-operator", "--out", root / "admin.toml")
        restored = Client(root / "admin.toml")
        self.confirm_restore(restored)
        self.assertTrue(restored("enterRequest", order("AFTERWARDS", "6"))["repeat"])
        self.commit(restored, "NEW", "7")
        self.assertEqual(restored("showBalances")["drawn"], "18.00")

        browser = stranger_at(self.host, "by-sheet")
        recovery = {"sheet": self.seed.read_text(), "new_password": PASSWORD}
        eventually(lambda: call(browser, "POST", "/v1/session/recovery", recovery)[0] == 202, "it")
        call(browser, "POST", "/v1/session", {"name": "admin", "password": PASSWORD})
        (root / "sheet.toml").write_text(re.sub(
            r'(?m)^token = .*', f'token = "{browser("issueToken", name="admin")["token"]}"',
            (root / "admin.toml").read_text().replace("by-operator.", "by-sheet.")))
        self.confirm_restore(Client(root / "sheet.toml"))
        self.commit(browser, "NEW", "7")
        self.assertEqual(browser("showBalances")["drawn"], "12.00")


if __name__ == "__main__":
    unittest.main()
