"""A test cluster's bound on old disks, and what is said when a change of validators caps it."""

import unittest
from contextlib import closing

from local_cluster import LocalCluster, eventually, pledger, validator_name


class OldDisksTest(unittest.TestCase):
    def test_the_proposal_and_the_status_say_that_it_is_capped(self) -> None:
        cluster = self.enterContext(closing(
            LocalCluster(exporters=1, validators=5, options=["--old-disks=2"])))
        cluster.run("start")
        self.assertIn("old disks is 2, so a start after a power cut needs 5", cluster.run("status"))
        proposed = pledger("govern", "propose", "validators", "--remove=validator-04",
                           "--out", cluster.folder / "proposal.json",
                           "--login", cluster.login_file("bank-01"))
        self.assertIn("will cap the bound on old disks at 1", proposed.stdout)
        cluster.run("remove-validator", validator_name(4))
        eventually(lambda: "is 1, to which the smallest set that has voted caps 2"
                   in cluster.run("status"), "the cap")


if __name__ == "__main__":
    unittest.main()
