"""What a disclosure costs does not grow with the ledger (YEARS-1)."""

import copy
import json
import unittest
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any

from described import Client
from feed_meter import feed_bytes
from local_cluster import LocalCluster, eventually, pledger
from promises.program import configure

DRAW = {"operation": "draw", "ref": "INV-1"}
HISTORY_BYTES = 100_000 * 240  # Of its scan files alone.


@contextmanager
def old_cluster(*options: str) -> Iterator[LocalCluster]:
    """Its first exporter reads the light feed, and its second the full one."""
    options = ("--relays=1", "--light", *options)
    with closing(LocalCluster(2, validators=1, options=options)) as cluster:
        configure(cluster.folder / "wallets/exporter-0002/wallet.toml", feed="full")
        cluster.run("start")
        yield cluster


def pay_and_be_answered(cluster: LocalCluster, party: str) -> Client:
    firm, bank = Client(cluster.login_file(party)), Client(cluster.login_file("bank-01"))
    firm("enterRequest", {**DRAW, "amount": "7.00"}, wait=60)
    bank("enterRequest", {"operation": "grant", "ref": f"MORE-{party}", "amount": "5.00",
                          "counterparty": party}, wait=60)
    return firm


def entries_of(extract: Any) -> list[tuple[str, str]]:
    return [(side, entry["amount"]) for one in extract["transactions"]
            for side in ("requests", "received") for entry in one[side]]


class OldLedgerDisclosureTest(unittest.TestCase):
    def test_receipts_and_extracts_read_no_history(self) -> None:
        with old_cluster("--history-notes=300000") as cluster:
            bank = Client(cluster.login_file("bank-01"))
            for party in ("exporter-0001", "exporter-0002"):
                firm = pay_and_be_answered(cluster, party)
                before = feed_bytes(cluster)
                receipt = firm("makeReceipt", DRAW)["receipt"]
                extract = firm("makeExtract", {})["extract"]
                self.assertEqual(entries_of(extract), [("requests", "7.00"), ("received", "5.00")])
                self.assertEqual(bank("checkReceipt", receipt)["receipt"], receipt)
                self.assertEqual(bank("checkExtract", extract)["extract"], extract)
                firm("checkExtract", bank("makeExtract", {"counterparty": party})["extract"])
                self.assertLess(feed_bytes(cluster) - before, HISTORY_BYTES / 10)

            forgeries: list[Any] = [copy.deepcopy(extract) for _ in range(4)]
            forgeries[0]["rows"].reverse()
            forgeries[1]["rows"].pop()
            forgeries[2]["transactions"][0]["time"] = extract["transactions"][1]["time"]
            forgeries[3]["transactions"][1]["received"][0]["amount"] = "6.00"
            for forged in forgeries:
                self.assertEqual(bank.refusal("checkExtract", forged)["code"], "false_receipt")
            for rows in ([], ["00"], [7], "", None):
                self.assertEqual(bank.refusal("checkReceipt", {**receipt, "rows": rows})["code"],
                                 "bad_document")

    def test_a_statements_check_goes_on_where_the_last_one_ended(self) -> None:
        with old_cluster("--history-notes=300000") as cluster:
            firm = pay_and_be_answered(cluster, "exporter-0002")
            bank = Client(cluster.login_file("bank-01"))
            first = firm("makeFullStatement", {})["statement"]
            asked = {**firm("giveViewingKey"), "seal": str(first["seal"])}
            progress = bank("makeFullStatement", asked, wait=0)
            self.assertLess(0, progress["records_read"])
            self.assertLess(progress["records_read"], progress["records"])

            for verb in ("stop", "start"):
                cluster.run(verb, "--only", "wallets/bank-01")
            later = bank("makeFullStatement", asked, wait=0)
            self.assertGreater(later.get("records_read", progress["records"]),
                               progress["records_read"])
            self.assertEqual(bank("makeFullStatement", asked)["statement"], first)

            firm("enterRequest", {"operation": "repay", "ref": "R", "amount": "1.00"}, wait=60)
            second = firm("makeFullStatement", {})["statement"]
            before = feed_bytes(cluster)
            remade = bank("makeFullStatement", {**asked, "seal": str(second["seal"])})
            self.assertEqual(remade["statement"], second)
            self.assertEqual(bank("makeFullStatement", asked)["later_entries"], 1)
            self.assertLess(feed_bytes(cluster) - before, HISTORY_BYTES)

            for file in (cluster.folder / "wallets/bank-01/data/readings").glob("*/reading.db"):
                file.write_bytes(b"damaged" * 2000)
            self.assertEqual(bank("makeFullStatement", asked)["statement"], first)

    def test_what_came_before_the_switch_is_checked_after_it(self) -> None:
        with old_cluster("--format=3") as cluster:
            firm = pay_and_be_answered(cluster, "exporter-0001")
            old = firm("makeReceipt", DRAW)["receipt"]
            self.assertEqual(old["format"], "pledger-receipt/1")  # Release 0.6 can check it.

            login = ("--login", cluster.login_file("bank-01"))
            proposal, signature = cluster.folder / "proposal.json", cluster.folder / "signed.json"
            pledger("govern", "propose", "new-format", "4", "--out", proposal, *login)
            pledger("govern", "sign", proposal, "--out", signature, *login)
            pledger("govern", "enact", proposal, signature, *login)
            eventually(lambda: firm("showGovernance")["ledger_format"] == 4, "the switch")

            new = firm("makeReceipt", DRAW)["receipt"]
            self.assertEqual(new["format"], "pledger-receipt/2")
            for receipt in (old, new):
                file = cluster.folder / "receipt.json"
                file.write_text(json.dumps(receipt))
                self.assertIn("is true", pledger("disclose", "check-receipt", file, *login).stdout)
            self.assertEqual(list(cluster.folder.glob("wallets/*/data/readings/*")), [])


if __name__ == "__main__":
    unittest.main()
