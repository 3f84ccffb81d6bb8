"""A lender's book, by the command line, the API and files, on a running cluster."""

import csv
import json
import unittest
from contextlib import closing
from decimal import Decimal
from typing import Any

from described import Client
from local_cluster import LocalCluster, eventually, pledger

MILL = "exporter-0002"  # The test genesis gives it a line at bank-02, and none at bank-01.


def rows_in(text: str) -> list[dict[str, str]]:
    return list(csv.DictReader(text.removeprefix("\ufeff").splitlines()))


def wallet(client: Client, *arguments: str, exits: int = 0) -> str:
    return pledger("wallet", *arguments, "--login", client.login_file, exits=exits).stdout


def listed(client: Client, what: str, *options: str) -> Any:
    return json.loads(wallet(client, what, "--json", *options))[what]


class LinesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(exporters=2, banks=2)))
        self.cluster.run("start")
        self.bank, self.rival, self.mill, self.other = (
            Client(self.cluster.login_file(party))
            for party in ("bank-01", "bank-02", MILL, "exporter-0001"))
        wallet(self.bank, "grant", "G-1", "1000", "--to", MILL)

    def line(self, *names: str) -> list[Any]:
        line = next(one for one in listed(self.bank, "lines") if one["member"] == MILL)
        return [line[name] for name in names]

    def mills_line(self) -> Any:
        return self.mill("listLines")["borrowed"][0]

    def ask_for(self, ref: str, amount: str) -> str:
        wallet(self.mill, "draw-and-pay", ref, amount, "--to", "bank-01")
        eventually(lambda: listed(self.bank, "payments", "--search", ref), "the payment")
        return str(listed(self.bank, "payments", "--search", ref)[0]["id"])

    def await_status(self, ref: str, status: str) -> None:
        for side in (self.bank, self.mill):
            eventually(lambda: side("listPayments", search=ref, status=status)["payments"],
                       f"{ref} to be {status}")

    def third_parties_views(self) -> list[Any]:
        return [party(question) for party in (self.rival, self.other)
                for question in ("showHistory", "listLines", "listPayments", "showBalances",
                                 "listMembers")] + [self.rival("showGovernance")["next_act"]]

    def test_a_default_from_start_to_end(self) -> None:
        before = self.third_parties_views()
        astray = {"ref": "X", "amount": "1", "counterparty": "exporter-0001"}
        self.assertEqual(self.mill.refusal("drawAndPay", astray)["code"], "bad_counterparty")
        first = self.ask_for("INV-1", "800")
        payment = listed(self.bank, "payments")[0]
        self.assertEqual([payment[name] for name in ("from", "ref", "amount", "status")],
                         [MILL, "INV-1", "800.00", "awaiting"])
        wallet(self.bank, "accept", first)
        wallet(self.bank, "return", first, exits=1)
        self.assertEqual(self.line("limit", "paid_out", "stopped"), ["1000.00", "800.00", False])
        self.await_status("INV-1", "accepted")

        wallet(self.bank, "stop", "S-1", "--to", MILL)
        eventually(lambda: self.mills_line()["stopped"], "the notice")
        wallet(self.mill, "draw-and-pay", "INV-2", "100", "--to", "bank-01", exits=1)
        self.assertEqual(self.mill("showBalances")["drawn"], "800.00")
        wallet(self.mill, "draw", "INV-3", "100")
        wallet(self.mill, "pay", "INV-3", "100", "--to", "bank-01", exits=2)
        self.await_status("INV-3", "returned")

        wallet(self.bank, "cut", "C-1", "200", "--to", MILL)
        eventually(lambda: self.line("limit", "cut") == ["800.00", "0.00"], "the release")
        # The borrower wires 300 to the bank, which gives it that much cash to repay with.
        wallet(self.bank, "pay", "WIRE-1", "300", "--to", MILL)
        wallet(self.mill, "repay", "WIRE-1", "300")
        wallet(self.bank, "write-off", "W-0", "500.01", "--to", MILL, exits=2)
        wallet(self.bank, "write-off", "W-1", "500", "--to", MILL)
        self.assertEqual(self.line("limit", "paid_out", "written_off", "exposure", "stopped"),
                         ["800.00", "500.00", "500.00", "0.00", True])
        self.assertEqual(self.mills_line()["paid_out"], "500.00")
        self.assertEqual(self.mill("showHistory", operation="write-off")["entries"], [])

        self.check_export_agrees_with_statement()
        self.check_auditor_makes_the_same_statements()
        self.assertEqual(self.third_parties_views(), before)

    def check_auditor_makes_the_same_statements(self) -> None:
        for party in (self.bank, self.mill):
            own = party("makeFullStatement", {})["statement"]
            asked = {**party("giveViewingKey"), "seal": str(own["seal"])}
            self.assertEqual(self.other("makeFullStatement", asked)["statement"], own)

    def check_export_agrees_with_statement(self) -> None:
        statement = self.bank("showStatement")

        def moved(*operations: str) -> Decimal:
            changes = [one["change"] for one in statement["entries"]
                       if one["operation"] in operations]
            return sum((Decimal(one["limit"]) + Decimal(one["cash"]) for one in changes), Decimal())

        total = rows_in(wallet(self.bank, "lines", "--csv"))[-1]
        self.assertEqual(Decimal(total["limit"]) - Decimal(total["opening limit"]),
                         -moved("grant", "release", "return-release"))
        self.assertEqual(Decimal(total["paid out"]), moved("pay", "return"))
        self.assertEqual(total["paid out"], statement["closing"]["cash"])

    def test_a_second_clerk_approves_what_is_above_the_amount(self) -> None:
        small, large = self.ask_for("SMALL", "100"), self.ask_for("LARGE", "700")
        self.bank("setPolicy", {"approval_above": "500"})
        approver = self.bank.hire("approver", "approve")
        answers = self.bank("acceptPayments", {"ids": [small, large]}, wait=60)["requests"]
        self.assertEqual([one["status"] for one in answers], ["committed", "awaiting_approval"])
        held = self.bank("showPayment", id=large)["answer"]
        self.assertEqual(self.bank.refusal("returnPayments", {"ids": [large]})["code"], "conflict")
        approver("reject", {"requests": [{"operation": "accept", "ref": held["ref"]}]})
        wallet(self.bank, "return", large, exits=3)
        approver("approve", {"requests": [{"operation": "return", "ref": large}]})
        self.await_status("LARGE", "returned")

        wallet(self.bank, "stop", "S-1", "--to", MILL, exits=3)
        wallet(self.bank, "cut", "C-1", "600", "--to", MILL, exits=3)
        self.assertEqual(self.line("stopped", "cut"), [False, "0.00"])
        stop = {"operation": "stop", "ref": "S-1", "counterparty": MILL}
        approver("approve", {"requests": [stop]})
        eventually(lambda: self.line("stopped") == [True], "the stop")

    def test_every_view_of_a_returned_payment_says_so_and_it_can_be_sent_afresh(self) -> None:
        pair: dict[str, Any] = {"ref": "INV-1", "amount": "600", "counterparty": "bank-01"}
        paid = self.mill("drawAndPay", pair, wait=60)["pay"]
        first = paid["payment"]["id"]
        self.assertEqual(paid["payment"]["status"], "awaiting")
        # Until it is back, trying again must not pay twice.
        self.assertTrue(self.mill("drawAndPay", {**pair, "try_again": True})["pay"]["repeat"])
        before = self.mill("showStatement")
        wallet(self.bank, "return", first)
        self.await_status("INV-1", "returned")

        entry = self.mill("showHistory", operation="pay")["entries"][0]
        event = self.mill.event_of(entry)
        for view in (self.mill("showRequest", operation="pay", ref="INV-1"), entry, event,
                     self.mill("drawAndPay", pair)["pay"]):
            self.assertEqual((view["status"], view["payment"]["status"], view["undone"]["code"]),
                             ("committed", "returned", "returned"))
        self.assertIn("returned", wallet(self.mill, "show", "pay", "INV-1", exits=2))
        wallet(self.mill, "draw-and-pay", "INV-1", "600", "--to", "bank-01", exits=2)
        for side in (self.mill, self.bank):
            self.assertEqual([row["payment"] for row in rows_in(wallet(side, "statement"))
                              if row["entry"].startswith("pay")], ["returned"])
        self.assertEqual(self.mill("showStatement", until=before["until"])["entries"],
                         before["entries"])

        made = self.mill("makeReceipt", {"operation": "pay", "ref": "INV-1"})["receipt"]
        self.assertIn("accepted", made["does_not_prove"])
        self.assertEqual(self.other("checkReceipt", made)["does_not_prove"], made["does_not_prove"])
        reworded = {**made, "does_not_prove": "Nothing."}
        self.assertEqual(self.other.refusal("checkReceipt", reworded)["code"], "false_receipt")

        drawn = self.mill("showBalances")["drawn"]
        again = {**pair, "counterparty": "bank-02", "try_again": True,
                 "after_receipt": paid["receipt"]["position"]}
        second = self.mill("drawAndPay", again, wait=60)["pay"]
        self.assertEqual((second["repeat"], second["payment"]["status"], "undone" in second),
                         (False, "awaiting", False))
        self.assertEqual(self.mill("showBalances")["drawn"], drawn)
        wallet(self.rival, "return", second["payment"]["id"])
        eventually(lambda: "undone" in self.mill("showRequest", operation="pay", ref="INV-1"),
                   "the second return")
        # As when its answer was lost: the same call starts no third round.
        self.assertTrue(self.mill("drawAndPay", again)["pay"]["repeat"])

    def test_a_second_draw_and_pay_beyond_the_line_draws_nothing(self) -> None:
        def pair(ref: str, amount: str) -> dict[str, str]:
            return {"ref": ref, "amount": amount, "counterparty": "bank-01"}

        self.mill("drawAndPay", pair("PENDING", "600"))
        behind = self.mill("drawAndPay", pair("BEHIND", "600"), wait=60)
        self.assertEqual(behind["draw"]["reason"]["code"], "no_room")
        self.mill("drawAndPay", pair("PENDING", "600"), wait=60)
        self.assertEqual(self.mill.refusal("drawAndPay", pair("B", "600"))["code"], "over_line")
        self.mill("setPolicy", {"approval_above": "100"})
        self.mill("drawAndPay", pair("HELD", "300"))

        wallet(self.bank, "stop", "S-1", "--to", MILL)
        self.mill.hire("approver", "approve")("approve", {"requests": [
            {"operation": "draw", "ref": "HELD", "amount": "300"},
            {"operation": "pay", **pair("HELD", "300")}]})
        answer = self.mill("drawAndPay", pair("HELD", "300"), wait=60)
        self.assertEqual([answer[half]["reason"]["code"] for half in ("draw", "pay")],
                         ["no_room", "no_room"])
        self.assertEqual(self.mill("showBalances")["drawn"], "600.00")

    def test_a_release_that_the_bank_does_not_keep_is_no_success(self) -> None:
        wallet(self.mill, "release", "R-1", "400", "--to", "bank-01")
        told = wallet(self.mill, "release", "R-2", "700", "--to", "bank-01", exits=2)
        self.assertIn("returns 100.00", told)

    def test_a_repeated_stop_that_no_longer_holds_is_no_success(self) -> None:
        stop = ("stop", "STOP", "--to", MILL)
        wallet(self.bank, *stop)
        wallet(self.bank, *stop)
        wallet(self.bank, "resume", "GO", "--to", MILL)
        self.assertIn("UNDONE", wallet(self.bank, *stop, exits=2))
        wallet(self.bank, "show", "stop", "STOP", exits=2)
        error = self.bank.refusal("enterRequest",
                                  {"operation": "stop", "ref": "STOP", "counterparty": MILL})
        self.assertEqual((error["code"], error["request"]["undone"]["code"]), ("undone", "resumed"))
        self.assertEqual(self.line("stopped"), [False])

        wallet(self.bank, *stop, "--try-again")
        self.assertEqual(self.line("stopped"), [True])
        wallet(self.bank, "resume", "GO", "--to", MILL, exits=2)

    def test_the_command_succeeds_only_for_the_clerk_who_accepted(self) -> None:
        payment = self.ask_for("INV-1", "100")
        self.bank.hire("bea", "enter")("acceptPayments", {"ids": [payment]}, wait=60)
        told = pledger("wallet", "accept", payment, "--login", self.bank.login_file, exits=1)
        self.assertIn(f"{payment} by bea", told.stderr)
        self.assertEqual(self.bank("showPayment", id=payment)["decided_by"], "bea")
        self.assertIn("by bea", self.bank.refusal("returnPayments", {"ids": [payment]})["message"])
        own = self.ask_for("INV-2", "100")
        wallet(self.bank, "accept", own)
        wallet(self.bank, "accept", own)

    def test_a_file_of_acceptances_succeeds_only_for_the_clerk_who_accepted(self) -> None:
        hers, own, third = (self.ask_for(ref, "10") for ref in ("INV-1", "INV-2", "INV-3"))
        bea = self.bank.hire("bea", "enter")
        file, result = (self.cluster.folder / name for name in ("accept.csv", "result.csv"))

        def sheet(*payments: str) -> bytes:
            rows = "".join(f"{payment},accept,10,{MILL}\n" for payment in payments)
            return f"reference,operation,amount,counterparty\n{rows}".encode()

        def upload(*payments: str, exits: int) -> str:
            file.write_bytes(sheet(*payments))
            told = pledger("import", file, "--result", result, "--login", self.bank.login_file,
                           exits=exits)
            return told.stdout + told.stderr

        bea("acceptPayments", {"ids": [hers]}, wait=60)
        self.assertIn("Accepted, but not yours to wire: 1", upload(hers, own, exits=2))
        self.assertEqual([row["reason"] for row in rows_in(result.read_text())],
                         ["Do not wire it. bea accepted it first, and wires it.", ""])
        upload(own, exits=0)
        upload(own, exits=0)
        bea("beginImport", sheet(third))
        self.assertIn("bea accepted it first", upload(third, exits=2))

    def test_a_search_among_many_payments_comes_in_pages(self) -> None:
        rows = "".join(f"N-{number:04},pay,0.01,bank-01\n" for number in range(1100))
        self.mill("beginImport", f"ref,operation,amount,to\nD-1,draw,11,\n{rows}".encode())
        eventually(lambda: self.bank("listPayments")["awaiting"] == 1100, "the payments")
        self.assertEqual(len(listed(self.bank, "payments")), 1100)
        self.check_auditor_makes_the_same_statements()
        for side in (self.bank, self.mill):
            page = side("listPayments", search="n-00", limit=60)
            rest = side("listPayments", search="n-00", limit=60, before=page["next_before"])
            self.assertEqual(sorted(one["ref"] for one in page["payments"] + rest["payments"]),
                             [f"N-{number:04}" for number in range(100)])

    def test_files_and_events(self) -> None:
        first, second, third = (self.ask_for(ref, "10") for ref in ("=A", "B-2", "C-3"))
        page = self.bank("listPayments", limit=2, member=MILL, status="awaiting")
        rest = self.bank("listPayments", before=page["next_before"])
        self.assertEqual([one["id"] for one in page["payments"] + rest["payments"]],
                         [third, second, first])
        self.assertEqual(rows_in(wallet(self.bank, "payments", "--csv"))[-1]["reference"], "'=A")

        head = "reference,operation,amount,counterparty\n"
        wrong = self.bank.refusal("beginImport", f"{head}{first},accept,11,{MILL}\n".encode())
        self.assertIn("a payment of 10.00", wrong["rows"][0]["problem"])
        wallet(self.bank, "return", third)
        sheet = (f"{head}{first},accept,10,{MILL}\n{second},return,10,{MILL}\n"
                 f"{third},accept,10,{MILL}\nS-1,stop,,exporter-0001\nC-1,cut,5,{MILL}\n")
        begun = self.bank("beginImport", sheet.encode())["id"]
        eventually(lambda: self.bank("showImport", id=begun)["pending"] == 0, "the import")
        done = self.bank("showImport", id=begun)
        self.assertEqual((done["committed"], done["conflicts"]), (4, 1))

        self.await_status("=A", "accepted")
        for side in (self.bank, self.mill):
            entry = side("showHistory", operation="accept")["entries"][0]
            event = side.event_of(entry)
            self.assertEqual((event["payment"], event["amount"]),
                             ({"id": first, "ref": "=A", "status": "accepted", "reason": None},
                              "10.00"))


if __name__ == "__main__":
    unittest.main()
