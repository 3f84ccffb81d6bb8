"""Files that others wrote, as the wallet reads them and as lxml does."""

import unittest
from collections import Counter
from decimal import Decimal
from pathlib import Path
from typing import Any

from lxml import etree

from bank_clerks import BANK
from described import Client
from local_cluster import running_cluster
from hub.payment_hub import OWN_ACCOUNT, debians_files, own_files


def sums_in(document: Any) -> dict[str, Decimal]:
    sums: dict[str, Decimal] = {}
    for entry in document.iterfind(".//{*}Ntry"):
        amount = entry.find("{*}Amt")
        sign = 1 if entry.findtext("{*}CdtDbtInd") == "CRDT" else -1
        sums[amount.get("Ccy")] = sums.get(amount.get("Ccy"), 0) + sign * Decimal(amount.text)
    return sums


def sums_of(movements: list[Any]) -> dict[str, Decimal]:
    sums: dict[str, Decimal] = {}
    for one in movements:
        sign = 1 if one["direction"] == "credit" else -1
        sums[one["currency"]] = sums.get(one["currency"], 0) + sign * Decimal(one["amount"])
    return sums


class BanksFilesTest(unittest.TestCase):
    def check(self, hub: Client, file: Path) -> None:
        document = etree.parse(str(file))
        items = hub("previewBankFile", file.read_bytes())["items"]
        movements = [one["movement"] for one in items if "movement" in one]
        self.assertEqual(sums_of(movements), sums_in(document))
        self.assertGreaterEqual(len(movements), len(document.findall(".//{*}Ntry")))
        self.assertEqual(
            Counter(one["status"]["code"] for one in items if "status" in one),
            Counter(one.text for one in document.iter("{*}GrpSts", "{*}PmtInfSts", "{*}TxSts")))
        self.assertTrue(items)
        hub("readBankFile", file.read_bytes())
        again = hub("readBankFile", file.read_bytes())
        self.assertEqual(again["repeated"] + again["noted"], len(items))

    def test_each_is_read_whole_and_changes_nothing_a_second_time(self) -> None:
        files = [file for folder in (debians_files(), own_files()) if folder
                 for file in sorted(folder.glob("*.xml"))]
        if not files:
            self.skipTest("there are no files to try")
        admin = Client(self.enterContext(running_cluster(exporters=1)).login_file(BANK))
        admin("setHub", {"accounts": [OWN_ACCOUNT]})
        hub = admin.hire("hub", "settle")
        for file in files:
            with self.subTest(file.name):
                self.check(hub, file)
        self.assertEqual(hub("listBankEntries")["counts"]["booking"], 0)


if __name__ == "__main__":
    unittest.main()
