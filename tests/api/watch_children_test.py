"""The wrapper of the tests of real processes notices a crash that the test itself does not."""

import os
import signal
import sys
import unittest
from pathlib import Path

from local_cluster import SOURCE, eventually, running_cluster
from promises.program import run_exiting


def end_a_wallet(number: int) -> None:
    with running_cluster(exporters=1) as cluster:
        os.kill(cluster.status()["wallets"][0]["pid"], number)
        eventually(lambda: not cluster.status()["wallets"][0]["pid"], "the wallet to end")


class WatchChildrenTest(unittest.TestCase):
    def watch(self, number: signal.Signals, exits: int) -> str:
        return run_exiting(exits, SOURCE / "tests/watch_children", sys.executable, "-B",
                           Path(__file__), str(number.value)).stderr

    def test_a_crash_or_a_broken_invariant_fails_the_test(self) -> None:
        self.assertIn("AddressSanitizer: SEGV", self.watch(signal.SIGSEGV, exits=1))
        self.assertIn("AddressSanitizer: ABRT", self.watch(signal.SIGABRT, exits=1))

    def test_a_kill_does_not(self) -> None:
        self.watch(signal.SIGKILL, exits=0)


if __name__ == "__main__":
    if sys.argv[-1].isdigit():
        end_a_wallet(int(sys.argv[-1]))
    else:
        unittest.main()
