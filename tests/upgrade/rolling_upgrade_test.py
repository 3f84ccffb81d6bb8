"""A cluster under load moves to a release with a changed message, one validator at a time."""

import unittest
from contextlib import closing
from pathlib import Path

from local_cluster import LocalCluster, eventually
from promises.program import PLEDGER, run_exiting
from steady_load import steady_load

NEXT = Path(PLEDGER).parent / "next/pledger"
VALIDATORS = [f"validators/{one:02}" for one in range(3)]


class RollingUpgradeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(exporters=1)))
        self.cluster.run("start")

    def restart_each_with(self, program: str | Path) -> None:
        """With one of three stopped, the other two commit only if they understand each other."""
        for validator in VALIDATORS:
            eventually(lambda: self.cluster.status()["may_fail"] == 1, "every validator to count")
            self.cluster.run("stop", "--only", validator)
            run_exiting(0, program, "cluster", "start", self.cluster.folder, "--only", validator)

    def test_an_upgrade_and_its_rollback_fail_no_request(self) -> None:
        with steady_load(self.cluster, "exporter-0001"):
            self.restart_each_with(NEXT)
            eventually(lambda: self.cluster.logs().count("speaks the next version") == 3,
                       "all to use the changed message")
            self.restart_each_with(PLEDGER)
        self.assertNotIn("refused a message", self.cluster.logs())


if __name__ == "__main__":
    unittest.main()
