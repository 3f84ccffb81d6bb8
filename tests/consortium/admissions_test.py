"""The banks vote once for each long list of firms, in any order."""

import json
import secrets
import unittest
from pathlib import Path

from described import Client
from local_cluster import eventually
from promises.crew import wait_until
from real_consortium import Consortium


class AdmissionsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.world = Consortium()
        self.addCleanup(self.world.close)
        self.world.found()

    def propose_list(self, trade: str, count: int) -> Path:
        files = [self.world.folder / f"{trade}-{number}.json" for number in range(count)]
        for number, file in enumerate(files):
            file.write_text(json.dumps({
                "format": "pledger-member/1", "name": f"Yamato {trade} Works no. {number}",
                "role": "exporter", "address": secrets.token_hex(32),
                "exchange": secrets.token_hex(32)}))
        return self.world.propose("admit", *files)

    def post_list(self, bank: str, trade: str, count: int) -> str:
        proposal = self.propose_list(trade, count)
        return str(self.world.ask(bank, "govern", "post", proposal)["hash"])

    def test_a_removed_approvers_vote_is_not_signed_again(self) -> None:
        world = self.world
        looms, kilns, forges = (self.post_list("birch", trade, 2)
                                for trade in ("Loom", "Kiln", "Forge"))
        admin = Client(world.login("alder"))
        leaver = admin.hire("leaver", "approve")
        leaver("signPosted", id=kilns)
        admin("signPosted", id=forges)
        admin("removeClerk", name="leaver")
        world.ask("birch", "govern", "approve", looms)
        self.assertTrue(world.ask("cedar", "govern", "approve", looms)["enacted"])

        def signers() -> dict[str, list[str]]:
            return {one["hash"]: one["signed"] for one in admin("showAgenda")["proposals"]}
        eventually(lambda: signers()[forges] == ["alder"], "the renewed signature")
        self.assertFalse(wait_until(lambda: signers()[kilns], 3))

    def test_a_vote_for_one_list_stands_when_another_is_admitted_first(self) -> None:
        world = self.world
        world.carry(self.propose_list("Lathe", 2000))
        before = world.ask("mill", "govern", "show")["members"]
        looms, kilns = self.post_list("alder", "Loom", 2000), self.post_list("birch", "Kiln", 500)
        unwanted = self.post_list("birch", "Forge", 2)
        self.assertFalse(world.ask("alder", "govern", "approve", kilns)["enacted"])
        self.assertFalse(world.ask("birch", "govern", "approve", looms)["enacted"])
        self.assertTrue(world.ask("cedar", "govern", "approve", looms)["enacted"])

        def signers() -> dict[str, list[str]]:
            agenda = world.ask("cedar", "govern", "agenda")["proposals"]
            return {one["hash"]: one["signed"] for one in agenda}
        eventually(lambda: signers() == {kilns: ["alder"], unwanted: []}, "the renewed signature")
        self.assertTrue(world.ask("cedar", "govern", "approve", kilns)["enacted"])
        self.assertEqual(world.ask("mill", "govern", "show")["members"], before + 2500)
        [last] = world.ask("birch", "wallet", "members", "--search=kiln works no. 499")["members"]
        world.ask("birch", "wallet", "grant", "FIRST", "10", "--to", last["name"])
        world.ask("birch", "wallet", "grant", "MILL", "10", "--to", "mill")
        world.ask("mill", "govern", "show")  # It catches up first.
        world.ask("mill", "wallet", "release", "BACK", "10", "--to", "birch")
        known = world.ask("mill", "wallet", "members", "--role=exporter")["members"]
        self.assertEqual([one["name"] for one in known], ["mill"])


if __name__ == "__main__":
    unittest.main()
