"""Exactly one clerk is told to wire, and an answer is about the caller's own attempt."""

import json
import re
import unittest
from contextlib import closing
from typing import Any

from bank_clerks import BANK, MILL, Clerk, ask_for, second_copy, sheet_of
from described import Client
from gate import Gate
from local_cluster import SOURCE, LocalCluster, eventually


class WiringTest(unittest.TestCase):
    cluster: LocalCluster
    bank: Client
    anna: Clerk
    boris: Clerk
    olga: Clerk

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(closing(LocalCluster(1, banks=2, validators=1)))
        cls.cluster.run("start")
        cls.bank = Client(cls.cluster.login_file(BANK))
        cls.anna, cls.boris = Clerk(cls.bank, "anna"), Clerk(cls.bank, "boris")
        cls.olga = Clerk(cls.bank, "olga", "approve")
        cls.bank("setPolicy", {"approval_above": "99.99"})

    def ask_for(self, ref: str) -> str:
        return ask_for(self.cluster, ref, self.bank)

    def accept(self, clerk: Client, *payments: str, **more: object) -> Any:
        return clerk("acceptPayments", dict(more, ids=list(payments)), wait=60)["requests"]

    def test_asking_after_an_acceptance_never_gives_the_return(self) -> None:
        rejected, untried = self.ask_for("A-1"), self.ask_for("A-2")
        self.anna.run("wallet", "accept", rejected, exits=3)
        self.olga.decide("reject", "accept", rejected)
        for payment in (rejected, untried):
            self.boris.run("wallet", "return", payment, exits=3)
            self.olga.decide("approve", "return", payment)

        view = self.anna("showRequest", operation="accept", ref=rejected)
        self.assertEqual((view["operation"], view["status"]), ("accept", "rejected"))
        self.assertEqual(view["wire"]["by"], "nobody")
        self.anna.run("wallet", "show", "accept", rejected, exits=2)
        self.anna.run("wallet", "show", "accept", untried, exits=1)
        asked = {"operation": "accept", "ref": untried}
        self.assertEqual(self.anna.refusal("showRequest", None, **asked)["code"], "conflict")
        self.assertEqual(self.bank.refusal("makeReceipt", asked)["code"], "conflict")

    def test_a_colleagues_second_attempt_is_not_the_first_clerks_success(self) -> None:
        payment = self.ask_for("B-1")
        self.anna.run("wallet", "accept", payment, exits=3)
        self.olga.decide("reject", "accept", payment)
        self.boris.run("wallet", "accept", payment, "--try-again", exits=3)
        self.olga.decide("approve", "accept", payment)
        for verb in (["show", "accept"], ["accept"]):
            self.assertIn("Do not wire it. boris", self.anna.run("wallet", *verb, payment, exits=1))
            self.assertIn(f"you wire 100.00 to {MILL}", self.boris.run("wallet", *verb, payment))

    def test_a_rejected_acceptance_stays_rejected_until_it_is_tried_again(self) -> None:
        payment = self.ask_for("C-1")
        for clerk, verb in ((self.anna, "accept"), (self.boris, "return")):
            clerk.run("wallet", verb, payment, exits=3)
            self.olga.decide("reject", verb, payment)
        self.cluster.run("stop", "--only", f"wallets/{BANK}")
        self.cluster.run("start")
        single = self.anna("enterRequest", {"operation": "accept", "ref": payment})
        for view in (single, *self.accept(self.anna, payment)):
            self.assertEqual((view["operation"], view["status"], view["repeat"]),
                             ("accept", "rejected", True))
        again = {"try_again": True, "after_receipt": single["receipt"]["position"]}
        self.assertEqual(self.accept(self.anna, payment, **again)[0]["status"], "awaiting_approval")
        self.olga.decide("reject", "accept", payment)
        self.assertEqual(self.accept(self.anna, payment, **again)[0]["status"], "rejected")

    def test_a_list_that_is_sent_again_is_answered_for_each_payment(self) -> None:
        own, lost, new = (self.ask_for(ref) for ref in ("D-1", "D-2", "D-3"))
        self.accept(self.anna, own)
        self.olga.decide("approve", "accept", own)
        self.boris("returnPayments", {"ids": [lost]})
        self.olga.decide("approve", "return", lost)
        first, second = self.accept(self.anna, own, lost)
        self.assertEqual((first["wire"]["by"], second["conflict"]), ("you", True))
        told = self.anna.run("wallet", "accept", own, lost, exits=1)
        self.assertRegex(told, f"accept {own} .* you wire")
        refused = self.anna.refusal("acceptPayments", {"ids": [own, lost, new]})
        self.assertEqual(refused["code"], "conflict")
        self.assertIsNone(self.bank("showPayment", id=new)["answer"])

    def test_a_list_that_has_one_payment_twice_tells_nobody_to_wire_twice(self) -> None:
        payment = self.ask_for("D-4")
        twice = {"ids": [payment, payment.lower()]}
        self.assertEqual(self.anna.refusal("acceptPayments", twice)["code"], "bad_request")
        self.assertIsNone(self.bank("showPayment", id=payment)["answer"])

    def test_a_payments_receipt_and_extract_give_the_id_that_its_acceptance_names(self) -> None:
        mill, file = Client(self.cluster.login_file(MILL)), self.cluster.folder / "proof.json"
        payment = self.ask_for("R-1")
        receipt = mill("makeReceipt", {"operation": "pay", "ref": "R-1"})["receipt"]
        self.assertEqual(self.bank("checkReceipt", receipt)["receipt"]["payment"], payment)
        sibling = {**receipt, "payment": payment[:-1] + "1"}
        self.assertEqual(self.bank.refusal("checkReceipt", sibling)["code"], "false_receipt")
        self.accept(self.anna, payment)
        self.olga.decide("approve", "accept", payment)
        self.anna.run("disclose", "extract", "--out", file)
        told = self.boris.run("disclose", "check-extract", file)
        self.assertIn(f'pay "R-1" 100.00 from {MILL} as payment {payment},', told)
        self.assertIn(f'accept "{payment}" to {MILL},', told)

    def test_a_refused_draw_and_pay_has_only_the_receipt_of_its_draw(self) -> None:
        mill = Client(self.cluster.login_file(MILL))
        room = {"ref": "ALL", "amount": mill("showBalances")["available"]}
        mill("enterRequest", {"operation": "draw", **room}, wait=60)
        mill("drawAndPay", {"ref": "R-2", "amount": "1.00", "counterparty": BANK}, wait=60)
        mill("enterRequest", {"operation": "repay", **room}, wait=60)
        self.assertIn("the draw's receipt",
                      mill.refusal("makeReceipt", {"operation": "pay", "ref": "R-2"})["message"])
        receipt = mill("makeReceipt", {"operation": "draw", "ref": "R-2"})["receipt"]
        self.assertEqual(receipt["outcome"], "no_room")

    def test_an_auctions_move_has_the_exit_codes_of_any_request(self) -> None:
        proposal = self.bank("propose", {"action": "deploy", "contract": "auction/1"})
        banks = (self.bank, Client(self.cluster.login_file("bank-02")))
        signatures = [bank("sign", proposal)["signature"] for bank in banks]
        self.bank("enact", {"proposal": proposal["proposal"], "signatures": signatures})
        mill = Client(self.cluster.login_file(MILL))
        lot = mill("sell", {"invoice": "A", "face_value": "500", "max_bids": 2})["id"]
        bid = ["auction", "bid", lot, "4.25"]
        for decision, again, exits in (("reject", bid, 2), ("approve", [*bid, "--try-again"], 0)):
            self.anna.run(*again, exits=3)
            [held] = self.olga("listApprovals", search=lot[:8])["requests"]
            content = ("operation", "ref", "amount", "counterparty", "details")
            self.olga(decision, {"requests": [{key: held[key] for key in content if key in held}]})
            self.anna.run(*bid, exits=exits)

    def test_of_two_who_upload_one_file_only_the_first_wires(self) -> None:
        payment = self.ask_for("E-1")
        upload = self.anna("beginImport", sheet_of(payment))["id"]
        self.assertEqual(self.anna.to_wire_by_result(upload), [])
        self.olga.decide("approve", "accept", payment)
        self.assertEqual(self.boris("beginImport", sheet_of(payment))["id"], upload)
        self.assertEqual([clerk.to_wire_by_result(upload) for clerk in (self.anna, self.boris)],
                         [[payment], []])
        self.assertEqual([clerk("showImport", id=upload)["accepted_by_others"]
                          for clerk in (self.anna, self.boris)], [0, 1])

    def test_whoever_tries_a_files_acceptances_again_wires_them(self) -> None:
        payment, file = self.ask_for("F-1"), self.cluster.folder / "accept.csv"
        file.write_bytes(sheet_of(payment))
        self.anna.run("import", file, exits=3)
        self.olga.decide("reject", "accept", payment)
        self.boris.begin("import", file, "--try-again", "--rows", "rejected").communicate()
        self.olga.decide("approve", "accept", payment)
        self.assertNotIn("Do not wire", self.boris.run("import", file))
        self.assertIn("Do not wire it. boris", self.anna.run("import", file, exits=2))

    def test_one_command_tries_again_once_though_its_answer_is_lost(self) -> None:
        def send_back(payment: str) -> None:
            eventually(lambda: not self.bank.refusal("showPayment", id=payment)["code"], payment)
            self.boris("returnPayments", {"ids": [payment]})
            self.olga.decide("approve", "return", payment)
            eventually(lambda: "undone" in mill("showRequest", operation="pay", ref="G-1"), "it")

        def returns_the_new_payment_first() -> bool:
            view = mill("showRequest", operation="pay", ref="G-1", wait=60)
            if "undone" in view:
                return False
            gate.cuts = lambda: False
            eventually(lambda: len(payments()) == 2, "the second payment")
            send_back(payments()[0]["id"])
            return True

        def payments() -> Any:
            return mill("listPayments", search="G-1")["payments"]

        mill = Client(self.cluster.login_file(MILL))
        send_back(self.ask_for("G-1"))
        gate = self.enterContext(closing(Gate(mill.address)))
        gate.cuts = returns_the_new_payment_first
        told = Clerk(mill, "erp", address=gate.address).run(
            "wallet", "pay", "G-1", "100", "--to", BANK, "--try-again", exits=2)
        self.assertIn("still pending", told)
        self.assertEqual([one["status"] for one in payments()], ["returned", "returned"])

    def test_the_event_that_the_manual_names_shows_a_return_on_an_open_stream(self) -> None:
        page = (SOURCE / "docs/integrators/invoice.md").read_text()
        steps = page.partition("If the bank returns")[2]
        [named] = re.findall(r'events exporter-0001 .*select\(.operation == "(\w+)"', steps)
        mill = Client(self.cluster.login_file(MILL))
        newest = mill("showHistory", limit=1)["entries"][0]["sequence"]
        stream = self.enterContext(closing(mill.connect()))
        stream.request("GET", f"/v1/events?after={newest}", headers=mill.headers)
        events = (json.loads(line.removeprefix(b"data: "))
                  for line in stream.getresponse() if line.startswith(b"data: "))
        payment = self.ask_for("INV-8")
        seen = {"pay": next(event for event in events if event["operation"] == "pay")}
        self.boris("returnPayments", {"ids": [payment]})
        self.olga.decide("approve", "return", payment)
        seen["return"] = next(event for event in events if event["received"])
        self.assertEqual([seen[named]["payment"][name] for name in ("ref", "status")],
                         ["INV-8", "returned"])

    def test_a_bank_that_has_borrowed_wires_its_repayment_once(self) -> None:
        """By the steps of docs/clerks/lines.md."""
        lender = self.anna
        borrower = Clerk(Client(self.cluster.login_file("bank-02")), "erp")

        def approved(operation: str, ref: str) -> None:
            order = {"operation": operation, "ref": ref, "amount": "100", "counterparty": "bank-02"}
            lender("enterRequest", order)
            self.olga("approve", {"requests": [order]})
            self.assertEqual(lender("enterRequest", order, wait=60)["status"], "committed")

        approved("grant", "H-LINE")
        eventually(lambda: borrower("listLines")["borrowed"], "the line")
        loan = ask_for(self.cluster, "H-1", self.bank, payer="bank-02")
        self.accept(lender, loan)
        self.olga.decide("approve", "accept", loan)
        approved("pay", "H-BACK")
        eventually(lambda: borrower("listPayments", status="awaiting")["payments"], "the payment")
        [back] = borrower("listPayments", status="awaiting")["payments"]
        told = json.loads(borrower.run("wallet", "accept", back["id"], "--json"))["requests"][0]
        self.assertRegex(told["wire"]["message"], f"you wire 100.00 to {BANK}.* no other wire")
        borrower.run("wallet", "repay", "H-1", "100")
        self.assertEqual(borrower("listLines")["borrowed"][0]["paid_out"], "0.00")


