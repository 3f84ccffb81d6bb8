"""Real validators call off an addition, and shrink to a size that it would have ruled out."""

import unittest
from contextlib import closing

from local_cluster import LocalCluster, eventually, pledger, reserve_address, validator_name


class NoShowsTest(unittest.TestCase):
    def test_they_are_removed_and_the_ledger_passes_its_audit(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(exporters=1, banks=1, validators=5)))
        cluster.run("start")
        names = [f"absent-{number}" for number in range(4)]
        additions: list[str] = []
        for name in names:
            keys = cluster.folder / name
            pledger("validator", "keys", "--dir", keys, "--name", name, "--operator", name)
            additions += ["--add", str(keys / "validator.json"),
                          reserve_address(cluster.ports), reserve_address(cluster.ports)]

        def await_set(members: str, voters: int) -> None:
            line = f"the validators are now {members}, of whom {voters} vote"
            log = cluster.folder / validator_name(0) / "log"
            eventually(lambda: line in log.read_text(), line)

        cluster.run("change-validators", *additions)
        await_set("0, 1, 2, 3, 4, 5, 6, 7, 8", voters=5)
        eventually(lambda: "absent-0 has yet to catch up" in cluster.run("status"), "the admission")
        leavers = [*names, "validator-03", "validator-04"]  # A set of nine must keep four.
        cluster.run("change-validators", *(f"--remove={name}" for name in leavers))
        await_set("0, 1, 2", voters=3)
        eventually(lambda: "changing" not in cluster.run("status"), "the change to end")
        cluster.run("add-validator")
        await_set("0, 1, 2, 9", voters=4)
        cluster.run("remove-validator", validator_name(2))
        cluster.run("stop")
        audit = pledger("audit", cluster.folder / validator_name(0) / "data",
                        "--genesis", cluster.folder / "genesis")
        self.assertIn("is sound", audit.stdout)


if __name__ == "__main__":
    unittest.main()
