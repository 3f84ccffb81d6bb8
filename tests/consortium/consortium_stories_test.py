"""Founds a real consortium once, and then governs, opens, discloses and auctions on it."""

import json
import unittest
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from typing import Any

from described import OPERATIONS, Client
from local_cluster import eventually, pledger
from real_consortium import BANKS, SHARES, Consortium


def altered(file: Path, **fields: object) -> Path:
    copy = file.with_suffix(".altered")
    copy.write_text(json.dumps({**json.loads(file.read_text()), **fields}))
    return copy


class ConsortiumTest(unittest.TestCase):
    """The stories run in the order of their numbers, and each goes on from the last."""

    world: Consortium

    @classmethod
    def setUpClass(cls) -> None:
        cls.world = Consortium()
        cls.addClassCleanup(cls.world.close)
        cls.world.found()

    def balance(self, party: str, name: str) -> Decimal:
        return Decimal(self.world.ask(party, "wallet", "balances")[name])

    def grant(self, bank: str, party: str, amount: str) -> None:
        expected = self.balance(party, "limit") + Decimal(amount)
        self.world.ask(bank, "wallet", "grant", f"{party}-{amount}", amount, "--to", party)
        eventually(lambda: self.balance(party, "limit") == expected, "the grant")

    def test_1_the_main_job_runs_for_founders_and_for_a_member_admitted_later(self) -> None:
        world = self.world
        self.assertEqual(len({(world.folder / bank / "genesis").read_bytes() for bank in BANKS}), 1)
        for bank, share in SHARES.items():
            self.assertEqual(self.balance(bank, "limit"), Decimal(share))
        self.assertIn("took another share", pledger(
            "genesis", "open", world.public / "draft.json", "--keys", world.folder / "alder/keys",
            "--share=1", "--out", world.public / "x", exits=1).stderr)
        self.assertIn("which is in the future", pledger(
            "genesis", "open", altered(world.public / "draft.json", drafted="2099-01-01T00:00:00Z"),
            "--keys", world.folder / "alder/keys", "--share=1", "--out", world.public / "x",
            exits=1).stderr)
        self.grant("alder", "mill", "50000")
        world.ask("mill", "wallet", "draw", "INV-1", "1250.50")

        member_file = world.make_keys("press", "exporter")
        world.make_wallet("press")
        self.assertIn("not admitted", world.refusal("press", "wallet", "draw", "EARLY", "1"))
        world.carry(world.propose("admit", member_file))
        self.grant("birch", "press", "9000")
        world.ask("press", "wallet", "draw", "INV-1", "700")
        world.ask("press", "wallet", "repay", "INV-1", "0.25")
        self.assertEqual(self.balance("press", "drawn"), Decimal("699.75"))

    def test_1b_a_review_shows_whose_keys_it_admits_and_refuses_a_look_alike(self) -> None:
        world = self.world

        def make_keys(name: str) -> tuple[Path, str]:
            said = pledger("member", "keys", "--dir", world.folder / f"new-{name}", "--name", name,
                           "--role=exporter").stdout
            return world.folder / f"new-{name}/member.json", said

        member, said = make_keys("loom")
        proposal = world.propose("admit", member)
        [newcomer] = world.ask("birch", "govern", "review", proposal)["newcomers"]
        self.assertIn(f"Its fingerprint is {newcomer['fingerprint']}.", said)
        self.assertIn(f"{newcomer['fingerprint']}  loom", pledger(
            "govern", "review", proposal, "--login", world.login("birch")).stdout)

        twin, _ = make_keys("Mill")
        self.assertIn('looks like "mill"', world.refusal(
            "alder", "govern", "propose", "admit", twin, "--out", world.public / "x"))
        self.assertIn('looks like "mill"', world.refusal(
            "birch", "govern", "sign", altered(proposal, members=[json.loads(twin.read_text())]),
            "--out", world.public / "x"))

    def test_2_forged_replayed_and_under_signed_acts_are_refused(self) -> None:
        world = self.world
        proposal = world.propose("deploy", "other/1")
        alder, birch = (world.sign(bank, proposal) for bank in ("alder", "birch"))

        def refusal(*files: Path) -> str:
            return world.refusal("mill", "govern", "enact", *files)

        self.assertIn("1 of the 3 banks signed, and an act needs 2",
                      refusal(proposal, alder, alder))
        self.assertIn("signature of birch is forged",
                      refusal(proposal, alder, altered(birch, signature="00" * 64)))
        self.assertIn("is for another proposal",
                      refusal(altered(proposal, action="freeze"), alder, birch))
        self.assertIn("only a bank", world.refusal(
            "mill", "govern", "sign", proposal, "--out", world.public / "x"))
        world.ask("mill", "govern", "enact", proposal, alder, birch)
        self.assertIn("counts only once", refusal(proposal, alder, birch))
        self.assertFalse(world.ask("mill", "govern", "show")["frozen"])

    def test_3_freezing_and_suspending_bar_draws_and_wallets_recover_unaided(self) -> None:
        world = self.world
        for reason, bar, lift in (("frozen", ["freeze"], ["reopen"]),
                                  ("suspended", ["suspend", "mill"], ["reinstate", "mill"])):
            debt = self.balance("mill", "drawn")
            with ThreadPoolExecutor() as beside:
                barring = beside.submit(world.carry, world.propose(*bar))
                repaid = 0
                while not barring.done():  # Some of these are in flight when the act commits.
                    repaid += 1
                    world.ask("mill", "wallet", "repay", f"{reason}-{repaid}", "0.01")
                barring.result()
            refused = world.ask("mill", "wallet", "draw", reason, "5", exits=2)
            self.assertEqual(refused["reason"]["code"], reason)
            self.assertEqual(self.balance("mill", "available"), 0)
            world.ask("mill", "wallet", "pay", reason, "1", "--to", "alder")
            world.ask("mill", "wallet", "release", reason, "1", "--to", "alder")
            world.carry(world.propose(*lift))
            world.ask("mill", "wallet", "draw", reason, "5", "--try-again")
            self.assertGreater(self.balance("mill", "available"), 0)
            self.assertEqual(self.balance("mill", "drawn"), debt + 5 - Decimal(repaid) / 100)

    def take_up(self, shares: dict[str, str]) -> Path:
        proposal = self.world.propose("raise", "500")
        openings = [self.world.public / f"{bank}.raise" for bank in shares]
        for (bank, share), opening in zip(shares.items(), openings):
            self.world.ask(bank, "govern", "take-up", proposal, "--share", share, "--out", opening)
        pledger("govern", "attach", proposal, *openings)
        return proposal

    def test_4_a_raise_commits_only_if_the_hidden_shares_add_up(self) -> None:
        world = self.world
        greedy = self.take_up({"alder": "0", "birch": "200", "cedar": "300.01"})
        self.assertIn("took another share", world.refusal(
            "cedar", "govern", "take-up", greedy, "--share=300", "--out", world.public / "x"))
        self.assertIn("Your share is 200.00.", pledger(
            "govern", "review", greedy, "--login", world.login("birch")).stdout)
        alders = world.public / "alder.raise"
        swapped = altered(greedy, openings=[json.loads(alders.read_text())] * 3)
        self.assertIn("3 of those given are by alder", world.refusal(
            "birch", "govern", "sign", swapped, "--out", world.public / "x"))
        signatures = [world.sign(bank, greedy) for bank in BANKS]
        self.assertIn("must add up", world.refusal("mill", "govern", "enact", greedy, *signatures))
        world.carry(self.take_up({"alder": "0", "birch": "200", "cedar": "300"}))
        self.assertEqual(world.ask("mill", "govern", "show")["capacity"], "1000500.00")
        eventually(lambda: self.balance("cedar", "limit") == 100300, "the new room")

    def end_period(self) -> str:
        self.world.carry(self.world.propose("end-period"))
        return str(self.world.ask("mill", "total", "list")["periods"][-1]["seal"])

    def test_5_the_total_opens_with_every_share_and_not_again_soon(self) -> None:
        world = self.world
        drawn = sum(self.balance(party, "drawn") for party in (*BANKS, "mill", "press"))
        seal = self.end_period()
        world.ask("mill", "wallet", "draw", "AFTER", "77")
        world.crash_wallet("birch")
        shares = [world.public / f"{bank}.share" for bank in BANKS]
        for bank, share in zip(BANKS, shares):
            world.ask(bank, "total", "share", seal, "--out", share)

        self.assertIn("stays closed without the share of cedar",
                      world.refusal("press", "total", "open", seal, *shares[:2]))
        self.assertIn("share of cedar is false", world.refusal(
            "press", "total", "open", seal, *shares[:2], altered(shares[0], bank="cedar")))
        opened = world.ask("press", "total", "open", seal, *shares)
        self.assertEqual(Decimal(opened["outstanding"]), drawn)

        for other, why in ((self.end_period(), "closer to the last"), ("2", "has not named")):
            self.assertIn(why, world.refusal("alder", "total", "share", other, "--out", shares[0]))

    def test_6_an_auditor_checks_statements_and_receipts_against_the_ledger(self) -> None:
        world = self.world
        world.make_keys("auditor", "exporter")  # Never admitted.
        world.make_wallet("auditor")
        key, statement, receipt = (world.public / name for name in ("key", "statement", "receipt"))
        world.ask("press", "disclose", "key", "--out", key)
        world.ask("press", "disclose", "statement", "--out", statement)
        world.ask("press", "wallet", "draw", "LATER", "1")

        check = ("disclose", "check-statement", "--viewing-key", key)
        checked = world.ask("auditor", *check, statement)
        self.assertEqual((checked["entries"], checked["later_entries"]), (3, 1))
        grant, draw, repay = json.loads(statement.read_text())["entries"]
        for entries in ([grant, repay], [grant, {**draw, "amount": "70.00"}, repay], [grant, draw]):
            self.assertIn("does not match the ledger",
                          world.refusal("auditor", *check, altered(statement, entries=entries)))
        pledger("wallet", "init", world.folder / "thief", "--seed-file", key, "--passphrase-file",
                world.folder / "passphrase", "--charter", world.public / "charter", exits=1)

        world.ask("press", "disclose", "receipt", "draw", "inv-1", "--out", receipt)
        shown = world.ask("auditor", "disclose", "check-receipt", receipt)["receipt"]
        self.assertEqual((shown["member"], shown["amount"]), ("press", "700.00"))
        for lie in ({"amount": "7000.00"}, {"member": "mill"}, {"time": "2020-01-01T00:00:00Z"},
                    {"position": shown["position"] - 1}):
            self.assertIn("does not hold", world.refusal(
                "auditor", "disclose", "check-receipt", altered(receipt, **lie)))

    def test_6_and_then_extracts_of_one_period_and_of_one_bank(self) -> None:
        world = self.world
        file = world.public / "extract"

        def disclosed(*selection: str) -> list[str]:
            world.ask("press", "disclose", "extract", *selection, "--out", file)
            shown = world.ask("auditor", "disclose", "check-extract", file)["extract"]
            return [f"{entry['operation']} {entry['amount']}" for part in shown["transactions"]
                    for entry in part["requests"] + part["received"]]

        self.assertEqual([entry.split()[0] for entry in disclosed()],
                         ["grant", "draw", "repay", "draw"])
        grant, draw, repay, _ = json.loads(file.read_text())["transactions"]
        received = grant["received"][0]
        for lie in ([{**grant, "received": [received, received]}],
                    [{**grant, "received": [{**received, "from": "mill"}]}],
                    [{**draw, "requests": [{**draw["requests"][0], "amount": "7.00"}]}],
                    [{**draw, "time": "2020-01-01T00:00:00Z"}]):
            self.assertIn("does not hold", world.refusal(
                "auditor", "disclose", "check-extract", altered(file, transactions=lie)))
        self.assertIn("each once", world.refusal(
            "auditor", "disclose", "check-extract", altered(file, transactions=[draw, draw])))
        self.assertEqual(disclosed("--with", received["from"]), [f"grant {received['amount']}"])
        self.assertEqual(disclosed("--from", draw["time"], "--until", repay["time"]),
                         ["draw 700.00"])
        self.assertIn("no such entries", world.refusal(
            "press", "disclose", "extract", "--until=2020-01-01", "--out", file))

    def test_7_an_auction_is_deployed_and_takes_exactly_its_cap_of_bids(self) -> None:
        world = self.world
        sell = ("auction", "sell", "inv-9", "80000", "--max-bids=2")
        self.assertIn("not yet deployed", world.refusal("mill", *sell))
        world.carry(world.propose("deploy", "auction/1"))
        lot = world.ask("mill", *sell)["id"]
        self.assertEqual(world.ask("mill", *sell)["id"], lot)

        rates = {"alder": "4.25", "birch": "3.90", "cedar": "5.00"}

        def refusal_of_bid(bank: str) -> Any:
            return Client(world.login(bank)).refusal("bid", {"rate": rates[bank]}, id=lot)["code"]

        with ThreadPoolExecutor() as at_once:
            codes = dict(zip(rates, at_once.map(refusal_of_bid, rates)))
        self.assertCountEqual(codes.values(), [None, None, "auction_full"])
        winner, loser = (bank for bank in rates if codes[bank] is None)

        def seen_by(party: str) -> Any:
            auction = world.ask(party, "auction", "show", lot)
            return {bid["bank"]: bid["rate"] for bid in auction["bids"]}, auction["award"]

        world.ask(winner, "auction", "bid", lot, rates[winner])
        self.assertIn("another rate", world.refusal(winner, "auction", "bid", lot, "1"))
        world.crash_wallet("mill")
        self.assertEqual(seen_by("mill"), ({bank: rates[bank] for bank in (winner, loser)}, None))
        world.ask("mill", "auction", "award", lot, winner)
        self.assertIn("another result", world.refusal("mill", "auction", "award", lot, loser))

        self.assertEqual(seen_by(winner)[1]["rate"], rates[winner])
        self.assertEqual(seen_by(loser), ({loser: rates[loser]}, None))
        self.assertEqual(seen_by("press"), ({}, None))
        world.make_wallet("mill", "mill-restored")
        self.assertEqual(seen_by("mill-restored"), seen_by("mill"))
        self.assertEqual(self.balance("mill-restored", "drawn"), self.balance("mill", "drawn"))

    def test_8_every_operation_answers_as_described_and_only_to_its_role(self) -> None:
        alder, birch, cedar = (Client(self.world.login(bank)) for bank in BANKS)
        raising = alder("propose", {"action": "raise", "amount": "1", "banks": ["alder"]})
        proposal = raising["proposal"]
        proposal["openings"] = [alder("takeUp", {"proposal": proposal, "share": "1"})["opening"]]
        birch("review", {"proposal": proposal})
        signatures = [bank("sign", {"proposal": proposal})["signature"] for bank in (alder, birch)]
        alder("enact", {"proposal": proposal, "signatures": signatures})
        self.assertEqual(alder("showGovernance")["capacity"], "1000501.00")

        seal = alder("listPeriods")["periods"][0]["seal"]
        shares = [bank("giveShare", seal=seal)["share"] for bank in (alder, birch, cedar)]
        alder("openTotal", {"shares": shares}, seal=seal)
        birch("makeFullStatement", alder("giveViewingKey"))
        birch("checkReceipt", alder("makeReceipt", {"operation": "grant", "ref": "mill-50000"})
              ["receipt"])
        birch("checkExtract", alder("makeExtract", {"counterparty": "mill"})["extract"])
        lot = cedar("sell", {"invoice": "A", "face_value": "1", "max_bids": 1})["id"]
        alder("bid", {"rate": "1"}, id=lot)
        cedar("closeAuction", {"winner": None}, id=lot)
        self.assertIn(alder("showAuction", id=lot), alder("listAuctions")["auctions"])

        posted = alder("postProposal", alder("propose", {"action": "deploy", "contract": "p/1"}))
        self.assertFalse(birch("signPosted", id=posted["hash"])["enacted"])
        self.assertEqual(cedar("showAgenda")["proposals"][0]["signed"], ["birch"])
        self.assertTrue(self.world.ask("cedar", "govern", "approve", posted["hash"])["enacted"])
        self.assertIn("p/1", alder("showGovernance")["contracts"])
        latest = alder("listClosedProposals")["proposals"][0]
        self.assertEqual((latest["act"], latest["fate"]), (posted["act"], "enacted"))

        keys = self.world.folder / "mill"
        pledger("member", "keys", "--dir", keys / "new", "--name=mill", "--role=exporter",
                "--replaces", keys / "keys/viewing-key")
        mill = Client(self.world.login("mill"))
        mill("lockSelf")
        change = {"action": "new-key", "key": json.loads((keys / "new/new-key.json").read_text())}
        mill("consentWithKey", {"proposal": mill("propose", change)["proposal"]})

        ours = {name: operation for name, operation in OPERATIONS.items()
                if "consortium" in operation.get("tags", [])}
        self.assertLessEqual(set(ours), Client.succeeded)
        viewer = alder.hire("viewer", "view")
        for name, operation in ours.items():
            path = {key: 1 for key in ("seal", "id") if f"{{{key}}}" in operation["path"]}
            body = b'{"proposal": [[]], "x": 1}' if "requestBody" in operation else None
            self.assertEqual(viewer.refusal(name, body, **path)["code"] == "forbidden",
                             operation["x-role"] != "view", name)
            if name != "lockSelf":  # It has no input that could be wrong.
                self.assertNotEqual(alder.refusal(name, body, **path)["code"], "internal", name)

    def test_9_no_share_is_in_a_public_file_or_a_log(self) -> None:
        world = self.world
        files = [*world.public.glob("*.opening"), *world.folder.glob("*/data/**/*")]
        public = b"".join(file.read_bytes() for file in files if file.is_file())
        self.assertIn((100_000_000).to_bytes(8, "little"), public)  # The capacity.
        for share in SHARES.values():
            cents = int(Decimal(share) * 100).to_bytes(8, "little")
            self.assertNotIn(cents, public)
            self.assertNotIn(cents.hex().encode(), public)
            self.assertNotIn(share, world.logs())


if __name__ == "__main__":
    unittest.main()
