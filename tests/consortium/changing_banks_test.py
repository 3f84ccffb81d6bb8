"""A founding bank retires and another joins, and the pool's total still opens."""

import time
import unittest
from decimal import Decimal
from pathlib import Path

from described import Client
from local_cluster import eventually
from real_consortium import BANKS, Consortium


class ChangingBanksTest(unittest.TestCase):
    def setUp(self) -> None:
        self.world = Consortium()
        self.addCleanup(self.world.close)
        self.world.found("--opening-interval-days=0")

    def shares(self, *banks: str) -> tuple[str, list[Path]]:
        world = self.world
        seal = str(world.ask("alder", "total", "list")["periods"][-1]["seal"])
        files = [world.public / f"{bank}-{seal}.share" for bank in banks]
        for bank, file in zip(banks, files):
            world.ask(bank, "total", "share", seal, "--out", file)
        return seal, files

    def test_the_next_total_opens_to_the_cent(self) -> None:
        world = self.world
        world.ask("cedar", "wallet", "grant", "LIMIT", "5000", "--to", "mill")
        eventually(lambda: world.ask("mill", "wallet", "balances")["limit"] == "5000.00", "grant")
        world.ask("mill", "wallet", "draw", "INV-1", "1000.01")

        proposal = world.propose("retire", "cedar")
        world.ask("cedar", "govern", "consent", proposal)
        world.carry(proposal)
        self.assertEqual(world.ask("cedar", "govern", "show")["banks"], ["alder", "birch"])
        world.ask("cedar", "wallet", "draw", "LATE", "1", exits=2)
        world.ask("mill", "wallet", "release", "BACK", "100", "--to", "cedar")
        world.carry(world.propose("admit", world.make_keys("dogwood", "bank")))
        world.carry(world.propose("new-sum"))
        _, last_shares = self.shares(*BANKS)

        world.make_wallet("dogwood")
        world.ask("mill", "wallet", "repay", "INV-1", "400.50")
        world.ask("birch", "wallet", "draw", "OWN", "0.07")
        world.carry(world.propose("end-period"))
        seal, shares = self.shares("alder", "birch", "dogwood")
        self.assertIn("without the share of dogwood",
                      world.refusal("mill", "total", "open", seal, *shares[:2]))
        opened = world.ask("dogwood", "total", "open", seal, *shares, *last_shares)
        self.assertEqual(opened["outstanding"], "599.58")
        self.assertEqual(world.ask("mill", "total", "open", seal, *shares)["change"], "-400.43")

    def test_a_total_at_a_set_time_is_the_sum_of_the_statements_that_close_then(self) -> None:
        world = self.world
        world.ask("birch", "wallet", "draw", "OLD", "1000.01")
        end_s = int(time.time()) + 8
        end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(end_s))
        world.carry(world.propose("end-period", "--time", end))
        eventually(lambda: time.time() > end_s + 1, "the period's end")
        world.ask("birch", "wallet", "draw", "NEW", "250")

        seal, shares = self.shares(*BANKS)
        total = Decimal(world.ask("mill", "total", "open", seal, *shares)["outstanding"])
        statements = [Client(world.login(party))("showStatement", until=end)
                      for party in (*BANKS, "mill")]
        self.assertEqual(total, sum(Decimal(one["closing"]["drawn"]) for one in statements))
        self.assertEqual(total, Decimal("1000.01"))

    def test_an_act_voids_only_proposals_about_the_same_thing(self) -> None:
        world = self.world

        def signed(name: str, *measure: str) -> list[Path]:
            proposal = world.propose(*measure).rename(world.public / name)
            return [proposal, *(world.sign(bank, proposal).rename(world.public / f"{name}-{bank}")
                                for bank in BANKS[:2])]

        acts = [signed("a", "freeze"), signed("b", "suspend", "mill"), signed("c", "deploy", "x/1"),
                signed("e", "new-format", "5")]
        rival = signed("d", "suspend", "cedar")
        for files in reversed(acts):
            world.ask("alder", "govern", "enact", *files)
        self.assertIn("another act has changed", world.refusal("alder", "govern", "enact", *rival))
        past = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 3600))
        self.assertIn("expired", world.refusal("alder", "govern", "propose", "reopen",
                                               "--expires", past, "--out", world.public / "x"))


if __name__ == "__main__":
    unittest.main()
