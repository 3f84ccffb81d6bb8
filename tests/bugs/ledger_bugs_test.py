"""Open bugs of validators, and of recovering the ledger."""

import shutil
import time
import unittest
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime

from bug_case import main, staged
from local_cluster import await_leader, validator_name
from stage import (BANKS_WALLET, FIRM, FIRMS_WALLET, HISTORY_PATIENCE_S, RELAY, Party, Stage,
                   confirm_recovery, need, within)


@contextmanager
def lost_with_the_old_history(stage: Stage, firm: Party) -> Iterator[None]:
    """Four of nine validators miss the block, lose their first shards, and recover."""
    few, most = stage.validators[:4], stage.validators[4:]
    stage.draw_until_coded(*stage.validators)
    for number in range(60):  # A wallet reads on from a seal among the last 50.
        firm.commit("draw", f"KEPT-{number}", "1")
        firm.catch_up()
    stage.await_status("--may-fail=4")
    stage.await_level()
    stage.stop(*few)
    yield
    time.sleep(2)
    stage.kill(*most)
    for part in few:
        min((stage.folder / part / "data").glob("shard-*")).unlink()
    stage.recover(few, "--accept-loss")


class Bugs(unittest.TestCase):
    @staged("--history-notes=100000", "--whole-history-mib=0", validators=9)
    def test_EPOCH_5_a_wallet_keeps_its_notes_when_the_history_is_gone(self, stage: Stage) -> None:
        stage.start_all()
        bank, firm, every = stage.bank, stage.firm, stage.validators
        firm.commit("draw", "INV-1", "1000")
        stage.draw_until_coded(*every)
        stage.stop(*every[:2])
        bank.commit("draw", "LOST", "1")
        firm.catch_up()
        time.sleep(2)
        stage.kill(*every[2:])
        for part in every[2:]:
            shutil.rmtree(stage.folder / part / "data")
        stage.recover(every, "--accept-loss")
        need(lambda: firm("showRecovery")["epoch"] == 1, "the wallet to learn of the act")
        has_erased = within(20, lambda: "reads the ledger again" in stage.log(FIRMS_WALLET))
        self.assertFalse(has_erased, stage.log(FIRMS_WALLET))
        need(lambda: all(stage.status_of(part)["serving"] for part in every), "commits to resume")

    @staged("--history-notes=100000", "--whole-history-mib=0", validators=9)
    def test_EPOCH_5_a_wallet_goes_on_when_only_the_old_history_is_gone(self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        firm.commit("draw", "OLD", "1000")
        with lost_with_the_old_history(stage, firm):
            firm.commit("repay", "LOST", "1060")
            firm.catch_up()
            drawn = firm("showBalances")["drawn"]
        need(lambda: "goes back to before them" in stage.log(FIRMS_WALLET), "going back")
        confirm_recovery(firm)
        firm.commit("draw", "NEW", "5")
        firm.commit("repay", "NEW", "5")
        self.assertEqual(firm("showBalances")["drawn"], drawn)

    @staged("--history-notes=100000", "--whole-history-mib=0", validators=9)
    def test_EPOCH_5_a_host_and_its_wallets_go_on_too(self, stage: Stage) -> None:
        host = stage.start_with_host()
        stage.stop(FIRMS_WALLET)
        firm = Party(host.add("loom", host.seed_of_founder(1)).login_file)
        firm.commit("draw", "OLD", "1000")
        with lost_with_the_old_history(stage, firm):
            firm.commit("repay", "LOST", "1060")
            stage.enact("end-period")
            need(lambda: firm("listPeriods")["periods"], "the period's end")
            drawn = firm("showBalances")["drawn"]
        confirm_recovery(firm)
        self.assertEqual(firm("listPeriods")["periods"], [])
        firm.commit("draw", "NEW", "5")
        firm.commit("repay", "NEW", "5")
        self.assertEqual(firm("showBalances")["drawn"], drawn)

    @staged(validators=5)
    def test_EPOCH_5_a_host_leaves_an_epoch_that_a_second_act_passes_over(
            self, stage: Stage) -> None:
        host = stage.start_with_host()
        stage.stop(FIRMS_WALLET)
        firm = Party(host.add("loom", host.seed_of_founder(1)).login_file)
        with stage.lost_in_a_recovery():
            for number in range(25):  # So this history is the longer one.
                stage.bank.commit("draw", f"OLD-{number}", "1")
                stage.bank.catch_up()
        firm.commit("draw", "NEW", "1")
        firm.catch_up()
        stage.kill(*stage.validators[:2])
        logged = len(host.log())
        stage.recover(stage.validators[2:], "--epoch=2")
        need(lambda: "has left out seals" in host.log()[logged:], "the host to leave its epoch")
        # The act alone must move it. A certificate that contradicts its seals may never come.
        self.assertNotRegex(host.log()[logged:], "a certificate contradicts|goes back to seal")
        confirm_recovery(firm)
        self.assertEqual(firm.outcome("draw", "NEW")["status"], "committed")

    @staged("--history-notes=100000", "--whole-history-mib=0", validators=9)
    def test_EPOCH_17_a_wallet_that_goes_back_forgets_lost_acts(self, stage: Stage) -> None:
        stage.start_all()
        bank = stage.bank
        stage.enact("deploy", "auction/1")
        with lost_with_the_old_history(stage, stage.firm):
            stage.enact("end-period")
            need(lambda: bank("listPeriods")["periods"], "the period's end")
        need(lambda: "goes back to before them" in stage.log(BANKS_WALLET), "going back")
        confirm_recovery(bank)
        self.assertEqual(bank("listPeriods")["periods"], [])
        self.assertEqual([one["description"] for one in bank("listClosedProposals")["proposals"]],
                         ["Deploy the contract auction/1"])

    @staged("--history-notes=100000", "--whole-history-mib=0", validators=9)
    def test_EPOCH_18_a_wallet_that_goes_back_replaces_no_copy(self, stage: Stage) -> None:
        stage.start_all()
        stage.firm.commit("draw", "OLD", "1")
        stage.stop(FIRMS_WALLET)
        rebuilt = stage.start_firms_copy("rebuilt", "init")
        rebuilt.commit("draw", "REBUILT", "1")
        copy = stage.start_firms_copy()
        with lost_with_the_old_history(stage, rebuilt):
            rebuilt.commit("draw", "LOST", "1")
            rebuilt.catch_up()
            need(lambda: copy("showRequest", operation="draw", ref="LOST"), "the copy to read it")
        need(lambda: "goes back to before them" in stage.log("wallets/rebuilt"), "going back")
        confirm_recovery(copy, rebuilt)
        rebuilt.hire("ann", "enter")  # Its answer waits for a mark.
        rebuilt.commit("draw", "NEW", "1")
        need(lambda: copy.readiness() == "restored"
             or copy("showRequest", operation="draw", ref="NEW"), "the copy to read on")
        self.assertEqual(copy.standing(), "ready")

    @staged("--history-notes=100000", "--whole-history-mib=0", validators=9)
    def test_EPOCH_19_a_ledger_that_lost_history_gets_its_margin_back(self, stage: Stage) -> None:
        stage.start_all()
        every = stage.validators
        stage.draw_until_coded(*every)
        stage.kill(*every)
        for part in every[2:]:
            shutil.rmtree(stage.folder / part / "data")
        stage.recover(every, "--accept-loss")
        need(lambda: all(stage.status_of(part)["serving"] for part in every), "commits to resume")
        has_margin = within(HISTORY_PATIENCE_S, lambda: "4 more may fail" in stage.status())
        self.assertTrue(has_margin, stage.status())

    @staged(validators=5)
    def test_EPOCH_7_a_restarted_relay_learns_of_a_recovery(self, stage: Stage) -> None:
        stage.start_all()
        firm, joiner = stage.firm, validator_name(5)
        firm.commit("draw", "FIRST", "1")
        with stage.lost_in_a_recovery():
            stage.enact("validators", *stage.make_joiners(5))
            stage.start(joiner)
            stage.await_status("--ready=validator-05", "--settled")
            firm.commit("draw", "INV-1", "100")
            firm.catch_up()
            stage.stop(RELAY, joiner)
        stage.start(RELAY)
        stage.await_status()
        has_learnt = within(120, lambda: firm("showRecovery")["epoch"] == 1)
        self.assertTrue(has_learnt, stage.log(RELAY))

    @staged("--wallets=1", validators=5)
    def test_EPOCH_8_a_restarted_host_knows_who_must_confirm(self, stage: Stage) -> None:
        host = stage.start_with_host()
        firm = Party(host.add("loom", host.seed_of_founder(1)).login_file)
        with stage.lost_in_a_recovery():
            firm.commit("draw", "INV-1", "5000")
            firm.catch_up()
        firm.await_readiness("recovered")
        host.await_all_asleep()
        need(lambda: host.members()["loom"]["problem"] == "recovered", "the host to list it")
        time.sleep(3)
        host.close()
        host.start()
        is_listed = within(120, lambda: host.members()["loom"]["problem"] == "recovered")
        self.assertTrue(is_listed, host.members())

    @staged("--verifiers=0", validators=5)
    def test_EPOCH_8_a_kept_draw_is_not_dated_before_its_entry(self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        firm.commit("draw", "OLD", "1")
        time.sleep(15)
        leader = validator_name(await_leader(lambda: stage.status_of(stage.validators[0])))
        follower, *most = (part for part in stage.validators if part != leader)
        stage.kill(*most)
        order = {"operation": "draw", "ref": "INV-1", "amount": "5"}
        entered = datetime.fromisoformat(firm("enterRequest", order, wait=2)["entered_at"])
        stage.stop(leader, follower)
        stage.recover([leader, follower])
        need(lambda: firm("showRecovery")["epoch"] == 1, "the wallet to learn of the act")
        firm.commit("draw", "INV-1", "5")
        firm.await_readiness("ready")
        dated = datetime.fromisoformat(firm("showHistory")["entries"][0]["time"])
        self.assertLess((entered - dated).total_seconds(), 1)

    @staged(validators=3, relays=2)
    def test_PEER_4_two_old_disks_of_five_reverse_no_draw(self, stage: Stage) -> None:
        stage.start_all()
        copy, founders, images = stage.start_firms_copy(), stage.validators, {}
        time.sleep(2)
        for part in founders[1:]:
            stage.await_status("--may-fail=1")
            images[part] = stage.take_image(part)
        stage.await_status("--may-fail=1")
        away = (founders[0], "relays/01", "wallets/copy")
        stage.stop(*away)
        stage.enact("validators", *stage.make_joiners(3, 4))
        stage.start(validator_name(3), validator_name(4))
        within(30, lambda: "start or remove validator-00" in stage.status())
        if not stage.status_of(validator_name(4))["ready"]:
            stage.start(founders[0])
            stage.await_status("--ready=validator-04", "--settled")
            stage.stop(founders[0])
        stage.firm.commit("draw", "INV-1", "1000000")
        stage.kill(*stage.processes)
        for part, image in images.items():
            stage.put_back(part, image)
        stage.start(*images, *away)
        if not within(15, lambda: copy.readiness() == "ready"):
            stage.start(validator_name(3), validator_name(4))
            copy.await_readiness("ready")
        self.assertEqual(copy.enter("draw", "INV-2", "1000000")["status"], "refused",
                         f"{FIRM} drew its whole limit twice")

    @staged(validators=3)
    def test_PEER_7_joiners_with_no_room_do_not_replace_sound_validators(
            self, stage: Stage) -> None:
        stage.start_all()
        stage.enact("validators", "--remove", "validator-00", "validator-01", "validator-02",
                    *stage.make_joiners(3, 4, 5))
        for part in map(validator_name, (3, 4, 5)):
            stage.configure(part, disk_reserve_mib=2**30)
            stage.start(part)
        need(lambda: "lacks disk space" in stage.status()
             or stage.status_of(validator_name(3))["phase"] == "voting", "the joiners to catch up")
        self.assertEqual(stage.firm.enter("draw", "INV-1", "1")["status"], "committed")
        self.assertEqual(stage.status_of(validator_name(3))["phase"], "joining")


if __name__ == "__main__":
    main()
