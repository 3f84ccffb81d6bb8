"""Passphrases that come from a command, and changes of them, on real processes."""

import os
import re
import shutil
import subprocess
import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from described import Client
from local_cluster import SOURCE, LocalCluster, eventually, group_status, pledger, running_cluster
from local_host import LocalHost, order
from manual_pages import play_beside
from promises.program import configure

EXPORTER = "exporter-0001"
COMMAND = "echo the passphrase from a KMS"


def use_command(config: Path) -> None:
    configure(config, passphrase_file="", passphrase_command=COMMAND)


def change(kind: str, config: Path, old: Path, exits: int = 0) -> str:
    done = pledger(kind, "change-passphrase", "--config", config, "--old-passphrase-file", old,
                   exits=exits)
    return done.stderr if exits else done.stdout


class WrappedKeysTest(unittest.TestCase):
    def commit(self, client: Client, ref: str) -> None:
        eventually(lambda: client.refusal("enterRequest", order(ref))["code"] is None, "an entry")
        self.assertEqual(client("enterRequest", order(ref), wait=60)["status"], "committed")

    def test_the_manuals_commands_print_what_it_says(self) -> None:
        cluster = self.enterContext(running_cluster(exporters=1))
        page = (SOURCE / "docs/integrators/wrapped-keys.md").read_text()
        self.assertEqual(*play_beside(cluster, page))

    def test_the_manuals_commands_serve_settings_that_name_no_command(self) -> None:
        """SAFE-1. Release 0.6 wrote such files."""
        cluster = self.enterContext(running_cluster(exporters=1))
        for config in ("wallets/bank-01/wallet.toml", "validators/00/validator.toml"):
            path = cluster.folder / config
            path.write_text(re.sub(r"(?m)^passphrase_command = .*\n", "", path.read_text()))
        page = (SOURCE / "docs/integrators/wrapped-keys.md").read_text()
        self.assertEqual(*play_beside(cluster, page))

    def test_no_block_of_the_manual_removes_a_passphrase_after_a_failed_change(self) -> None:
        """SAFE-1. Every program but `sed` and `rm` is a stand-in, and the change fails."""
        top = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder := top / "run/wallets/bank-01").mkdir(parents=True)
        stand_ins = ('pledger() { [ "$2" != change-passphrase ]; }; softhsm2-util() { :; }\n'
                     f"pkcs11-tool() {{ cat; }}; bank={folder}\n")
        blocks = [block for page in SOURCE.glob("docs/**/*.md")
                  for block in re.findall(r"(?s)```sh\n(.*?)```", page.read_text())
                  if "--old-passphrase-file" in block]
        self.assertEqual(len(blocks), 2)
        for block in blocks:
            for name in ("passphrase", "wallet.toml"):
                (folder / name).write_text("passphrase_file = 'passphrase'\n")
            subprocess.run(["bash", "-c", stand_ins + block], cwd=top, stdin=subprocess.DEVNULL,
                           capture_output=True, check=False)
            self.assertTrue((folder / "passphrase").exists(), block)

    def test_a_change_moves_every_backup_of_its_seed_or_else_nothing(self) -> None:
        """SAFE-1."""
        cluster = self.enterContext(closing(LocalCluster(1, validators=1)))
        folder = cluster.login_file(EXPORTER).parent
        config, old = folder / "wallet.toml", folder / "passphrase"
        seed_file = folder / "data/seed.sealed"
        (backups := cluster.folder.parent / "backups").mkdir()
        configure(config, backup_folder=str(backups))
        cluster.run("start")
        eventually(lambda: list(backups.glob("2*")), "a scheduled backup")
        cluster.run("stop")
        (backup,) = backups.glob("2*")
        shutil.copytree(backup, away := cluster.folder.parent / "kept-elsewhere")
        (anothers := backups / "anothers").mkdir()
        shutil.copy(cluster.login_file("bank-01").parent / "data/seed.sealed", anothers)
        pledger("wallet", "reset-admin", "--beside", "--config", config)  # It seals afresh.
        before = seed_file.read_bytes()
        use_command(config)

        backups.rename(unmounted := backups.with_name("unmounted"))
        backups.mkdir()
        self.assertIn("may not be mounted", change("wallet", config, old, exits=1))
        unmounted.replace(backups)
        (unreadable := backups / "unreadable/seed.sealed").mkdir(parents=True)
        self.assertIn("Nothing was changed", change("wallet", config, old, exits=1))
        unreadable.rmdir()
        self.assertEqual(seed_file.read_bytes(), before)

        said = change("wallet", config, old)
        self.assertIn("changed: 1", said)
        self.assertIn(f"needs the new passphrase for it: {backup}", said)
        self.assertIn(f"either passphrase: {anothers}", said)
        late = away.rename(backups / "brought-back")
        self.assertIn("changed: 1", change("wallet", config, old))
        for each in (backup, late):
            pledger("wallet", "check", "--config", config, "--backup", each)

    def test_a_change_leaves_the_backups_of_another_copy_and_names_all(self) -> None:
        """SAFE-1. The two copies share a backup folder and a passphrase."""
        cluster = self.enterContext(closing(LocalCluster(1, validators=1)))
        folder = cluster.login_file(EXPORTER).parent
        config, old = folder / "wallet.toml", folder / "passphrase"
        (backups := cluster.folder.parent / "backups").mkdir()
        configure(config, backup_folder=str(backups))
        second = shutil.copytree(folder, folder.with_name("second")) / "wallet.toml"
        pledger("wallet", "reset-admin", "--beside", "--config", second)
        cluster.run("start")
        eventually(lambda: list(backups.glob("2*")), "a scheduled backup")
        cluster.run("stop")
        (backup,) = backups.glob("2*")

        use_command(second)
        said = change("wallet", second, old)
        pledger("wallet", "check", "--config", config, "--backup", backup)
        self.assertIn(f"another copy of this wallet made it: {backup}\n", said)
        use_command(config)
        self.assertIn(f"Changed: {backup}\n", change("wallet", config, old))
        pledger("wallet", "check", "--config", config, "--backup", backup)

    def test_a_wallet_its_backups_and_a_validator_go_on_under_a_new_passphrase(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(1, validators=1)))
        folder = cluster.login_file(EXPORTER).parent
        config, old = folder / "wallet.toml", folder / "passphrase"
        (backups := cluster.folder.parent / "backups").mkdir()
        configure(config, backup_folder=str(backups))
        cluster.run("start")
        admin = Client(cluster.login_file(EXPORTER))
        self.commit(admin, "BEFORE")
        admin("backUp")
        eventually(lambda: list(backups.glob("2*")), "a scheduled backup")
        original = config.read_text()
        use_command(config)
        self.assertIn("stop it", change("wallet", config, old, exits=1))
        cluster.run("stop")

        seed_file = folder / "data/seed.sealed"
        before = seed_file.read_bytes()
        self.assertIn("does not decrypt", change("wallet", config, cluster.login_file(
            "bank-01").with_name("passphrase"), exits=1))
        self.assertIn("changed: 2", change("wallet", config, old))
        after = seed_file.read_bytes()
        seed_file.write_bytes(before)  # As if it had been killed before its last step.
        change("wallet", config, old)
        change("wallet", config, old)
        self.assertEqual(seed_file.read_bytes(), after)
        (stale := folder / "old.toml").write_text(original)
        for backup in (*backups.glob("2*"), *folder.glob("data/backups/*")):
            pledger("wallet", "check", "--config", config, "--backup", backup)
            pledger("wallet", "check", "--config", stale, "--backup", backup, exits=1)

        validator = cluster.folder / "validators/00/validator.toml"
        secrets = validator.parent / "keys/secrets"
        plain = secrets.read_bytes()
        use_command(validator)
        refusal = pledger("validator", "check", "--config", validator, exits=1).stderr
        self.assertIn("no passphrase yet", refusal)
        pledger("validator", "change-passphrase", "--config", validator)
        self.assertNotIn(plain[1:17], secrets.read_bytes())
        cluster.run("start")
        self.commit(admin, "AFTER")
        self.assertFalse(admin("showSession")["restored"])
        configure(validator, passphrase_command="")
        pledger("validator", "change-passphrase", "--config", validator,
                "--old-passphrase-command", COMMAND)
        self.assertEqual(secrets.read_bytes(), plain)

    def test_a_group_changes_one_member_at_a_time_and_a_host_is_rebuilt(self) -> None:
        options = ["--wallets=0", "--relays=1", f"--group={EXPORTER}"]
        cluster = self.enterContext(closing(LocalCluster(2, validators=1, options=options)))
        host = self.enterContext(closing(LocalHost(cluster)))
        cluster.run("start")
        admin = Client(cluster.login_file(EXPORTER))
        authority = admin.login_file.with_name("authority.pem")
        folders = sorted(cluster.folder.glob(f"wallets/{EXPORTER}*"))
        for folder in folders:
            eventually(lambda: group_status(admin.address, authority).get("may_fail") == 1, "all")
            use_command(config := folder / "wallet.toml")
            self.assertIn("stop it", change("wallet", config, folder / "passphrase", exits=1))
            cluster.run("stop", "--only", f"wallets/{folder.name}")
            change("wallet", config, folder / "passphrase")
            cluster.run("start", "--only", f"wallets/{folder.name}")
        self.commit(admin, "IN-A-GROUP")
        self.assertEqual(len({(one / "data/seed.sealed").read_bytes() for one in folders}), 1)

        host.start()
        member = host.add("firm", host.seed_of_founder(2))
        eventually(lambda: list(host.backups.glob("members/firm/2*")), "a backup")
        use_command(config := host.folder / "host.toml")
        self.assertIn("stop it", change("host", config, host.home / "passphrase", exits=1))
        host.close()
        self.assertIn("changed: 1", change("host", config, host.home / "passphrase"))
        host.start()
        self.commit(member, "AT-A-HOST")
        host.close()
        at = host.options.index("--passphrase-file")
        host.options[at:at + 2] = ["--passphrase-command", COMMAND]
        pledger("host", "rebuild", host.home / "rebuilt", *host.options)
        self.assertTrue((host.home / "rebuilt/data/members/firm").exists())

    def test_a_new_wallet_needs_no_file_and_root_runs_no_other_users_command(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(1, validators=1)))
        folder = cluster.folder.parent / "new"
        ways = ["--charter", str(cluster.folder / "charter"), "--validator", "127.0.0.1:1"]
        pledger("wallet", "init", folder, *ways, exits=106)
        pledger("wallet", "init", folder, *ways, "--passphrase-command", "exit 1", exits=1)
        pledger("wallet", "init", folder, *ways, "--passphrase-command", COMMAND)
        config = folder / "wallet.toml"
        pledger("wallet", "seed", "--config", config)
        if os.geteuid() == 0:
            configure(config, passphrase_command=f"touch {folder}/ran; {COMMAND}")
            os.chown(config, 65534, 65534)
            self.assertIn("sudo -u", pledger("wallet", "seed", "--config", config, exits=1).stderr)
            self.assertFalse((folder / "ran").exists())


if __name__ == "__main__":
    unittest.main()
