"""A quarter between two exporters' programs and a bank's hub, while the bank's wallet is struck.

The quarter is the one that has just ended, and each of its weeks is played by value dates."""

import csv
import os
import random
import shutil
import signal
import time
import unittest
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from functools import partial
from http.client import HTTPException
from typing import Any

from bank_clerks import BANK
from described import OPERATIONS, Client, Refusal
from local_cluster import LocalCluster, eventually, group_status, pledger
from hub.payment_hub import (OWN_ACCOUNT, Entry, Transfer, notification, read_initiation, rejection,
                             statement)
from promises.program import PATIENCE_S

MEMBERS = [BANK, f"{BANK}@1", f"{BANK}@2"]
ROLES = {"officer": "enter", "hub": "settle", "approver": "approve"}
PAYERS = {"exporter-0001": "GB82WEST12345698765432", "exporter-0002": "FR1420041010050500013M02606"}
ACCOUNTS = {"changes": [
    {"member": "exporter-0001", "accounts": [
        {"holder": "Mill & Co", "iban": PAYERS["exporter-0001"], "town": "Ely", "country": "GB"}]},
    {"member": "exporter-0002", "accounts": [
        {"holder": "Presse", "number": "12345678", "bic": "CHASUS33", "routing": "021000021"},
        {"holder": "Presse", "iban": PAYERS["exporter-0002"]}]}]}
PAYEES = {"exporter-0001": PAYERS["exporter-0001"], "exporter-0002": "12345678"}
PASSING = {"catching_up", "no_leader", "no_answer", "busy", "storage"}


class QuarterTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(
            closing(LocalCluster(2, validators=1, options=[f"--group={BANK}"])))
        self.folders = [self.cluster.folder / "wallets" / name for name in MEMBERS]
        self.dice = random.Random(74)
        self.tokens: dict[str, str] = {}
        self.invoices: dict[str, tuple[str, Decimal]] = {}
        self.messages: dict[str, str] = {}
        self.wired: list[Transfer] = []
        self.entries: list[Entry] = []
        self.files = 0
        self.to_reject: set[str] = set()
        self.day = datetime.now(timezone.utc).date() - timedelta(weeks=13)
        self.cluster.run("start")

    def call(self, clerk: str, operation: str, body: object = None, **parameters: object) -> Any:
        """As a program does: it asks again, at any member, until it has a final answer."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            client = Client(self.cluster.login_file(BANK), self.tokens.get(clerk))
            client.address = self.cluster.login(random.choice(MEMBERS))["wallet"]
            try:
                answer = client(operation, body, **parameters)
                if not isinstance(answer, dict) or answer.get("status") != "pending":
                    return answer
            except Refusal as refusal:
                if refusal.error["code"] not in PASSING:
                    raise
            except (OSError, HTTPException):
                pass
            self.assertLess(time.monotonic(), deadline, operation)
            time.sleep(0.1)

    def with_consent(self, operation: str, body: object = None) -> Any:
        with self.assertRaisesRegex(Refusal, "needs_consent"):
            self.call("admin", operation, body)
        (asked,) = self.call("approver", "listChanges")["changes"]
        self.call("approver", "consent", asked)
        return self.call("admin", operation, body)

    def issue_tokens(self) -> None:
        for name in ROLES:  # The approver is last, since it must consent from then on.
            self.tokens[name] = self.call("admin", "issueToken", name=name)["token"]

    def set_up_hub(self) -> None:
        for name, role in ROLES.items():
            self.call("admin", "addClerk", {"name": name, "roles": [role]})
        self.issue_tokens()
        self.call("admin", "setHub", {"accounts": [OWN_ACCOUNT]})
        self.assertTrue(self.call("hub", "showHub")["on"])
        for decision in ("rejectAccounts", "approveAccounts"):
            self.call("officer", "proposeAccounts", ACCOUNTS)
            self.call("approver", decision, ACCOUNTS)
        for name in PAYERS:
            self.call("officer", "enterRequest", {"operation": "terms", "ref": name,
                      "counterparty": name, "details": {"rate": "6.5"}}, wait=30)
        self.call("officer", "enterRequest",
                  {"operation": "draw", "ref": "CASH", "amount": "1000"}, wait=30)

    def borrow_and_accept(self, week: int) -> None:
        for name in PAYERS:
            asked = [{"ref": f"INV-{week}/{name[-1]}{one}", "counterparty": BANK,
                      "amount": str(Decimal(self.dice.randrange(10_000, 900_000)) / 100)}
                     for one in range(2)]
            self.invoices |= {one["ref"]: (name, Decimal(one["amount"])) for one in asked}
            exporter = Client(self.cluster.login_file(name))
            with ThreadPoolExecutor() as pool:
                list(pool.map(partial(exporter, "drawAndPay", wait=60), asked))

        def awaiting() -> list[str]:
            page = self.call("officer", "listPayments", status="awaiting")
            return [one["id"] for one in page["payments"]]
        eventually(lambda: len(awaiting()) == 4, "the payments")
        body = {"ids": awaiting(), "value_date": str(self.day)}
        answers = self.call("officer", "acceptPayments", body, wait=60)["requests"]
        self.assertEqual({one["wire"]["by"] for one in answers}, {"hub"})

    def book(self, amount: Decimal, **more: Any) -> Entry:
        self.entries.append(Entry(f"B{len(self.entries)}", self.day, amount, **more))
        return self.entries[-1]

    def poll(self) -> None:
        """The hub knows a file that it has had by its MsgId, and has no other defence."""
        self.files += 1
        file = self.call("hub", "takeWireFile", {"ref": f"F-{self.files}"})
        self.assertEqual(self.call("hub", "takeWireFile", {"ref": f"F-{self.files}"}), file)
        if not file["xml"] or file["message_id"] in self.messages:
            return
        self.messages[file["message_id"]] = file["xml"]
        for transfer in read_initiation(file["xml"]):
            if transfer.remittance in self.to_reject:
                self.to_reject.remove(transfer.remittance)
                self.call("hub", "readBankFile", rejection(transfer, "AC04"))
            else:
                self.wired.append(transfer)
                self.book(-transfer.amount, end_to_end=transfer.end_to_end)

    def pay_back(self, week: int) -> None:
        """One exporter pays an instalment and names it in words. The other settles two invoices."""
        first = f"INV-{week}/10"
        credit = self.book(Decimal("50.00"), payer=PAYERS["exporter-0001"], text=f"Re {first}, 1/3")
        self.call("hub", "readBankFile", notification(credit, "PDNG"))
        self.call("hub", "readBankFile", notification(credit))
        exporter = Client(self.cluster.login_file("exporter-0002"))
        owed = tuple((ref, Decimal(exporter("listLoans", ref=ref, on=self.day)["loans"][0]["owed"]))
                     for ref in (f"INV-{week}/20", f"INV-{week}/21"))
        self.book(owed[0][1] + owed[1][1], payer=PAYERS["exporter-0002"], invoices=owed)

    def read_statement(self, day: date) -> Any:
        entries = [entry for entry in self.entries if entry.day == day]
        return self.call("hub", "readBankFile", statement(str(day), entries))

    def listed(self, operation: str, status: str) -> Any:
        page = self.call("officer", operation, status=status, limit=1000)
        return page.get("orders", page.get("entries"))

    def send_again(self, status: str) -> None:
        """The administrator has asked the hub, which has wired none of these."""
        if orders := self.listed("listWireOrders", status):
            self.assertFalse({one["ref"] for one in orders} & {w.remittance for w in self.wired})
            named = [{"id": one["id"], "revision": one["revision"]} for one in orders]
            self.with_consent("resolveWireOrders", {"as": "send", "orders": named})

    def statuses(self) -> list[Any]:
        return [group_status(self.cluster.login(name)["wallet"], self.folders[0] / "authority.pem")
                for name in MEMBERS]

    def start_all(self) -> None:
        self.cluster.run("start")
        eventually(lambda: all(one.get("may_fail") == 1 for one in self.statuses()), "the group")

    def strike_during(self, work: Any, is_whole_group: bool) -> None:
        self.start_all()
        eventually(lambda: self.statuses()[0].get("leader") is not None, "a leader")
        struck = MEMBERS if is_whole_group else [MEMBERS[self.statuses()[0]["leader"] or 0]]
        pids = [one["pid"] for one in self.cluster.status()["wallets"]
                if os.path.basename(one["folder"]) in struck]
        with ThreadPoolExecutor() as pool:
            done = pool.submit(work)
            time.sleep(self.dice.uniform(0.01, 0.2))
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
            if is_whole_group:
                eventually(lambda: not any(self.statuses()), "the members to end")
                self.start_all()
            done.result()

    def with_group_stopped(self, source: str, target: str) -> None:
        self.cluster.run("stop", "--only", *(f"wallets/{name}" for name in MEMBERS))
        for folder in self.folders:
            shutil.rmtree(folder / target, ignore_errors=True)
            shutil.copytree(folder / source, folder / target)
            if target == "data":
                (folder / "data.generation").unlink(missing_ok=True)
        self.start_all()

    def put_back_unannounced(self) -> None:
        """The image has orders that are ready, and which the hub has since wired."""
        self.with_group_stopped("image", "data")
        with self.assertRaisesRegex(Refusal, "not_signed_in"):
            self.poll()
        pledger("wallet", "reset-admin", "--config", self.folders[0] / "wallet.toml")
        pledger("wallet", "confirm-restore", "--yes", "--login", self.cluster.login_file(BANK))
        self.issue_tokens()
        in_doubt = self.call("officer", "listAccounts", status="proposed")["borrowers"]
        self.assertEqual([one["member"] for one in in_doubt], list(PAYERS))
        self.call("approver", "approveAccounts", ACCOUNTS)
        self.poll()
        self.assertEqual(len(self.listed("listWireOrders", "unknown")), 12)
        for day in sorted({entry.day for entry in self.entries}):
            self.read_statement(day)
        self.assertEqual(len(self.listed("listWireOrders", "unknown")), 4)
        self.send_again("unknown")

    def play(self, week: int) -> None:
        self.borrow_and_accept(week)
        if week == 3:
            self.to_reject = {"INV-3/11"}
        if week == 6:
            self.assertEqual(len(self.listed("listWireOrders", "ready")), 4)
            self.with_group_stopped("data", "image")
        if week == 8:
            self.put_back_unannounced()
        self.strike_during(self.poll, week == 4) if week in (2, 4) else self.poll()
        if week == 3:
            self.send_again("rejected")
            self.poll()
        if week >= 2:
            self.pay_back(week - 2)
        if week in (10, 11):
            self.strike_during(lambda: self.read_statement(self.day), week == 11)
        self.read_statement(self.day)

    def settle_odd_entries(self) -> None:
        self.assertEqual([one["reason"] for one in self.listed("listBankEntries", "waiting")], [])
        self.book(Decimal("12.34"), payer=PAYERS["exporter-0001"], text="as agreed")
        fee = Entry("FEE", self.day, Decimal("-5.00"))
        self.assertEqual(len(self.call("hub", "previewBankFile", notification(fee))["items"]), 1)
        self.call("hub", "readBankFile", notification(fee))
        self.assertEqual(self.read_statement(self.day)["waiting"], 1)
        credit, debit = self.listed("listBankEntries", "waiting")
        part = {"member": credit["member"], "amount": "12.34", "details": {"invoice": "INV-12/11"}}
        self.call("officer", "bookBankEntry", {"parts": [part]}, id=credit["id"])
        self.call("officer", "dismissBankEntries", {"ids": [debit["id"]]})
        eventually(lambda: not self.listed("listBankEntries", "booking"), "the paybacks")
        self.assertEqual(self.call("officer", "showBankEntry", id=credit["id"])["status"], "booked")

    def test_each_payment_is_wired_once_and_each_wire_booked_once(self) -> None:
        self.set_up_hub()
        for week in range(13):
            self.day += timedelta(weeks=1 if week else 0)
            self.play(week)
        self.settle_odd_entries()

        self.assertEqual(Counter((one.remittance, one.account, one.amount) for one in self.wired),
                         Counter((ref, PAYEES[name], amount)
                                 for ref, (name, amount) in self.invoices.items()))
        confirmed = self.listed("listWireOrders", "confirmed")
        self.assertEqual(len(confirmed), len(self.invoices))
        self.assertIn(self.call("hub", "showWireOrder", id=confirmed[0]["payment"]), confirmed)
        self.assertEqual(self.call("hub", "listWireFiles")["counts"]["unmarked"], 0)
        self.assertEqual(self.listed("listBankEntries", "waiting"), [])

        booked: dict[tuple[str, bool], Decimal] = defaultdict(Decimal)
        journal = self.call("officer", "showJournal").removeprefix("\ufeff")
        for row in csv.DictReader(journal.splitlines()):
            if row["account"] == "bank":
                amount = Decimal(row["debit"] or 0) - Decimal(row["credit"] or 0)
                booked[row["value date"], amount > 0] += amount
        stated: dict[tuple[str, bool], Decimal] = defaultdict(Decimal)
        for entry in self.entries:
            stated[str(entry.day), entry.amount > 0] += entry.amount
        self.assertEqual(booked, stated)

        self.assertFalse(self.with_consent("endHub")["on"])
        self.assertLessEqual({name for name, operation in OPERATIONS.items()
                              if "hub" in operation.get("tags", [])}, Client.succeeded)


if __name__ == "__main__":
    unittest.main()
