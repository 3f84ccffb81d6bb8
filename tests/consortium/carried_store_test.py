"""A member's new key takes over the old key's store, and so does not read the ledger again."""

import unittest

from bug_case import main, staged
from feed_meter import feed_bytes
from new_key import Move
from stage import FIRM, FIRMS_WALLET, Party, Stage, need

OLD_LEDGER = ("--light", "--history-notes=300000")
HISTORY_BYTES = 100_000 * 240  # Of its scan files alone.


def grant_what_the_old_key_cannot_see(stage: Stage) -> None:
    """They fill more seals than lie between two waypoints."""
    for number in range(52):
        stage.bank.commit("grant", f"LATER-{number}", "1.00", FIRM)
        stage.bank.catch_up()


class CarriedStoreTest(unittest.TestCase):
    def begin(self, stage: Stage, feed: str = "full") -> Move:
        stage.configure(FIRMS_WALLET, feed=feed)
        stage.start_all()
        stage.firm.commit("draw", "INV-1", "7.00")
        return Move(stage, FIRM)

    def assert_store_agrees_with_the_ledger(self, wallet: Party) -> None:
        own = wallet("makeFullStatement", {})["statement"]
        asked = {**wallet("giveViewingKey"), "seal": str(own["seal"])}
        self.assertEqual(wallet("makeFullStatement", asked)["statement"], own)

    def move_after_the_act(self, stage: Stage, feed: str) -> None:
        move = self.begin(stage, feed)
        stage.firm("addClerk", {"name": "thief", "roles": ["enter"]})
        stage.firm("setPolicy", {"approval_above": "100.00"})
        stage.firm("enterRequest", {"operation": "draw", "ref": "PLANTED", "amount": "500.00"})
        move.ask(FIRM, "member", "lock")
        stage.bank.commit("grant", "LOCKED", "1.00", FIRM)
        move.consent(keys := move.make_keys())
        move.enact()
        grant_what_the_old_key_cannot_see(stage)
        stage.firm("showGovernance")

        move.make_wallet(keys)
        self.assertIn("stop it first", move.carry().stdout)
        stage.kill(FIRMS_WALLET)
        self.assertEqual(move.carry(move.make_keys() / "seed").returncode, 1)
        self.assertEqual(move.carry().returncode, 0)
        before = feed_bytes(stage.cluster)
        stage.start(move.new)
        firm = move.confirm()
        self.assertEqual(firm("showBalances")["limit"], "1000053.00")
        self.assertEqual([one["name"] for one in firm("listClerks")["clerks"]], ["admin"])
        self.assertEqual(firm.refusal("showRequest", operation="draw", ref="PLANTED")["code"],
                         "not_found")
        self.assertTrue(firm.commit("draw", "INV-1", "7.00")["repeat"])
        firm.commit("repay", "R-1", "7.00")
        receipt = firm("makeReceipt", {"operation": "draw", "ref": "INV-1"})["receipt"]
        stage.bank("checkReceipt", receipt)
        self.assertLess(feed_bytes(stage.cluster) - before, HISTORY_BYTES)

        stage.kill(move.new)
        self.assertIn("needs no other", move.carry().stdout)
        stage.start(move.new)
        need(lambda: firm.readiness() == "ready", "the restart")
        self.assert_store_agrees_with_the_ledger(firm)

    @staged(*OLD_LEDGER)
    def test_a_full_wallet_has_run_on_past_the_act(self, stage: Stage) -> None:
        self.move_after_the_act(stage, "full")

    @staged(*OLD_LEDGER)
    def test_a_light_wallet_has_run_on_past_the_act(self, stage: Stage) -> None:
        self.move_after_the_act(stage, "light")

    @staged(*OLD_LEDGER, "--wallets=1")
    def test_a_hosted_member_leaves_with_its_backup(self, stage: Stage) -> None:
        host = stage.start_with_host()
        seed = host.seed_of_founder(1)
        hosted = Party(host.add("firm", seed).login_file)
        hosted.commit("draw", "INV-1", "7.00")
        for number in range(3):  # The tree grows beyond the member's last mail.
            stage.bank.commit("draw", f"OTHER-{number}", "1.00")
        before = feed_bytes(stage.cluster)
        draw = {"operation": "draw", "ref": "INV-1"}
        stage.bank("checkReceipt", hosted("makeReceipt", draw)["receipt"])
        hosted.catch_up()
        (backup := stage.new_path()).write_bytes(hosted("downloadBackup"))

        move = Move(stage, FIRM, hosted.login_file, seed)
        move.consent(keys := move.make_keys())
        move.enact()
        stage.bank.commit("grant", "AFTER", "1.00", FIRM)
        move.new = stage.make_wallet("new", keys)
        self.assertEqual(move.carry(store=backup).returncode, 0)
        stage.start(move.new)
        firm = move.confirm()
        firm.commit("repay", "R-1", "7.00")
        self.assertEqual(firm("showBalances")["limit"], "1000001.00")
        stage.bank("checkReceipt", firm("makeReceipt", draw)["receipt"])
        self.assertLess(feed_bytes(stage.cluster) - before, HISTORY_BYTES)

    @staged()
    def test_the_old_store_has_no_waypoint_before_the_act(self, stage: Stage) -> None:
        """As under release 0.6. Here it was made from the old seed, after the act."""
        move = self.begin(stage)
        move.consent(keys := move.make_keys())
        move.enact()
        grant_what_the_old_key_cannot_see(stage)
        move.old = stage.make_wallet("late", stage.keys_of_founder(1))
        stage.start(move.old)
        need(lambda: stage.party("late")("showBalances"), "the old key's wallet")
        stage.stop(move.old)
        move.make_wallet(keys)
        self.assertEqual(move.carry().returncode, 0)
        stage.start(move.new)
        firm = move.confirm()
        self.assertEqual(firm("showBalances")["limit"], "1000052.00")
        self.assert_store_agrees_with_the_ledger(firm)

    @staged()
    def test_the_new_wallet_waits_for_the_act(self, stage: Stage) -> None:
        move = self.begin(stage)
        move.consent(keys := move.make_keys())
        stage.stop(FIRMS_WALLET)
        move.make_wallet(keys)
        self.assertEqual(move.carry().returncode, 0)
        stage.start(move.new)
        stage.bank.commit("grant", "BEFORE", "1.00", FIRM)
        move.enact()
        stage.bank.commit("grant", "AFTER", "1.00", FIRM)
        firm = move.confirm()
        firm.catch_up()
        self.assertEqual(firm("showBalances")["limit"], "1000002.00")
        firm.commit("repay", "R-1", "7.00")
        self.assert_store_agrees_with_the_ledger(firm)

    @staged()
    def test_a_key_that_the_act_did_not_give_gets_nothing(self, stage: Stage) -> None:
        move = self.begin(stage)
        move.consent(move.make_keys())
        move.enact()
        stage.stop(FIRMS_WALLET)
        move.make_wallet(move.make_keys())
        self.assertEqual(move.carry().returncode, 0)
        stage.start(move.new)
        firm = stage.party("new").stopped_by("catching_up")
        need(lambda: "did not directly replace" in firm.refusal("showBalances").get("message", ""),
             "the refusal")


if __name__ == "__main__":
    main()
