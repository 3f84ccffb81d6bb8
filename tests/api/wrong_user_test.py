"""An operator's command is run as root, while the wallet belongs to another user."""

import os
import subprocess
import unittest
from contextlib import closing
from pathlib import Path

from bank_clerks import BANK
from local_cluster import LocalCluster
from promises.program import PLEDGER

NOBODY = 65534


class WrongUserTest(unittest.TestCase):
    def test_no_command_leaves_files_that_the_wallet_cannot_read(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(1, 20, validators=1)))
        folder = cluster.login_file(BANK).parent
        try:
            for path in [folder, *folder.rglob("*")]:
                os.chown(path, NOBODY, NOBODY)
        except OSError:
            self.skipTest("only root can give files to another user")

        def contents() -> dict[Path, bytes]:
            return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}
        before, into = contents(), str(cluster.folder / "members")
        for command in [["reset-admin"], ["reset-admin", "--restored"], ["end-approvals"],
                        ["renew"], ["group", "go-alone", "--accept-loss"],
                        ["group", "form", "--members", "a:1,b:1,c:1", "--into", into],
                        ["group", "replace", "--member", "1", "--address", "b:1", "--into", into]]:
            with self.subTest(command):
                done = subprocess.run(
                    [PLEDGER, "wallet", *command, "--config", folder / "wallet.toml"],
                    capture_output=True, text=True)
                self.assertEqual(done.returncode, 1)
                self.assertIn("after `sudo -u nobody`", done.stderr)
                self.assertTrue(contents() == before)


if __name__ == "__main__":
    unittest.main()
