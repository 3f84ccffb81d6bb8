"""Bugs of a wallet's backups, restores and images."""

import unittest
from pathlib import Path

from bug_case import main, staged
from local_cluster import pledger
from local_host import order
from stage import FIRM, FIRMS_WALLET, RELAY, Stage, attempt, need


def put_back_as_the_runbook_says(stage: Stage, image: Path) -> None:
    """Nothing else can show a change that never left the disk."""
    stage.kill(FIRMS_WALLET)
    stage.put_back(FIRMS_WALLET, image)
    stage.start(RELAY)
    pledger("wallet", "reset-admin", "--restored", "--config", stage.config(FIRMS_WALLET))
    stage.start(FIRMS_WALLET)


class Bugs(unittest.TestCase):
    @staged()
    def test_COPY_1_the_operators_word_keeps_a_clerk_who_was_removed_in_an_outage_out(
            self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        leaver = firm.hire("leaver", "enter")
        image = stage.take_image(FIRMS_WALLET)
        firm.await_readiness("ready")
        stage.stop(RELAY)
        self.assertIs(firm("removeClerk", name="leaver")["recorded"], False)
        put_back_as_the_runbook_says(stage, image)
        firm.await_readiness("restored")
        self.assertEqual(leaver.refusal("enterRequest", order("UNWANTED"))["code"], "not_signed_in")

    @staged()
    def test_COPY_1_a_wallet_that_a_script_rebuilt_lets_no_clerk_in_at_its_image(
            self, stage: Stage) -> None:
        stage.start_all()
        leaver = stage.firm.hire("leaver", "enter")
        stage.kill(FIRMS_WALLET)
        stage.start_firms_copy().commit("draw", "INV-1", "1")
        stage.start(FIRMS_WALLET)
        need(lambda: stage.firm.readiness() in ("ready", "restored"), "the image to catch up")
        self.assertEqual(leaver.refusal("enterRequest", order("UNWANTED"))["code"], "not_signed_in")

    @staged()
    def test_COPY_1_a_wallet_that_ran_while_a_script_copied_it_keeps_its_clerks(
            self, stage: Stage) -> None:
        stage.start_all()
        stage.firm.commit("draw", "INV-1", "1")
        stage.start_firms_copy()
        stage.firm.catch_up()  # It has now read the copy's declaration.
        stage.firm.commit("draw", "INV-2", "1")
        stage.kill(FIRMS_WALLET)
        stage.stop("wallets/copy")
        pledger("wallet", "reset-admin", "--restored", "--config", stage.config("wallets/copy"))
        stage.start("wallets/copy")
        stage.confirm_restore("copy").commit("draw", "INV-3", "1")
        stage.start(FIRMS_WALLET)
        stage.firm.await_readiness("ready", "restored")
        stage.firm.commit("draw", "INV-4", "1")

    @staged()
    def test_COPY_3_the_operators_word_shows_that_a_request_of_an_outage_may_be_lost(
            self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        image = stage.take_image(FIRMS_WALLET)
        firm.await_readiness("ready")
        stage.stop(RELAY)
        firm.enter("draw", "INV-7", "1250", wait=0)
        put_back_as_the_runbook_says(stage, image)
        self.assertFalse(stage.confirm_restore(FIRM).commit("draw", "INV-7", "1250")["repeat"])

    @staged()
    def test_COPY_4_confirming_a_second_copy_leaves_a_rebuilt_wallet_its_tokens(
            self, stage: Stage) -> None:
        stage.start_all()
        stage.firm.commit("draw", "INV-1", "100")
        stage.firm.hire("erp", "enter")
        copy = stage.start_firms_copy()
        stage.stop(FIRMS_WALLET)
        rebuilt = stage.start_firms_copy("rebuilt", "init")
        copy.await_readiness("restored")
        stage.reset_and_confirm("copy").commit("draw", "INV-2", "1")
        need(lambda: rebuilt("showRequest", operation="draw", ref="INV-2"), "the copy's draw")
        self.assertEqual(rebuilt.standing(), "ready")

    @staged(exporters=0)
    def test_COPY_7_a_backup_of_another_ledger_fails_its_check(self, stage: Stage) -> None:
        rehearsal, keys = Stage(stage.cleanup, [], exporters=0), stage.new_path()
        pledger("member", "keys", "--dir", keys, "--name=mill", "--role=exporter")
        for ledger in (rehearsal, stage):
            ledger.start_all()
            ledger.enact("admit", keys / "member.json")
            ledger.start(ledger.make_wallet("mill", keys))
            ledger.party("mill").await_readiness("ready", "restored")
        check = attempt("wallet", "check", "--backup", rehearsal.party("mill")("backUp")["folder"],
                        "--config", stage.config("wallets/mill"))
        self.assertEqual(check.returncode, 1, check.stdout)
        self.assertIn("another ledger", check.stdout)

    @staged()
    def test_COPY_9_a_wallet_from_a_seed_with_a_past_counts_as_restored(self, stage: Stage) -> None:
        stage.start_all()
        stage.firm.commit("draw", "INV-1", "100")
        stage.start_firms_copy()
        stage.stop(FIRMS_WALLET)
        for number in range(20):
            stage.start(part := stage.make_wallet(f"rebuilt-{number}", stage.keys_of_founder(1)))
            rebuilt = stage.party(f"rebuilt-{number}")
            rebuilt.catch_up()
            self.assertEqual(rebuilt.refusal("enterRequest", order("INV-2"))["code"], "restored")
            stage.stop(part)


if __name__ == "__main__":
    main()
