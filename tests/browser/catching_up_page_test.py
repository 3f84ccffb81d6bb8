"""What a light wallet's clerks see while it reads a long ledger through a slow relay."""

import subprocess
import unittest

from clerk_case import ClerkCase
from local_cluster import pledger
from promises.program import PLEDGER, configure

MILL = "exporter-0001"
TIME_LEFT = r"; about \d+ (seconds|minutes|hours) left"


class CatchingUpPageTest(ClerkCase):
    exporters = 1
    options = ("--light", "--relays=1", "--history-notes=60000")

    def restart_relay(self, feed_mbit: int) -> None:
        self.cluster.run("stop", "--only=relays/00")
        configure(self.cluster.folder / "relays/00/relay.toml", feed_mbit=feed_mbit)
        self.cluster.run("start", "--only=relays/00")

    def test_a_restore_shows_its_progress_and_the_time_left(self) -> None:
        login = self.cluster.login_file(MILL)
        self.cluster.run("stop", f"--only=wallets/{MILL}")
        self.restart_relay(feed_mbit=2)
        for file in login.parent.glob("data/wallet.db*"):
            file.unlink()
        pledger("wallet", "reset-admin", "--config", login.with_name("wallet.toml"))
        progress = rf"\d+ of \d+ records read, and \d+ fetched{TIME_LEFT}"
        command = [PLEDGER, "wallet", "draw", "FIRST", "5", f"--login={login}"]
        with (self.cluster.wallet_run_by_hand(login.parent),
              subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                               text=True) as draw):
            try:
                assert draw.stderr
                self.assertRegex(next(line for line in draw.stderr if " left" in line), progress)
                self.start_as(MILL)
                self.page.expect(progress, ".banner.trouble")
                self.page.look("restoring")
                self.assertRegex(pledger("wallet", "balances", "--login", login, exits=1).stderr,
                                 progress)
                self.restart_relay(feed_mbit=0)
                self.assertIn("confirm-restore", draw.communicate()[1])
                self.command("wallet", "balances")
            finally:
                draw.kill()


if __name__ == "__main__":
    unittest.main()
