"""A member's seed is stolen and used, and the member carries on under a new key."""

import unittest
from collections.abc import Sequence
from typing import Any

from local_cluster import eventually, is_ready, pledger
from real_consortium import Consortium


class LeakedSeedTest(unittest.TestCase):
    def setUp(self) -> None:
        self.world = Consortium()
        self.addCleanup(self.world.close)
        self.world.found()

    def balances(self, wallet: str) -> tuple[str, ...]:
        shown = self.world.ask(wallet, "wallet", "balances")
        return tuple(shown[name] for name in ("limit", "drawn", "cash"))

    def history(self, wallet: str) -> list[Any]:
        entries = self.world.ask(wallet, "wallet", "history")["entries"]
        return [(entry["operation"], entry["amount"], entry["receipt"]) for entry in entries]

    def replace_key(self, old: str, new: str, name: str, role: str, start_first: bool,
                    by_seed: Sequence[str] = ()) -> None:
        world = self.world
        keys = world.folder / new / "keys"
        said = pledger("member", "keys", "--dir", keys, "--name", name, "--role", role,
                       "--replaces", world.folder / old / "keys/viewing-key").stdout
        if start_first:
            world.make_wallet(new)
        proposal = world.public / "proposal.json"
        world.ask(old if by_seed else "alder", "govern", "propose", "new-key",
                  keys / "new-key.json", "--out", proposal, *by_seed)
        self.assertIn("needs the old key's consent",
                      world.refusal("birch", "govern", "sign", proposal, "--out", keys / "x"))
        world.ask(old, "govern", "consent", proposal, *by_seed)
        [newcomer] = world.ask("birch", "govern", "review", proposal)["newcomers"]
        self.assertIn(newcomer["fingerprint"], said)
        world.carry(proposal, by="alder")
        if not start_first:
            world.make_wallet(new)
        # Once it has read the act, it is a member, and reads the old key's past.
        eventually(lambda: is_ready(world.wallets[new], world.folder / new / "wallet"),
                   "the new wallet to catch up")
        world.ask(new, "govern", "show")
        if start_first:  # It must not take the old key's requests for a second copy's.
            eventually(lambda: "was restored" in world.refusal(new, "wallet", "draw", "EARLY", "1"),
                       "the new wallet to count as restored")
        world.confirm_restore(new)

    def test_a_member_locks_itself_and_carries_on_under_new_keys(self) -> None:
        world = self.world
        world.ask("alder", "wallet", "grant", "LIMIT", "5000", "--to", "mill")
        eventually(lambda: self.balances("mill")[0] == "5000.00", "the grant")
        world.ask("mill", "wallet", "draw", "INV-1", "1000")
        before_the_theft = self.history("mill")
        world.make_wallet("mill", "thief")
        world.confirm_restore("thief")
        world.ask("thief", "wallet", "draw", "THEFT", "30")

        # The thief's wallet has replaced the member's, and ended all its tokens.
        eventually(lambda: "sign in" in world.refusal("mill", "wallet", "show", "draw", "NONE"),
                   "the member's tokens to end")
        by_seed = ["--seed-file", str(world.folder / "mill/keys/seed")]
        world.ask("mill", "member", "lock", *by_seed)
        world.ask("mill", "disclose", "key", "--out", world.folder / "mill/key", *by_seed)
        self.assertEqual(world.ask("thief", "govern", "show")["locked"], ["mill"])
        self.assertIn("is locked", world.refusal("thief", "wallet", "draw", "THEFT-2", "30"))
        history = self.history("thief")
        self.assertEqual([entry for entry in history if entry[:2] != ("draw", "30.00")],
                         before_the_theft)

        self.replace_key("mill", "mill-2", "mill", "exporter", start_first=False, by_seed=by_seed)
        self.assertEqual(self.balances("mill-2"), ("5000.00", "1030.00", "1030.00"))
        self.assertEqual(self.history("mill-2"), history)
        self.assertTrue(world.ask("mill-2", "wallet", "draw", "INV-1", "1000")["repeat"])
        world.ask("mill-2", "wallet", "draw", "INV-2", "200")
        world.ask("thief", "govern", "show")
        self.assertIn("has a new key", world.refusal("thief", "wallet", "draw", "THEFT-3", "30"))
        self.assertEqual(self.history("thief"), history)
        self.assertIn("has a new key", world.refusal("thief", "wallet", "statement"),
                      "or its statement would lack INV-2")

        self.replace_key("mill-2", "mill-3", "mill", "exporter", start_first=True)
        world.crash_wallet("mill-3")
        world.ask("alder", "wallet", "grant", "MORE", "1", "--to", "mill")
        eventually(lambda: self.balances("mill-3")[0] == "5001.00", "the second grant")
        world.ask("mill-3", "wallet", "repay", "ALL", "1230")
        self.assertEqual(self.balances("mill-3"), ("5001.00", "0.00", "0.00"))

        proof = world.public / "proof"
        for ref in ("INV-1", "INV-2"):
            world.ask("mill-3", "disclose", "receipt", "draw", ref, "--out", proof)
            world.ask("birch", "disclose", "check-receipt", proof)
        world.ask("mill-3", "disclose", "statement", "--out", proof)
        checked = world.ask("birch", "disclose", "check-statement", proof,
                            "--viewing-key", world.folder / "mill-3/keys/viewing-key")
        self.assertEqual(checked["entries"], 6)

        self.replace_key("cedar", "cedar-2", "cedar", "bank", start_first=False)
        self.assertEqual(self.balances("cedar-2")[0], "100000.00")
        proposal = world.propose("end-period")
        world.ask("alder", "govern", "enact", proposal, world.sign("alder", proposal),
                  world.sign("birch", proposal))
        seal = str(world.ask("cedar-2", "total", "list")["periods"][-1]["seal"])
        self.assertRegex(world.refusal("cedar-2", "total", "share", seal, "--out", proof),
                         "has the old seed.*new-sum")
        world.ask("cedar", "total", "share", seal, "--out", proof)
        proposal = world.propose("lock", "mill")
        self.assertIn("only a bank", world.refusal("cedar", "govern", "sign", proposal,
                                                   "--out", proof))
        world.ask("alder", "govern", "enact", proposal, world.sign("alder", proposal),
                  world.sign("cedar-2", proposal))
        self.assertEqual(world.ask("mill-3", "govern", "show")["locked"], ["mill"])
        self.assertNotIn("failed, and will be made again", world.logs())


if __name__ == "__main__":
    unittest.main()
