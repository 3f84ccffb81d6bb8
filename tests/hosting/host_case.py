"""A cluster whose bank and first exporter run their own wallets, and a host for other exporters."""

import itertools
import time
import unittest
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import Any

from described import Client
from local_cluster import LocalCluster, eventually, pledger
from local_host import LocalHost, order

BANK, LONE = "bank-01", "exporter-0001"
PASSWORD = "a long enough password"


def statement_of(client: Client) -> list[dict[str, Any]]:
    """Without what says where in the ledger each line is."""
    entries = client("showStatement", format="json", **{"from": "2020-01-01"})["entries"]
    return [entry | dict.fromkeys(("sequence", "time", "receipt"))
            | {"payment": entry.get("payment", {}).get("status")} for entry in entries]


class HostCase(unittest.TestCase):
    settings: dict[str, int | str] = {}
    kind = LocalHost
    cluster: LocalCluster
    host: LocalHost
    other_host: LocalHost  # It is not started.
    bank: Client
    unused: Iterator[int]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(closing(LocalCluster(30, options=["--wallets=2"])))
        cls.host = cls.enterClassContext(closing(cls.kind(cls.cluster, "host", **cls.settings)))
        cls.other_host = cls.enterClassContext(closing(LocalHost(cls.cluster, "other")))
        cls.cluster.run("start")
        cls.host.start()
        cls.bank = Client(cls.cluster.login_file(BANK))
        cls.unused = itertools.count(2)

    def new_member(self, label: str) -> Client:
        self.seed = self.host.seed_of_founder(next(self.unused))
        return self.host.add(label, self.seed)

    def commit(self, client: Client, ref: str, amount: str = "1", **more: str) -> None:
        self.assertEqual(client("enterRequest", order(ref, amount, **more), wait=60)["status"],
                         "committed")

    def await_no_lag(self) -> None:
        """Until the host says that the folder has all that has happened so far."""
        since = time.monotonic()
        eventually(lambda: time.monotonic() - since > self.host.metric("backup_lag_seconds"),
                   "the lag to end")

    def govern(self, *words: str | Path) -> str:
        return pledger("govern", *words, "--login", self.bank.login_file).stdout

    def confirm_restore(self, client: Client) -> None:
        eventually(lambda: client.refusal("showBalances")["code"] is None, "it to catch up")
        self.assertEqual(client.refusal("enterRequest", order("TOO-SOON"))["code"], "restored")
        pledger("wallet", "confirm-restore", "--yes", "--login", client.login_file)
