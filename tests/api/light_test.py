"""An exporter whose wallet has `feed = "light"`, on a real cluster."""

import unittest
from contextlib import closing
from typing import Any

from bank_clerks import BANK, MILL, ask_for
from described import Client
from local_cluster import LocalCluster, eventually, pledger
from promises.program import configure
from steady_load import ask, history_of, steady_load

ONLY_THE_MILL = f"--only=wallets/{MILL}"


class LightTest(unittest.TestCase):
    def start(self, *options: str) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(1, options=["--light", *options])))
        self.cluster.run("start")
        self.config = self.cluster.login_file(MILL).with_name("wallet.toml")

    def mill(self, operation_id: str) -> Any:
        return Client(self.cluster.login_file(MILL))(operation_id)

    def await_light_feed(self) -> None:
        eventually(lambda: self.mill("showSession")["feed"] == "light", "the light feed")

    def await_balance(self, name: str, amount: str) -> None:
        eventually(lambda: self.mill("showBalances")[name] == amount, f"{name} to be {amount}")

    def grant(self, ref: str) -> None:
        ask(self.cluster, BANK, "grant", ref, "10", "--to", MILL)

    def assert_history_is_a_full_wallets(self) -> None:
        history = history_of(self.cluster, MILL)
        configure(self.config, feed="full")
        self.cluster.rebuild_wallet(MILL)
        self.assertEqual(history_of(self.cluster, MILL), history)

    def test_an_invoice_is_financed_and_paid_back(self) -> None:
        self.start()
        self.await_light_feed()
        payment = ask_for(self.cluster, "INV-7", Client(self.cluster.login_file(BANK)))
        ask(self.cluster, BANK, "accept", payment)
        ask(self.cluster, BANK, "pay", "WIRE-1", "100", "--to", MILL)
        self.assertEqual(ask(self.cluster, MILL, "repay", "INV-7", "100")["status"], "committed")
        self.grant("G-1")
        self.assertEqual(ask(self.cluster, MILL, "draw", "ALL", "1000010")["status"], "committed")
        self.assertEqual(self.mill("showSession")["feed"], "light")
        self.assert_history_is_a_full_wallets()

    def test_it_wakes_after_a_restart_of_everything_and_changes_mode_both_ways(self) -> None:
        self.start()
        self.await_light_feed()
        for turn, feed in enumerate(["light", "full", "light"], 1):
            self.cluster.run("stop", ONLY_THE_MILL)
            self.grant(f"G-{turn}")
            if turn == 1:
                self.cluster.run("stop")
            configure(self.config, feed=feed)
            self.cluster.run("start")
            self.assertEqual(self.mill("showSession")["feed"], feed)
            self.assertEqual(self.mill("showBalances")["limit"], f"10000{turn}0.00")
            ask(self.cluster, MILL, "draw", f"D-{turn}", "5")
        self.assertNotIn("reads the full feed", self.cluster.logs())
        self.assert_history_is_a_full_wallets()

    def test_it_turns_light_when_the_ledger_switches_its_format_under_load(self) -> None:
        self.start("--format=2")
        proposal, signature = self.cluster.folder / "proposal", self.cluster.folder / "signature"
        bank = f"--login={self.cluster.login_file(BANK)}"
        with steady_load(self.cluster, MILL) as outcomes:
            self.grant("BEFORE")
            self.await_balance("limit", "1000010.00")
            self.assertEqual(self.mill("showSession")["feed"], "full")
            pledger("govern", "propose", "new-format", "3", "--out", proposal, bank)
            pledger("govern", "sign", proposal, "--out", signature, bank)
            pledger("govern", "enact", proposal, signature, bank)
            self.await_light_feed()
            self.grant("AFTER")
            before = len(outcomes)
            eventually(lambda: len(outcomes) > before + 5, "more draws")
        rest = str(1_000_020 - len(outcomes))
        self.assertEqual(ask(self.cluster, MILL, "draw", "REST", rest)["status"], "committed")
        self.assert_history_is_a_full_wallets()

    def test_it_refuses_a_relay_whose_operator_has_a_validator_or_no_name(self) -> None:
        self.start("--relays=1")
        certificate = self.cluster.folder / "relays/00/relay.pem"
        for operator, complaint in ("Operator-00", "Operator-00 has one"), ("", "names none"):
            options = [f"--operator={operator}"] if operator else []
            self.cluster.run("stop")
            certificate.unlink()
            pledger("certificate", "issue", certificate, "--name=relay", "--host=127.0.0.1",
                    "--authority", self.cluster.folder / "office.pem", *options)
            configure(self.config, feed="full")
            self.cluster.run("start")
            pledger("wallet", "check", "--config", self.config)
            configure(self.config, feed="light")
            told = pledger("wallet", "check", "--config", self.config, exits=1)
            self.assertIn(complaint, told.stderr)

    def test_an_unknown_feed_and_a_light_one_without_relays_are_refused(self) -> None:
        with closing(LocalCluster(1, options=["--relays=0"])) as cluster:
            config = cluster.login_file(MILL).with_name("wallet.toml")
            for feed, complaint in [("lite", '"full" or "light"'), ("light", "needs `relays`")]:
                configure(config, feed=feed)
                told = pledger("wallet", "run", "--config", config, exits=1)
                self.assertIn(complaint, told.stderr)


if __name__ == "__main__":
    unittest.main()
