"""Bugs of light wallets, relays and provers that fall behind."""

import os
import sys
import time
import unittest
from collections.abc import Callable
from typing import Any

from bug_case import main, staged
from local_cluster import validator_name
from promises.program import PATIENCE_S
from stage import BANK, BANKS_WALLET, FIRM, FIRMS_WALLET, RELAY, Stage, need, within


def start_light(stage: Stage) -> None:
    stage.start_all()
    stage.firm.await_light()


def send_behind_rows(stage: Stage, rows: int, operation: str, amount: str) -> None:
    """The light wallet then has the hint of every row, and has yet to fetch most of them."""
    def read() -> int:
        return len(stage.firm("showLastKnown", limit=200)["entries"])
    every = read() + rows + 1
    stage.bank.send_rows(rows)
    stage.bank.commit(operation, "LAST", amount, FIRM)
    need(lambda: read() + stage.firm.metric("waiting_rows") >= every, "the last hint")


def keep_mail_waiting(stage: Stage, rows: int = 12) -> bool:
    """Sends rows unless so many wait, and says whether they do."""
    is_enough = stage.firm.metric("waiting_rows") >= rows
    if not is_enough:
        stage.bank.send_rows(3)
    return is_enough


def pile_mail_up(stage: Stage, rows: int = 12) -> None:
    if not within(PATIENCE_S, lambda: keep_mail_waiting(stage, rows)):
        raise unittest.SkipTest("this machine sends rows no faster than the wallet fetches them")


def commit_behind_mail(stage: Stage, send: Callable[[], Any]) -> None:
    """Sends a request until it has committed, while more mail keeps coming."""
    def has_committed() -> bool:
        request = send()
        keep_mail_waiting(stage)
        return bool(request["status"] == "committed")
    pile_mail_up(stage)
    need(has_committed, "the request")


