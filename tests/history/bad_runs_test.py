"""Every one of seven real validators with coded history has rotted nullifiers at once."""

import unittest
from contextlib import closing
from pathlib import Path

from local_cluster import LocalCluster, eventually, pledger, validator_name
from steady_load import ask, history_of, steady_load

VALIDATORS = 7
MOST_DRAWS = 5000  # Several segments and a window of seals, at any speed.
CLERK, RESTORED = "exporter-0001", "exporter-0002"


def first_whole_seal(folders: list[Path]) -> int:
    return min(int(file.name.removeprefix("seals-"))
               for data in folders for file in data.glob("seals-*"))


class BadRunsTest(unittest.TestCase):
    def test_the_ledger_goes_on_from_its_shards(self) -> None:
        options = ["--history-notes=60000", "--whole-history-mib=0"]
        cluster = self.enterContext(
            closing(LocalCluster(exporters=2, validators=VALIDATORS, options=options)))
        cluster.run("start")
        names = [validator_name(one) for one in range(VALIDATORS)]
        folders = [cluster.folder / name / "data" for name in names]
        ask(cluster, RESTORED, "draw", "OLD-1", "123.45")
        history = history_of(cluster, RESTORED)
        sealed_by = max(one["seal"] for one in cluster.status()["validators"]) + 1
        with steady_load(cluster, CLERK) as outcomes:
            while first_whole_seal(folders) <= sealed_by:
                self.assertLess(draws := len(outcomes), MOST_DRAWS, "the old draw is still whole")
                eventually(lambda: len(outcomes) > draws, "another draw")

        cluster.run("stop", "--only", *names)
        for run in (file for data in folders for file in data.glob("spent-*")):
            with run.open("r+b") as file:
                file.seek(100)
                file.write(b"rot")
        cluster.run("start", "--only", *names)
        self.assertIn("the nullifiers are made again", cluster.logs())

        cluster.rebuild_wallet(RESTORED)
        self.assertEqual(history_of(cluster, RESTORED), history)
        pledger("wallet", "confirm-restore", "--yes", "--login", cluster.login_file(RESTORED))
        self.assertEqual(ask(cluster, RESTORED, "draw", "NEW-1", "1.00")["status"], "committed")
        eventually(lambda: not any(cluster.folder.glob("*/*/data/kept-*")), "the bad runs to go")
        cluster.run("stop")
        audit = pledger("audit", *folders, "--genesis", cluster.folder / "genesis")
        self.assertIn("is sound", audit.stdout + audit.stderr)


if __name__ == "__main__":
    unittest.main()
