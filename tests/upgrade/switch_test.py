"""The ledgers and wallets that earlier releases wrote cross the switch to the present format."""

import json
import unittest
from pathlib import Path
from typing import Any

from described import Client
from kept import PARTIES, Revived, audit, order
from local_cluster import SOURCE, eventually
from steady_load import ask, steady_load
from switching import (await_light_feed, books_of, choose_light_feed, confirm_restore,
                       enact_switch, put_back)

BANK, MILL = PARTIES


class SwitchTest(unittest.TestCase):
    def revive(self, release: str) -> None:
        self.fixture = SOURCE / "tests/fixtures" / release
        self.expected = json.loads((self.fixture / "expected.json").read_text())
        self.cluster = self.enterContext(Revived(self.fixture))
        self.mills_folder: Path = self.cluster.login_file(MILL).parent
        choose_light_feed(self.mills_folder)
        self.cluster.start("validator", self.cluster.validator)
        self.bank = self.cluster.start_wallet(BANK)

    def switch_under_load_of(self, party: str) -> None:
        with steady_load(self.cluster, party) as outcomes:
            eventually(lambda: len(outcomes) > 2, "draws before the switch")
            enact_switch(self.bank)
            before = len(outcomes)
            eventually(lambda: len(outcomes) > before + 10, "draws after the switch")
            ask(self.cluster, BANK, "grant", "NEW", "10", "--to", MILL)

    def check_receipts(self, mill: Client, *refs: str) -> None:
        self.bank("checkReceipt", self.expected["receipt"])
        mill("checkReceipt", self.expected["receipt"])
        for ref in refs:
            made = mill("makeReceipt", {"operation": "draw", "ref": ref})
            self.bank("checkReceipt", made["receipt"])
        self.bank("checkExtract", mill("makeExtract", {})["extract"])

    def commit(self, mill: Client, *request: str) -> Any:
        answer = mill("enterRequest", order(*request), wait=60)
        self.assertEqual(answer["status"], "committed")
        return answer

    def spend_every_note(self, mill: Client) -> None:
        await_light_feed(mill)
        eventually(lambda: mill("showBalances")["limit"] == "1005010.00", "the grant")
        self.assertTrue(self.commit(mill, "draw", "INV-1", "1250.50")["repeat"])
        approver = Client(mill.login_file, self.expected["approvers_token"])
        for operation, balance in (("draw", "available"), ("repay", "cash")):
            request = operation, "EVERY-NOTE", mill("showBalances")[balance]
            mill("enterRequest", order(*request))
            approver("approve", {"requests": [order(*request)]})
            self.commit(mill, *request)
        balances = mill("showBalances")
        self.assertEqual((balances["limit"], balances["drawn"]), ("1005010.00", "100.00"))
        self.check_receipts(mill, "INV-1", "PENDING", "EVERY-NOTE")

    def check_the_ledger(self) -> None:
        self.cluster.kill()
        audit(self.cluster.folder)

    def test_the_first_releases_wallet_sleeps_through_both_switches(self) -> None:
        self.revive("0.1")
        self.switch_under_load_of(BANK)
        mill = self.cluster.start_wallet(MILL)
        self.commit(mill, "draw", "PENDING", "11")
        self.spend_every_note(mill)
        self.check_the_ledger()

    def test_the_last_releases_wallet_crosses_at_work_and_its_backup_is_restored(self) -> None:
        self.revive("0.4")
        mill = self.cluster.start_wallet(MILL)
        self.commit(mill, "draw", "PENDING", "11")
        self.assertEqual(mill("showSession")["feed"], "full")
        self.switch_under_load_of(MILL)
        self.spend_every_note(mill)
        books = books_of(mill)

        self.cluster.kill(self.mills_folder)
        put_back(self.fixture / "backup", self.mills_folder)
        mill = self.cluster.start_wallet(MILL)
        self.assertEqual(books_of(mill), books)
        confirm_restore(mill)
        await_light_feed(mill)
        self.assertTrue(self.commit(mill, "draw", "LOAD-0", "1.00")["repeat"])
        self.assertFalse(self.commit(mill, "draw", "RESTORED", "1.00")["repeat"])
        self.check_the_ledger()


if __name__ == "__main__":
    unittest.main()