class Bugs(unittest.TestCase):
    @staged("--light")
    def test_LAG_2_a_light_wallet_does_not_draw_on_a_limit_that_was_cut(self, stage: Stage) -> None:
        start_light(stage)
        send_behind_rows(stage, 50, "cut", "1000050")
        need(lambda: stage.firm.enter("draw", "INV-1", "100000")["status"] != "pending", "the draw")
        self.assertEqual(stage.firm.enter("draw", "INV-1", "100000")["status"], "refused")

    @staged("--light")
    def test_LAG_2_a_draw_that_is_proved_again_heeds_a_cut(self, stage: Stage) -> None:
        gate = stage.gate_before(FIRMS_WALLET)
        start_light(stage)
        bank, firm = stage.bank, stage.firm
        with gate.shut():
            for _ in range(70):  # More seals than a root lasts.
                bank.send_rows(1)
                bank.catch_up()
            bank.commit("cut", "CUT", "1000070", FIRM)
            firm.enter("draw", "INV-1", "100000", wait=0)
            need(lambda: firm.metric("proofs_total") > 0, "the first proof")
        need(lambda: firm.enter("draw", "INV-1", "100000")["status"] != "pending", "the draw")
        self.assertEqual(firm.enter("draw", "INV-1", "100000")["status"], "refused")

    @staged("--light")
    def test_LAG_17_a_flood_does_not_show_on_the_borrowers_link(self, stage: Stage) -> None:
        sizes: list[int] = []
        stage.gate_before(FIRMS_WALLET).on_question = lambda _, data: sizes.append(len(data))
        start_light(stage)

        def shows_a_transaction(ref: str) -> bool:
            sizes.clear()
            stage.firm.stopped_by("catching_up").enter("draw", ref, "1", wait=0)
            return within(10, lambda: max(sizes, default=0) > 4000)
        if not shows_a_transaction("BEFORE"):
            self.skipTest("the link shows no transaction even without a flood")
        pile_mail_up(stage, 60)
        self.assertTrue(shows_a_transaction("FLOODED"), "the wallet fell silent")
        need(lambda: stage.firm.enter("draw", "FLOODED", "1")["status"] == "committed", "the draw")
        self.assertGreater(stage.firm.metric("waiting_rows"), 0, "the draw waited for the flood")

    @staged("--light")
    def test_LAG_3_a_pledge_waits_only_for_the_mail_before_it(self, stage: Stage) -> None:
        start_light(stage)
        firm = stage.firm
        stage.enact("deploy", "pledge/2")
        need(lambda: "pledge/2" in firm("showGovernance")["contracts"], "the contract")
        commit_behind_mail(stage, lambda: firm.enter("pledge", "INV-9", "80000", BANK, wait=0))

    @staged("--light")
    def test_LAG_3_a_pair_behind_mail_is_proved_at_most_twice(self, stage: Stage) -> None:
        start_light(stage)
        firm = stage.firm
        pair = {"ref": "INV-2", "amount": "10", "counterparty": BANK}
        commit_behind_mail(stage, lambda: firm("drawAndPay", pair, wait=0)["pay"])
        self.assertLessEqual(firm.metric("proofs_again_total"), 1)

    @staged()
    def test_LAG_4_a_wallet_on_a_busy_core_slows_down_in_proportion(self, stage: Stage) -> None:
        on_one_core = ["taskset", "-c", str(max(os.sched_getaffinity(0)))]
        stage.configure(FIRMS_WALLET, proving_ms=1000)
        stage.start(FIRMS_WALLET, prefix=on_one_core)
        stage.start_all()
        bank, firm = stage.bank, stage.firm
        firm.commit("draw", "BEFORE", "1")
        for _ in range(2):
            stage.spawn(*on_one_core, sys.executable, "-c",
                        "import signal\nsignal.alarm(150)\nwhile True: pass")
        # A third of the core makes a proof in three seconds.
        has_committed = within(120, lambda: bank.commit("draw", f"B-{time.monotonic_ns()}", "1")
                               and firm.enter("draw", "INV-1", "1", wait=0)["status"] != "pending")
        self.assertTrue(has_committed, "the draw is still pending")

    @staged()
    def test_LAG_7_a_wallet_that_is_far_behind_is_not_ready(self, stage: Stage) -> None:
        gate = stage.gate_before(BANKS_WALLET)
        gate.bytes_at_once = 1024
        stage.start_all()
        bank, firm = stage.bank, stage.firm
        gate.on_answer = lambda port, data: time.sleep(len(data) / 8000)
        sealed_at: dict[int, float] = {}
        worst_s, end = 0.0, time.monotonic() + 90
        while worst_s <= 15 and time.monotonic() < end:
            for _ in range(4):
                firm.commit("draw", f"INV-{time.monotonic_ns()}", "1")
            sealed_at.setdefault(firm("showLastKnown", limit=1)["as_of"]["seal"], time.monotonic())
            now = time.monotonic()
            if bank.readiness() == "ready":
                read = bank("showLastKnown", limit=1)["as_of"]["seal"]
                worst_s = max([worst_s, *(now - at for n, at in sealed_at.items() if n > read)])
        self.assertLessEqual(worst_s, 15, "seconds behind, where the manual allows ten")

    @staged("--light")
    def test_LAG_8_a_listing_behind_mail_heeds_its_wait(self, stage: Stage) -> None:
        start_light(stage)
        firm = stage.firm
        stage.enact("deploy", "auction/1")
        need(lambda: "auction/1" in firm("showGovernance")["contracts"], "the contract")
        stage.bank.send_rows(60)
        rows = firm.metric("waiting_rows")
        firm.stopped_by("catching_up").refusal(
            "sell", {"invoice": "INV-9", "face_value": "5", "max_bids": 1}, wait=1)
        self.assertGreater(firm.metric("waiting_rows"), rows - 16, "the call waited for the mail")
        need(lambda: firm("listAuctions")["auctions"], "the listing")

    @staged("--light")
    def test_LAG_8_a_pair_that_needs_an_unread_grant_is_entered(self, stage: Stage) -> None:
        start_light(stage)
        send_behind_rows(stage, 60, "grant", "500")
        pair = {"ref": "INV-7", "amount": "1000500", "counterparty": BANK}
        entered = stage.firm.stopped_by("catching_up")("drawAndPay", pair, wait=1)
        self.assertIn(entered["status"], ("pending", "final"))
        need(lambda: stage.firm("drawAndPay", pair, wait=1)["pay"]["status"] == "committed",
             "the payment")

    @staged("--light")
    def test_LAG_9_repaying_unasked_leaves_an_earlier_payback_alone(self, stage: Stage) -> None:
        start_light(stage)
        bank, firm = stage.bank, stage.firm
        bank.accept(firm.ask_for("INV-7", "10000"))
        firm.catch_up()
        send_behind_rows(stage, 40, "pay", "4000")
        firm("setLoanPolicy", {"repay_unasked": True})
        need(lambda: firm("listPaybacks")["paybacks"], "the mail")
        has_repaid = within(12, lambda: firm("showHistory", operation="repay")["entries"])
        self.assertFalse(has_repaid, "it repaid a payback from before the choice")

    @staged(validators=3)
    def test_LAG_10_the_feed_goes_on_at_a_change_after_many_removals(self, stage: Stage) -> None:
        stage.start_all()
        firm, gone = stage.firm, range(3, 43)
        leaving: list[str] = []
        for first in range(0, len(gone), 3):  # Three founders may have three more at a time.
            joining = gone[first:first + 3]
            stage.enact("validators", *stage.make_joiners(*joining), *leaving)
            leaving = [f"--remove=validator-{number:02}" for number in joining]
        need(lambda: stage.status_of(stage.validators[0])["set_version"], "their admission")
        stage.bank.commit("draw", "FIRST", "1")
        stage.enact("validators", *leaving)
        stage.await_status("--gone=validator-42", "--settled")
        proposal = stage.propose("validators", *stage.make_joiners(43))
        stage.stop(RELAY)
        stage.configure(RELAY, validators=stage.addresses + [
            stage.settings(validator_name(number))["client_listen"] for number in gone])
        stage.start(RELAY)
        stage.carry(proposal)
        time.sleep(2)  # The relay has then asked the founders, and turns to those that are gone.
        stage.start(validator_name(43))
        longest_s, end = 0.0, time.monotonic() + 20
        while (began := time.monotonic()) < end:
            firm.commit("draw", f"INV-{time.monotonic_ns()}", "1")
            firm.catch_up()
            longest_s = max(longest_s, time.monotonic() - began)
        self.assertLess(longest_s, 8, "seconds for a draw and the balances")


if __name__ == "__main__":
    main()
