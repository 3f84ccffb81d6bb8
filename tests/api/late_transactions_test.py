"""Transactions that a slow network delivers after the wallet that sent them has gone."""

import os
import shutil
import signal
import socket
import threading
import tomllib
import unittest
from collections.abc import Callable
from contextlib import closing, suppress
from typing import Any

from bank_clerks import BANK, MILL, Clerk, ask_for
from described import Client
from gate import Gate, Passage
from local_cluster import LocalCluster, eventually, pledger
from promises.program import configure

# A transaction is longer than this, and a wallet that has connected sends nothing else that is.
LONGEST_OTHER_CALL = 1200


class SlowRoad(Gate):
    """Once armed, it shuts at the first transaction. What it holds outlives the sender."""

    def __init__(self, target: str) -> None:
        super().__init__(target)
        self.RequestHandlerClass = SlowPassage
        self.is_armed = False
        self.is_closed = threading.Event()

    def await_transaction(self) -> None:
        eventually(lambda: not self.is_open.is_set(), "a transaction")

    def close(self) -> None:
        self.is_open.set()
        self.is_closed.set()
        super().close()


class SlowPassage(Passage):
    server: SlowRoad

    def pass_on(self, source: socket.socket, sink: socket.socket, cuts: Callable[[], bool]) -> None:
        road = self.server
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if road.is_armed and source is self.request and len(data) > LONGEST_OTHER_CALL:
                    road.is_armed = False
                    road.is_open.clear()
                road.is_open.wait()
                sink.sendall(data)
        road.is_closed.wait()


class LateTransactionsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(1, validators=1)))
        self.folder = self.cluster.login_file(BANK).parent
        self.config = self.folder / "wallet.toml"
        self.relays = tomllib.loads(self.config.read_text())["relays"]
        self.road = self.enterContext(closing(SlowRoad(self.relays[0])))
        configure(self.config, relays=[self.road.address], proving_ms=1000)
        self.cluster.run("start")
        self.bank = Client(self.cluster.login_file(BANK))
        self.anna, self.boris = Clerk(self.bank, "anna"), Clerk(self.bank, "boris")

    def run_bank(self, verb: str) -> None:
        self.cluster.run(verb, f"--only=wallets/{BANK}")

    def crash(self) -> None:
        """The next run goes straight to a relay."""
        os.kill(int((self.folder / "pid").read_text().split()[0]), signal.SIGKILL)
        self.run_bank("stop")
        configure(self.config, relays=self.relays)

    def test_after_a_restore_a_late_acceptance_goes_to_an_administrator(self) -> None:
        payment, image = ask_for(self.cluster, "A-1", self.bank), self.cluster.folder / "image"
        self.run_bank("stop")
        shutil.copytree(self.folder / "data", image)
        self.run_bank("start")
        self.anna("enterRequest", {"operation": "draw", "ref": "CONNECTS", "amount": "1"}, wait=60)
        self.road.is_armed = True
        self.anna("acceptPayments", {"ids": [payment]})
        self.road.await_transaction()
        self.crash()
        shutil.rmtree(self.folder / "data")
        shutil.copytree(image, self.folder / "data")
        pledger("wallet", "reset-admin", "--config", self.config, "--restored")
        self.run_bank("start")
        bank = Client(self.cluster.login_file(BANK))
        self.assertEqual(bank("showPayment", id=payment)["status"], "awaiting")

        self.road.is_open.set()
        eventually(lambda: bank("showPayment", id=payment)["status"] == "accepted", "the commit")
        view = bank("showRequest", operation="accept", ref=payment)
        self.assertEqual((view["entered_by"], view["wire"]["by"]), ("(unknown)", "unknown"))
        told = pledger("wallet", "show", "accept", payment, "--login", bank.login_file, exits=1)
        self.assertRegex(told.stdout, "Do not wire it.*ask an administrator")

    def test_no_acceptance_from_before_a_restart_commits_after_the_stop(self) -> None:
        def payments() -> Any:
            return self.bank("listPayments", limit=1000)["payments"]

        mill, count = Client(self.cluster.login_file(MILL)), 60
        for number in range(count):
            mill("drawAndPay", {"ref": f"R-{number}", "amount": "100", "counterparty": BANK})
        eventually(lambda: len(payments()) == count, "the payments")
        ids = [payment["id"] for payment in payments()]
        self.road.is_armed = True
        for payment in ids:
            self.anna("acceptPayments", {"ids": [payment]})
        self.road.await_transaction()
        stop = {"operation": "stop", "ref": "S", "counterparty": MILL}
        self.assertEqual(self.boris("enterRequest", stop, wait=2)["status"], "pending")
        self.crash()
        self.run_bank("start")
        stopped = self.boris("enterRequest", stop, wait=60)["receipt"]["position"]

        self.road.is_open.set()
        views = [self.anna("showRequest", operation="accept", ref=each, wait=60) for each in ids]
        last = max(view["receipt"]["position"] for view in views if view["wire"]["by"] == "you")
        self.assertLessEqual(last, stopped)


if __name__ == "__main__":
    unittest.main()
