"""An extract with too many transactions says where to cut it."""

import unittest

from described import Client
from local_cluster import running_cluster


class LongExtractTest(unittest.TestCase):
    def test_the_cut_leaves_parts_that_fit(self) -> None:
        with running_cluster(exporters=1, proving_ms=1) as cluster:
            mill = Client(cluster.login_file("exporter-0001"))

            def draw(ref: str) -> None:
                mill("enterRequest", {"operation": "draw", "ref": ref, "amount": "1"}, wait=60)

            for number in range(200):
                draw(f"early-{number}")
            mill("showStatement")  # It waits for a new seal, so the last draw has one of its own.
            draw("late")
            refusal = mill.refusal("makeExtract", {})
            [cut] = refusal["cuts"]
            self.assertRegex(refusal["message"], "201 transactions.* 2 parts")
            self.assertEqual(len(mill("showStatement", until=cut)["entries"]), 1 + 200)
            [last] = mill("makeExtract", {"from": cut})["extract"]["transactions"]
            self.assertEqual(last["requests"][0]["ref"], "LATE")


if __name__ == "__main__":
    unittest.main()