class NamesakeTest(unittest.TestCase):
    def test_a_new_clerk_does_not_wire_what_a_removed_one_accepted(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(1, validators=1)))
        cluster.run("start")
        bank = Client(cluster.login_file(BANK))
        old, own = (ask_for(cluster, ref, bank) for ref in ("N-1", "N-2"))
        self.assertIn("you wire", Clerk(bank, "anna").run("wallet", "accept", old))
        bank("removeClerk", name="anna")
        namesake, boris = Clerk(bank, "anna"), Clerk(bank, "boris")
        upload = namesake("beginImport", sheet_of(old, own))["id"]
        for is_last in (False, True):
            self.assertEqual(namesake.to_wire_by_result(upload), [own])
            self.assertEqual(namesake("showImport", id=upload)["accepted_by_others"], 1)
            self.assertIn("you wire", namesake.run("wallet", "accept", own))
            for clerk in (namesake, boris):
                self.assertRegex(clerk.run("wallet", "accept", old, exits=1),
                                 "Do not wire it.*removed.*administrator")
            if not is_last:
                cluster.run("stop", "--only", f"wallets/{BANK}")
                cluster.run("start")


class TwoCopiesTest(unittest.TestCase):
    def test_the_command_fails_for_the_clerk_who_lost_however_long_it_waited(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(1, validators=1)))
        cluster.run("start")
        bank = Client(cluster.login_file(BANK))
        copy, gate = self.enterContext(second_copy(cluster))
        anna, boris = Clerk(bank, "anna"), Clerk(copy, "boris")
        payment = ask_for(cluster, "INV-7", bank, copy)
        with gate.shut():
            slow = self.enterContext(boris.begin("wallet", "accept", payment))
            assert slow.stderr
            self.assertIn("waiting for the ledger", slow.stderr.readline())
            anna.run("wallet", "accept", payment)
        told, _ = slow.communicate()
        self.assertEqual(slow.returncode, 1, told)
        self.assertRegex(told, r"\(entered before\)\. Do not wire it")

    def test_a_copy_that_lags_tries_again_after_the_receipt_that_it_was_given(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(1, validators=1)))
        cluster.run("start")
        bank = Client(cluster.login_file(BANK))
        copy, gate = self.enterContext(second_copy(cluster))
        order = {"operation": "repay", "ref": "R-1", "amount": "5"}
        with gate.shut():
            refusal = bank("enterRequest", order, wait=60)["receipt"]["position"]
            again = {**order, "try_again": True, "after_receipt": refusal}
            self.assertEqual(copy.refusal("enterRequest", again)["code"], "catching_up")
        eventually(lambda: not copy.refusal("enterRequest", again)["code"], "the copy")
        self.assertGreater(copy("enterRequest", again, wait=60)["receipt"]["position"], refusal)


if __name__ == "__main__":
    unittest.main()
