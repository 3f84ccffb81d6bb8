"""Lines, undecided payments and disclosures outlast a new key and a bank's retirement."""

import time
import unittest
from pathlib import Path
from typing import Any

from local_cluster import eventually, pledger
from real_consortium import Consortium


class LinesAcrossActsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.world = world = Consortium()
        self.addCleanup(world.close)
        world.found("--opening-interval-days=0")
        world.ask("alder", "wallet", "grant", "OTHER", "2000", "--to", "mill")
        world.ask("cedar", "wallet", "grant", "LIMIT", "1000", "--to", "mill")
        self.paid, self.first, self.second = (self.ask_for(ref, "100") for ref in "ABC")
        world.ask("cedar", "wallet", "accept", self.paid)

    def ask_for(self, ref: str, amount: str, payer: str = "mill") -> str:
        self.world.ask(payer, "wallet", "draw-and-pay", ref, amount, "--to", "cedar")
        return str(self.world.ask(payer, "wallet", "payments")["payments"][0]["id"])

    def book(self, wallet: str) -> tuple[Any, Any]:
        self.world.ask(wallet, "govern", "show")  # It catches up first.
        payments = self.world.ask(wallet, "wallet", "payments")["payments"]
        # Clerks' names are not on the ledger, so a rebuilt wallet lacks them.
        return (self.world.ask(wallet, "wallet", "lines"),
                [one | {"decided_by": None, "clerk_in_doubt": None} for one in payments])

    def await_line(self, bank: str, borrower: str, **amounts: str) -> None:
        def both_show_it() -> bool:
            [lent] = self.book(bank)[0]["lines"]
            [owed] = [one for one in self.book(borrower)[0]["borrowed"] if one["member"] == "cedar"]
            return all(lent[name] == owed[name] == amount for name, amount in amounts.items())
        eventually(both_show_it, f"a line with {amounts}")

    def await_limit(self, wallet: str, limit: str) -> None:
        eventually(lambda: self.world.ask(wallet, "wallet", "balances")["limit"] == limit, limit)

    def carry_by_posts(self, proposal: Path) -> None:
        posted = self.world.ask("alder", "govern", "post", proposal)["hash"]
        self.assertFalse(self.world.ask("alder", "govern", "approve", posted)["enacted"])
        self.assertTrue(self.world.ask("birch", "govern", "approve", posted)["enacted"])

    def give_new_key(self, name: str, role: str) -> None:
        world, keys = self.world, self.world.folder / f"{name}-2/keys"
        pledger("member", "keys", "--dir", keys, "--name", name, "--role", role,
                "--replaces", world.folder / name / "keys/viewing-key")
        proposal = world.propose("new-key", keys / "new-key.json")
        world.ask(name, "govern", "consent", proposal)
        self.carry_by_posts(proposal)
        world.make_wallet(f"{name}-2")
        world.ask(f"{name}-2", "govern", "show")
        world.confirm_restore(f"{name}-2")

    def test_both_sides_get_new_keys_in_a_freeze_and_decide_each_payment_once(self) -> None:
        world = self.world
        world.ask("cedar", "wallet", "write-off", "W", "40", "--to", "mill")
        world.ask("cedar", "govern", "post", world.propose("deploy", "thief/1"))
        world.ask("cedar", "member", "lock")
        self.assertEqual(world.ask("cedar", "wallet", "balances")["available"], "0.00")
        self.assertIn("is locked", world.refusal("cedar", "wallet", "accept", self.first))
        self.assertEqual(world.ask("alder", "govern", "agenda")["proposals"], [])
        world.ask("mill", "wallet", "release", "TOO-MUCH", "900", "--to", "cedar", exits=2)
        world.carry(world.propose("freeze"))
        books = {name: self.book(name) for name in ("cedar", "mill")}

        self.give_new_key("mill", "exporter")
        self.assertEqual(self.book("mill-2"), books["mill"])
        self.give_new_key("cedar", "bank")
        self.assertEqual(self.book("cedar-2"), books["cedar"])
        self.assertEqual(world.ask("alder", "govern", "agenda")["proposals"], [])
        self.await_limit("mill-2", "2300.00")  # The bank has returned what was not its own.

        self.assertIn("already accepted", world.refusal("cedar-2", "wallet", "return", self.paid))
        self.assertIn("has a new key", world.refusal("cedar", "wallet", "accept", self.second))
        # The new wallet cannot know who accepted the earlier one, so it does not say to wire it.
        answers = world.ask("cedar-2", "wallet", "accept", self.paid, self.first, exits=1)
        self.assertEqual([(one["status"], one["repeat"]) for one in answers["requests"]],
                         [("committed", True), ("committed", False)])
        world.ask("cedar-2", "wallet", "return", self.second)
        self.await_line("cedar-2", "mill-2", limit="300.00", paid_out="200.00", awaiting="0.00")
        world.ask("mill-2", "wallet", "repay", "C", "100")
        self.check_disclosures()
        self.check_total_opens()

    def check_disclosures(self) -> None:
        world, proof = self.world, self.world.public / "proof"
        for payment in (self.paid, self.first):
            world.ask("cedar-2", "disclose", "receipt", "accept", payment, "--out", proof)
            world.ask("birch", "disclose", "check-receipt", proof)
        for party, other in (("cedar", "mill"), ("mill", "cedar")):
            world.ask(f"{party}-2", "disclose", "extract", "--with", other, "--out", proof)
            world.ask("birch", "disclose", "check-extract", proof)
            self.assertEqual(proof.read_text().count('"accept"'), 2)
            world.ask(f"{party}-2", "disclose", "statement", "--out", proof)
            check = ("birch", "disclose", "check-statement", proof, "--viewing-key")
            world.ask(*check, world.folder / f"{party}-2/keys/viewing-key")
            self.assertIn("has a new key",
                          world.refusal(*check, world.folder / party / "keys/viewing-key"))

    def check_total_opens(self) -> None:
        """The bank gives its last share from a wallet that it makes afresh from the old seed."""
        world = self.world
        self.carry_by_posts(world.propose("new-sum"))
        world.make_wallet("cedar", "cedar-old")
        world.confirm_restore("cedar-old")
        seal = str(world.ask("alder", "total", "list")["periods"][-1]["seal"])
        shares = {bank: world.public / f"{bank}.share" for bank in ("alder", "birch", "cedar-old")}
        for bank, file in shares.items():
            world.ask(bank, "total", "share", seal, "--out", file)
        opened = world.ask("mill-2", "total", "open", seal, *shares.values())
        self.assertEqual(opened["outstanding"], "200.00")

    def test_a_bank_that_retired_while_its_wallet_was_off_winds_its_line_down(self) -> None:
        world = self.world
        world.processes["cedar"].terminate()
        world.processes["cedar"].wait()
        self.carry_by_posts(world.propose("retire", "cedar"))
        world.ask("mill", "wallet", "release", "TOO-MUCH", "900", "--to", "cedar", exits=2)
        world.ask("mill", "wallet", "draw", "OVER", "50")
        world.ask("mill", "wallet", "pay", "OVER", "50", "--to", "cedar", exits=2)
        world.start_wallet("cedar")
        self.await_limit("mill", "2300.00")
        eventually(lambda: self.book("mill")[1][0]["status"] == "returned", "the return")

        world.ask("cedar", "wallet", "accept", self.first)
        world.ask("cedar", "wallet", "stop", "S", "--to", "mill")
        world.ask("cedar", "wallet", "cut", "C", "300", "--to", "mill")
        world.ask("cedar", "wallet", "pay", "WIRE", "200", "--to", "mill")
        self.await_line("cedar", "mill", limit="0.00", paid_out="0.00", awaiting="0.00", cut="0.00")
        world.ask("mill", "wallet", "repay", "ALL", "350")
        world.make_wallet("cedar", "restored")
        self.assertEqual(self.book("restored"), self.book("cedar"))
        self.assertNotIn("failed, and will be made again", world.logs())


class IdleLedgerTest(unittest.TestCase):
    def test_a_posted_proposal_expires_though_nothing_is_sealed(self) -> None:
        world = Consortium()
        self.addCleanup(world.close)
        world.found()
        soon = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 15))
        posted = world.ask("alder", "govern", "post", world.propose("freeze", "--expires", soon))
        world.ask("alder", "govern", "approve", posted["hash"])
        eventually(lambda: not world.ask("birch", "govern", "agenda")["proposals"], "the expiry")
        self.assertIn("is not open", world.refusal("birch", "govern", "approve", posted["hash"]))


if __name__ == "__main__":
    unittest.main()
