"""Faults that chance would rarely line up, staged on real processes with no other load."""

import tempfile
import time
import unittest
from pathlib import Path

from faults import harms, sandbox
from faults.group_faults import delete_store
from faults.network import Network
from faults.rig import Rig
from promises.chain import WINDOW
from promises.clerks import Office
from promises.crew import wait_until
from promises.forge import Forged, forge
from promises.groups import Group
from promises.orders import Order, exchange
from promises.parties import PARTIES, workload_lines
from promises.processes import Part
from promises.program import PATIENCE_S
from promises.raw_client import RawClient
from promises.record import Mishap, Record
from promises.validators import VERDICTS

CAREFUL, EXPORTER = PARTIES[3:5]
UNSETTLED = ["pending", "lost"]
ELECTIONS_S = 4  # Time for many. A longer wait could only find more.


class Staged(unittest.TestCase):
    network: Network

    @classmethod
    def setUpClass(cls) -> None:
        cls.network = Network()

    def begin(self, validators: int, members: str = workload_lines()) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="pledger-staged-")))
        self.rig = Rig(self.network, folder, validators, 1, members)
        self.addCleanup(self.end)
        self.rig.start_servers()
        self.link = self.rig.recorder.validators
        self.client = RawClient(self.link, 1, 1)
        self.read_up_to(1)

    def end(self) -> None:
        self.rig.recorder.close()
        self.rig.stop_servers()
        self.rig.unmount()
        self.assertEqual(Record(self.rig.tape.file).of(Mishap), [])

    def read_up_to(self, seal: int) -> None:
        def has_it() -> bool:
            self.client.follow()
            return self.client.head() >= seal
        self.assertTrue(wait_until(has_it, PATIENCE_S))
        self.assertEqual(self.client.head(), seal)

    def transaction(self, age: int = 0) -> Forged:
        return forge(self.link.genesis, self.client.draft(age))

    def judged(self, validator: Part, forged: Forged) -> tuple[str, int]:
        deadline = time.monotonic() + PATIENCE_S
        while (call := self.rig.call(validator, forged)).answer not in VERDICTS:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.1)
        return call.answer, call.position

    def test_the_64th_root_commits_and_the_65th_does_not_across_a_failover(self) -> None:
        self.begin(3)
        while (head := self.client.head()) <= WINDOW:
            verdict, _ = self.judged(self.rig.validators[0], self.transaction())
            self.assertEqual(verdict, "committed")
            self.read_up_to(head + 1)
        oldest, too_old = self.transaction(WINDOW - 1), self.transaction(WINDOW)
        leader, *rest = self.rig.leader_first()
        with harms.killed([leader]):
            self.assertEqual(self.judged(rest[0], too_old)[0], "stale_root")
            receipt = self.judged(rest[1], oldest)
            self.assertEqual(receipt[0], "committed")
        self.read_up_to(WINDOW + 2)
        self.assertEqual(self.judged(leader, oldest), receipt, "though its root has now left")

    def test_a_majority_that_forgot_a_commit_cannot_go_on_without_it(self) -> None:
        self.begin(5)
        keeper, wiped, rolled_back, *outsiders = self.rig.leader_first()
        harms.take_image(self.rig, rolled_back)
        kept, later = self.transaction(), self.transaction()
        with harms.split(self.rig, [keeper], outsiders):
            with harms.split(self.rig, [wiped, rolled_back], outsiders):
                receipt = self.judged(keeper, kept)
                wiped.kill()
                rolled_back.kill()
            with harms.split(self.rig, [keeper], [wiped, rolled_back]):
                with harms.killed([wiped, rolled_back]):
                    self.rig.disks[wiped].wipe()
                    self.rig.disks[rolled_back].roll_back()
                self.assertFalse(wait_until(
                    lambda: any(self.rig.call(one, later).answer in VERDICTS for one in outsiders),
                    ELECTIONS_S))
        self.assertEqual(self.judged(wiped, later), ("committed", receipt[1] + 1))
        self.assertEqual(self.judged(outsiders[0], kept), ("committed", receipt[1]))

    def test_sixteen_thousand_small_notes_are_drawn_at_once_through_kills(self) -> None:
        member = f'"party": "{EXPORTER.name}", "role": "exporter"'
        self.begin(3, workload_lines().replace(member, f'{member}, "small_notes": 16000'))

        def position() -> int:
            return int(self.link.status(0).get("position", 0))
        first = position()
        self.rig.recorder.proving_ms = 0
        wallet, = self.rig.recorder.open_wallets([(EXPORTER, "0")])
        everything = Order("draw", "all", EXPORTER.room)
        self.assertTrue(wait_until(
            lambda: exchange(wallet, "admin", "enter", everything, 0).status != "lost", PATIENCE_S))
        for wanted in [first + 200, first + 800, first + 2000]:  # It takes at least 2,667.
            self.assertTrue(wait_until(lambda: position() >= wanted, PATIENCE_S))
            with harms.killed([wallet]):
                pass
        office = Office(EXPORTER, [wallet], 1)
        office.give_up_at = time.monotonic() + 5 * PATIENCE_S
        self.assertEqual(office.settle("admin", everything, "ask"), "committed")
        debt = EXPORTER.room + EXPORTER.drawn
        self.assertTrue(wait_until(
            lambda: (read := wallet.read_balances()) and read.balances == [0, debt, debt],
            PATIENCE_S))

    def test_a_store_crosses_a_poor_link_about_once(self) -> None:
        member = f'"party": "{EXPORTER.name}", "role": "exporter"'
        self.begin(3, workload_lines().replace(member, f'{member}, "small_notes": 1500'))
        wallet, = self.rig.recorder.open_wallets([(EXPORTER, "0")])
        group = Group(wallet, [self.network.add_machine() for _ in range(2)])
        self.rig.recorder.wallets = [group]
        for one in group.members:
            self.rig.mount(one)
        self.assertTrue(wait_until(group.is_ready, PATIENCE_S))
        victim = next(one for one in group.members if one is not group.leader())
        size = (victim.data / "wallet.db").stat().st_size
        before = self.network.bytes_sent_to(victim.place)

        def is_flooded() -> bool:
            return self.network.bytes_sent_to(victim.place) - before > 3 * size
        with harms.slow(self.rig, [victim]):
            with harms.killed([victim]):
                delete_store(victim.data / "wallet.db")
            self.assertTrue(wait_until(lambda: is_flooded() or group.is_whole(), PATIENCE_S))
        self.assertFalse(is_flooded())

    def test_a_backup_does_not_put_a_committed_request_before_the_approvers_again(self) -> None:
        self.begin(3)
        wallet, = self.rig.recorder.open_wallets([(CAREFUL, "0")])
        wallet.hire("clerk")
        wallet.set_policy()
        self.rig.mount(wallet)
        order = Order("draw", "large", CAREFUL.room)

        def answer(verb: str) -> str:
            self.assertTrue(wait_until(wallet.is_ready, PATIENCE_S))
            while (status := exchange(wallet, "clerk", verb, order, 2).status) in UNSETTLED:
                self.assertFalse(wallet.has_ended())
            return status
        self.assertEqual(answer("enter"), "awaiting_approval")
        harms.take_image(self.rig, wallet)
        answer("approve")
        self.assertEqual(answer("ask"), "committed")
        self.assertTrue(wait_until(wallet.read_history, PATIENCE_S))
        with harms.killed([wallet]):
            harms.roll_back(self.rig, wallet)
        self.assertEqual([answer("ask"), answer("enter"), answer("reject")],
                         ["committed", "committed", "not_awaiting_approval"])
        self.assertEqual(wallet.ask("GET", "/v1/approvals")[1]["count"], 0)


if __name__ == "__main__":
    sandbox.enter()
    unittest.main(warnings="ignore")  # Pooled connections are left for the end to close.
