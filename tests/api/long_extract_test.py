"""A long statement is streamed, and an extract with too many transactions says where to cut it."""

import unittest

from described import Client
from local_cluster import eventually, running_cluster


class LongExtractTest(unittest.TestCase):
    def test_a_streamed_statement_is_the_same_from_the_store_and_the_ledger(self) -> None:
        with running_cluster(exporters=1, proving_ms=0) as cluster:
            party = Client(cluster.login_file("exporter-0001"))
            rows = "".join(f"R{row},draw,0.01\n" for row in range(3000))
            file = party("beginImport", f"reference,operation,amount\n{rows}".encode())["id"]
            eventually(lambda: party("showImport", id=file)["committed"] == 3000, "the rows")
            own = party("makeFullStatement", {})["statement"]
            self.assertEqual(sum("ref" in entry for entry in own["entries"]), 3000)
            asked = {**party("giveViewingKey"), "seal": str(own["seal"])}
            self.assertEqual(party("makeFullStatement", asked)["statement"], own)
            asked["seal"] = str(own["seal"] + 10_000)
            self.assertEqual(party.refusal("makeFullStatement", asked)["code"], "not_found")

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
