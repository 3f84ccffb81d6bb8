"""Follows every block of founding.md and runbook.md in docs/operators while clerks keep drawing.

RUNBOOK_VALIDATORS sets the size, a multiple of 3 from 6 up.
"""

import itertools
import json
import os
import re
import subprocess
import sys
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from threading import Event

from deployment import Deployment, as_logged, names_of
from failing_group import failing_disk
from local_cluster import SOURCE, eventually
from machine import Machine
from validator_changes import ValidatorChanges
from wallet_group import WalletGroup

CLERKS = 4
FLOODER = r'Mill & "Loom" a/s, \1'
# Its own processes too, so that none outlives a test that is killed.
OWN_MOUNTS = ["unshare", "--map-root-user", "--mount-proc", "--pid", "--kill-child"]
# Otherwise `mount` repeats the owner as seen from outside, whom only root's namespace knows.
RESIZE = "mount --options-mode=ignore -o remount,size="


class RunbookTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cleanup = self.enterContext(ExitStack())
        self.site = Deployment(self.cleanup, int(os.environ.get("RUNBOOK_VALIDATORS", 6)))
        self.refs = itertools.count()
        self.drawn: list[str] = []

    def test_every_procedure_works_and_no_request_is_lost(self) -> None:
        self.site.set_up()
        with self.clerks_at_work():
            for procedure in (self.restart_in_turn, self.lose_a_site, self.replace_a_machine,
                              self.bar_a_flooder, self.renew_certificates,
                              ValidatorChanges(self.site).follow_all,
                              self.restart_without_a_site):
                procedure()
                self.await_commits()
        self.restore_the_wallet()
        self.change_the_banks()
        self.replace_a_leaked_seed()
        self.run_the_wallet_as_a_group()
        missed = {heading for heading, _ in set(Machine.blocks) - Machine.followed}
        followed_elsewhere = {"A full disk", "An act that is out of date", "After a recovery",
                              "Start an archive", "Name the archives", "With every disk lost"}
        self.assertEqual(missed - followed_elsewhere, set())

    def test_a_validator_outlasts_a_full_disk(self) -> None:
        self.assertIn("OWN_MOUNTS", os.environ, "a small disk needs user namespaces")
        validator = self.site.validators[0]
        validator.run("mount -t tmpfs -o size=1200m tmpfs /var/lib/pledger")
        self.cleanup.callback(validator.run, "umount --lazy /var/lib/pledger")
        self.site.set_up()
        with self.clerks_at_work():
            # A tmpfs refuses a size that it has outgrown since it was measured.
            validator.run("for _ in {1..100}; do\n"
                          "  used=$(df --output=used /var/lib/pledger | tail -1)\n"
                          f"  {RESIZE}${{used// /}}k /var/lib/pledger && exit\n"
                          "done; false")
            eventually(lambda: "nearly full" in validator.follow("A full disk"), "the warning")
            self.await_commits()
            validator.run(f"{RESIZE}2g /var/lib/pledger")
            validator.follow("A full disk", 1)
            eventually(lambda: "nearly full" not in validator.follow("A full disk"), "the space")
            self.await_commits()

    @contextmanager
    def clerks_at_work(self) -> Iterator[None]:
        stop = Event()

        def work() -> None:
            while not stop.is_set():
                ref = f"INV-{next(self.refs)}"
                self.site.ask_wallet(f"draw {ref} 1.00")
                self.drawn.append(ref)

        with ThreadPoolExecutor(CLERKS) as pool:
            clerks = [pool.submit(work) for _ in range(CLERKS)]
            try:
                self.await_commits()
                yield
            except BaseException:
                self.site.wallet.switch_off()
                raise
            finally:
                stop.set()
        for clerk in clerks:
            clerk.result()
        self.expect_each_draw_once()

    def await_commits(self) -> None:
        target = len(self.drawn) + 2 * CLERKS
        eventually(lambda: len(self.drawn) >= target, "more commits")

    def expect_each_draw_once(self) -> None:
        balances = json.loads(self.site.ask_wallet("balances"))
        self.assertEqual(balances["drawn"], f"{len(self.drawn)}.00")

    def run_the_wallet_as_a_group(self) -> None:
        group = WalletGroup(self.site)
        group.form()
        with self.clerks_at_work():
            group.renew_certificates()
        group.upgrade()
        group.back_up_and_refuse_to_restore()
        with self.clerks_at_work():
            group.replace_the_leader(self.await_commits)
            self.await_commits()
        group.lose_two()
        self.expect_each_draw_once()

    def restart_in_turn(self) -> None:
        for validator in self.site.validators:
            validator.follow("A rolling restart")

    def lose_a_site(self) -> None:
        validators = self.site.validators
        lost = validators[::3]
        for machine in (*lost, self.site.relays[0]):
            machine.switch_off()
        margin = len(validators) - len(lost) - (len(validators) // 2 + 1)
        self.await_commits()
        self.assertIn(f"{margin} more may fail", validators[1].follow("When a site is lost"))
        self.site.relays[0].run("systemctl start pledger-relay")
        self.bring_back(lost)

    def bring_back(self, validators: list[Machine]) -> None:
        for validator in validators:
            validator.run("systemctl start pledger-validator")
        for validator in validators:
            validator.run('pledger status --ready "$NAME" --wait 120')

    def replace_a_machine(self) -> None:
        old = self.site.validators[1]
        old.switch_off()
        new = self.site.validators[1] = self.site.add_machine(old.variables["NAME"],
                                                              **old.variables)
        new.follow("Replacing a machine")
        self.site.configure(new)
        new.follow("Replacing a machine", 1)

    def bar_a_flooder(self) -> None:
        site, heading = self.site, "A member that floods the ledger"
        relay = site.relays[0]
        flooder = site.add_machine("flooder", HOLDER=FLOODER)
        site.issue("member", flooder)
        certificate = flooder.home / "member.pem"
        eventually(lambda: site.send_nonsense(relay, certificate) == 429, "the limit")
        report = relay.follow(heading)
        self.assertIn(f"member {as_logged(FLOODER)} sent an invalid call", report)
        self.assertNotIn("alder", report)
        site.bar(certificate, FLOODER)
        (relay.home / "barred.txt").write_text('"mill"')
        with self.assertRaises(AssertionError):
            relay.follow("Barring a certificate")
        self.assertEqual(site.send_nonsense(relay, certificate), 403)

    def renew_certificates(self) -> None:
        validator = self.site.validators[2]
        before = (validator.state / "keys/certificate.pem").read_text()
        validator.follow("A validator's certificate")
        validator.follow("A rolling restart")
        self.assertNotEqual((validator.safe / "keys/certificate.pem").read_text(), before)
        for relay in self.site.relays:
            self.site.issue("relay", relay)
            relay.follow("A relay's certificate")

    def restart_without_a_site(self) -> None:
        validators = self.site.validators
        for validator in validators:
            validator.switch_off()
        running = [each for each in validators if each not in validators[::3]]
        for validator in running:
            validator.run("systemctl start pledger-validator")
        eventually(lambda: f"cannot commit. {len(running)} of" in running[0].run(
            "pledger status || :"), "the validators to start")
        self.site.recover(running, "--returning", *names_of(validators[::3]))
        self.await_commits()
        self.site.install_the_act(validators[::3])
        for validator in validators[::3]:
            validator.run('pledger status --ready "$NAME" --wait 120')

    def change_the_banks(self) -> None:
        """The first bank that joins also retires, and its vote is needed for that."""
        site, heading = self.site, "A bank leaves or joins"
        birch = site.admit_a_bank("birch")
        for place in (2, 1):
            site.wallet.follow(heading, place, BANK="birch")
            site.enact_the_proposal(birch)
        birch.switch_off()
        site.wallet.follow(heading, 3)
        self.assertIn(f": {len(self.drawn)}.00", site.wallet.run(
            'export PLEDGER_LOGIN=/var/lib/pledger/wallet/admin.toml\n'
            'pledger total open "$(pledger total list | cut -d" " -f2)" alder-last-*.share'))

    def replace_a_leaked_seed(self) -> None:
        site = self.site
        site.wallet.follow("A leaked seed")
        seeds = set()
        for _ in range(2):  # As after a proposal that another act has voided.
            site.wallet.follow("A leaked seed", 1, ROLE="bank")
            seeds.add((site.wallet.safe / "new/seed").read_text())
        self.assertEqual(len(seeds), 1)
        site.enact_the_proposal()
        site.bar(site.wallet.state / "member.pem", FLOODER, "alder")
        site.wallet.follow("Moving to the new seed")
        with self.assertRaises(AssertionError):
            site.wallet.follow("Moving to the new seed")
        site.wallet.switch_off()
        store = site.wallet.state / "wallet/data"
        (seed,) = site.wallet.safe.glob("old-*/seed")
        site.wallet = site.add_machine("alder", **site.wallet.variables | {"HOLDER": "alder-2"})
        site.configure_wallet()
        site.wallet.follow("Moving to the new seed", 1, STORE=str(store), OLD_SEED=str(seed))
        site.wallet.follow("Start a wallet")
        site.await_wallet()
        site.wallet.follow("Confirming a restore", 1)
        self.assertTrue(json.loads(site.ask_wallet(f"draw {self.drawn[0]} 1.00"))["repeat"])
        self.expect_each_draw_once()

    def lose_the_backups_for_a_while(self) -> None:
        """The wallet starts all the same, and a restore that finds no backup leaves it running."""
        site = self.site
        # Every use of a link to itself fails, as on a stale mount.
        site.wallet.run('mv "$BACKUPS" "$BACKUPS-away" && ln -s "$BACKUPS" "$BACKUPS"')
        site.wallet.run("""sed -i "s|^backup_folder .*|backup_folder = '$BACKUPS'|" """
                        "/var/lib/pledger/wallet/wallet.toml && systemctl restart pledger-wallet")
        site.await_wallet()
        with self.assertRaises(AssertionError):
            site.wallet.follow("Restoring a backup")
        self.assertEqual(list(site.wallet.state.glob("wallet/data-until-*")), [])
        self.expect_each_draw_once()
        site.wallet.run("sed -i /^backup_folder/d /var/lib/pledger/wallet/wallet.toml && "
                        "systemctl restart pledger-wallet")
        site.await_wallet()
        site.wallet.run('rm "$BACKUPS" && mv "$BACKUPS-away" "$BACKUPS"')

    def back_up_to_a_disk_that_drops_writes(self) -> None:
        wallet = self.site.wallet
        rule = wallet.home / "failing"
        rule.write_text("dropped:-backups/.by-hand-")
        variables = dict(setting.split("=", 1) for setting in failing_disk(rule)[1:])
        with self.assertRaisesRegex(AssertionError, "wallet.db differ"):
            wallet.follow("Backing up a wallet", 1, **variables)
        wallet.run('rm -r "$BACKUPS"/.by-hand-* && rmdir "$BACKUPS"')

    def find_half_a_backup(self) -> None:
        wallet = self.site.wallet
        wallet.run('all=("$BACKUPS"/*Z) && cp -a "${all[-1]}" "$BACKUPS/99990101T000000.000Z" && '
                   'truncate -s 8192 "$BACKUPS"/9999*/wallet.db')
        with self.assertRaises(AssertionError):
            wallet.follow("Restoring a backup")
        self.assertEqual(list(wallet.state.glob("wallet/data-until-*")), [])
        self.expect_each_draw_once()
        wallet.run('rm -r "$BACKUPS"/9999*')

    def restore_the_wallet(self) -> None:
        """A command gives up on a wallet that it never reached, so the clerks rest meanwhile."""
        site = self.site
        site.issue("member", site.wallet)
        site.wallet.follow("A wallet's certificates")
        site.await_wallet()
        site.wallet.run('mkdir -p "$BACKUPS"')
        self.back_up_to_a_disk_that_drops_writes()
        site.wallet.follow("Backing up a wallet")
        site.await_wallet()
        site.wallet.follow("Backing up a wallet", 1)
        site.wallet.run('rm -r "$BACKUPS"/*')  # So that a scheduled one is restored below.
        site.wallet.run("systemctl restart pledger-wallet")
        site.wallet.run('for _ in {1..1200}; do ls "$BACKUPS"/* && exit; sleep 0.1; done; exit 1')
        with self.clerks_at_work():
            pass
        site.wallet.switch_off()
        site.wallet = site.add_machine("alder", **site.wallet.variables)
        passphrase = (site.wallet.safe / "passphrase").read_text()
        site.configure_wallet()
        self.assertEqual((site.wallet.safe / "passphrase").read_text(), passphrase)
        site.wallet.follow("Start a wallet")
        site.await_wallet()
        self.expect_each_draw_once()
        self.lose_the_backups_for_a_while()
        self.find_half_a_backup()
        site.wallet.run('mkdir "$BACKUPS/lost+found"')
        site.wallet.follow("Restoring a backup")
        site.await_wallet()
        site.wallet.run("rm -r /var/lib/pledger/wallet/data")
        site.wallet.follow("Restoring a backup")
        site.await_wallet()
        site.wallet.follow("Confirming a restore")
        site.wallet.follow("Confirming a restore", 1)
        self.assertTrue(json.loads(site.ask_wallet(f"draw {self.drawn[-1]} 1.00"))["repeat"])
        self.expect_each_draw_once()


class UnitTest(unittest.TestCase):
    def test_the_wallet_may_write_backups_but_does_not_name_their_mount(self) -> None:
        """systemd starts no unit that names a path which it cannot examine."""
        unit = (SOURCE / "packaging/pledger-wallet.service").read_text()
        (writable,) = re.findall(r"(?m)^\w+Paths=-?(.*)", unit)
        (backups,) = re.findall(r"`BACKUPS`, .* such as `(.*)`",
                                (SOURCE / "docs/operators/runbook.md").read_text())
        self.assertIn(Path(writable), Path(backups).parents)


if __name__ == "__main__":
    if "OWN_MOUNTS" not in os.environ and subprocess.run([*OWN_MOUNTS, "true"]).returncode == 0:
        os.execvpe("unshare", [*OWN_MOUNTS, sys.executable, "-B", *sys.argv],
                   os.environ | {"OWN_MOUNTS": "1"})
    unittest.main()
