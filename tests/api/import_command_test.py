"""`pledger import` beside a restart, a lost answer, an approval, and its file in another form."""

import socket
import unittest
from collections.abc import Callable
from contextlib import closing

from bank_clerks import BANK, MILL, Clerk, ask_for, sheet_of
from described import Client
from gate import Gate
from local_cluster import LocalCluster, eventually, validator_name


class WatchedGate(Gate):
    """Runs `before_call` ahead of each connection that it passes on."""

    def __init__(self, target: str) -> None:
        self.before_call: Callable[[], None] = lambda: None
        super().__init__(target)

    def get_request(self) -> tuple[socket.socket, object]:
        accepted = super().get_request()
        self.before_call()
        return accepted


class ImportCommandTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(1, 300, validators=1)))
        self.cluster.run("start")
        self.admin = Client(self.cluster.login_file(MILL))
        self.file = self.cluster.folder / "rows.csv"

    def write(self, rows: str) -> None:
        self.file.write_text("Reference,Operation,Amount,Counterparty\n" + rows)

    def clerk_who_gets_through_every_second_time(self) -> Clerk:
        gate = self.enterContext(closing(WatchedGate(self.admin.address)))

        def take_turns() -> None:
            does_cut = not gate.cuts()
            gate.cuts = lambda: does_cut
        gate.before_call = take_turns
        return Clerk(self.admin, "bob", address=gate.address)

    def test_it_prints_the_wallets_reading_though_the_wallet_was_away(self) -> None:
        top = "Reference,Operation,Amount,Financed\n"
        self.file.write_text(top + "A-1,draw,1000.00,800.00\n")
        Clerk(self.admin, "ann").run("import", self.file, "--amount-column", "Financed")
        self.file.write_text(top + "A-2,draw,3000.00,2400.00\n")
        told = self.clerk_who_gets_through_every_second_time().run("import", self.file)
        self.assertIn("2400.00", told)
        self.assertNotIn("3000.00", told)

    def test_a_retry_that_did_not_reach_the_wallet_is_sent_again(self) -> None:
        self.write("LATE,repay,50.00,\n")
        Clerk(self.admin, "ann").run("import", self.file, exits=2)
        self.admin("enterRequest", {"operation": "draw", "ref": "CASH", "amount": "80"}, wait=60)
        self.clerk_who_gets_through_every_second_time().run("import", self.file, "--try-again")
        self.assertEqual(self.admin("showBalances")["drawn"], "30.00")

    def test_a_retry_whose_answer_was_lost_is_not_sent_again(self) -> None:
        gate = self.enterContext(closing(Gate(self.admin.address)))
        ann = Clerk(self.admin, "ann", address=gate.address)
        self.write("LATE,repay,50.00,\n")
        self.lose_an_answer(gate, self.admin, once_imports_are=2)
        told = ann.run("import", self.file, "--try-again", exits=1)
        self.assertIn("may have been tried again", told)
        self.assertEqual(len(self.admin("listImports")["imports"]), 2)

    def lose_an_answer(self, gate: Gate, admin: Client, once_imports_are: int) -> None:
        def cuts_once() -> bool:
            is_saved = len(admin("listImports")["imports"]) == once_imports_are
            if is_saved:
                gate.cuts = lambda: False
            return is_saved
        gate.cuts = cuts_once

    def test_an_upload_whose_answer_was_lost_is_not_called_a_repeat(self) -> None:
        bank = Client(self.cluster.login_file(BANK))
        gate = self.enterContext(closing(Gate(bank.address)))
        bea = Clerk(bank, "bea", address=gate.address)
        self.file.write_bytes(sheet_of(ask_for(self.cluster, "FIRST", bank)))
        self.lose_an_answer(gate, bank, once_imports_are=1)
        self.assertNotIn("imported before", bea.run("import", self.file))
        self.assertIn("imported before", bea.run("import", self.file))

    def test_it_waits_until_a_restarted_wallet_has_caught_up(self) -> None:
        ann = Clerk(self.admin, "ann")
        self.write("INV-1,draw,10.00,\n")
        self.cluster.run("stop", "--only", validator_name(0), f"wallets/{MILL}")
        with self.cluster.wallet_run_by_hand(self.admin.login_file.parent):
            with ann.begin("import", self.file) as command:
                assert command.stderr
                complaint = command.stderr.readline()
                self.cluster.run("start", "--only", validator_name(0))
                command.communicate()
            self.assertEqual(command.returncode, 0, complaint)
            self.assertEqual(ann("showBalances")["drawn"], "10.00")

    def test_a_row_that_is_approved_as_its_retry_ends_is_not_called_failed(self) -> None:
        olga = Clerk(self.admin, "olga", "approve")
        gate = self.enterContext(closing(WatchedGate(self.admin.address)))
        ann = Clerk(self.admin, "ann", address=gate.address)
        row = {"operation": "repay", "ref": "LATE", "amount": "5000"}
        self.admin("enterRequest", row, wait=60)
        self.admin("enterRequest", {"operation": "draw", "ref": "CASH", "amount": "5000"}, wait=60)
        self.admin("setPolicy", {"approval_above": "1000"})
        looks = 0

        def approve_at_the_second_look() -> None:
            nonlocal looks
            if olga("listApprovals")["requests"]:
                looks += 1
                if looks == 2:
                    olga("approve", {"requests": [row]})
        gate.before_call = approve_at_the_second_look
        self.write("LATE,repay,5000.00,\n")
        with ann.begin("import", self.file, "--try-again") as command:
            told = command.communicate()
        self.assertIn(command.returncode, (0, 3), told)

    def test_a_pair_whose_halves_were_once_two_rows_is_tried_again_as_one(self) -> None:
        ann, bank = Clerk(self.admin, "ann"), Client(self.cluster.login_file(BANK))
        self.admin("enterRequest", {"operation": "release", "ref": "R", "amount": "1000000",
                                    "counterparty": BANK}, wait=60)
        self.write(f"X-1,draw,500.00,\nX-1,pay,500.00,{BANK}\n")
        ann.run("import", self.file, exits=2)
        bank("enterRequest",
             {"operation": "grant", "ref": "G", "amount": "5000", "counterparty": MILL}, wait=60)
        bank("enterRequest", {"operation": "stop", "ref": "S", "counterparty": MILL}, wait=60)
        eventually(lambda: self.admin("listLines")["borrowed"][0]["stopped"], "the stop")
        self.write(f"X-1,draw-and-pay,500.00,{BANK}\n")
        ann.run("import", self.file, "--try-again", exits=2)
        self.assertEqual(ann("showBalances")["drawn"], "0.00")


if __name__ == "__main__":
    unittest.main()
