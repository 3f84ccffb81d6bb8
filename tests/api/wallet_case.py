"""Tests that stop, start and damage a wallet, and so each get one of their own."""

import unittest
from pathlib import Path

from described import Client
from local_cluster import LocalCluster, running_cluster


class WalletCase(unittest.TestCase):
    exporters: int  # With the bank, at least one for each test.
    cluster: LocalCluster
    unused: list[Path]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(running_cluster(cls.exporters))
        cls.unused = sorted((cls.cluster.folder / "wallets").iterdir())

    def setUp(self) -> None:
        self.folder = self.unused.pop()
        self.config = self.folder / "wallet.toml"
        self.data = self.folder / "data"
        self.login = self.cluster.login_file(self.folder.name)
        self.only = f"--only=wallets/{self.folder.name}"
        self.admin = Client(self.login)

    def stop(self) -> None:
        self.cluster.run("stop", self.only)

    def start(self) -> None:
        self.cluster.run("start", self.only)
