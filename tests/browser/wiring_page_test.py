"""Clerks who decide a bank's payments on the page get one true instruction, which lasts."""

import os
import signal
import tempfile
import threading
import unittest
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from http.client import HTTPException
from pathlib import Path

from bank_clerks import BANK, Clerk, ask_for, second_copy, sheet_of
from browser import Browser
from clerk_case import ClerkCase
from described import Client
from gate import Gate
from local_cluster import LocalCluster, await_leader, eventually, group_status

# With `loseAnswer`, the next decision reaches the wallet and its answer is lost. With `isStale`,
# the list of payments stays as it was, so that its buttons can be pressed again.
NETWORK = """
    const direct = window.fetch;
    window.fetch = async (target, request = {}) => {
      if (window.isStale && target.startsWith("/v1/payments?")) throw new TypeError("offline");
      if (request.method !== "POST" || !window.loseAnswer) return direct(target, request);
      window.loseAnswer = false;
      await direct(`${target}?wait=30`, request);
      throw new TypeError("lost");
    };"""


class WiringPageTest(ClerkCase):
    """The bank's wallet is a group, and the page's clerk is `admin`."""

    bank: Client
    boris: Clerk
    olga: Clerk

    @classmethod
    def setUpClass(cls) -> None:
        cluster = LocalCluster(1, banks=2, validators=1, options=[f"--group={BANK}"])
        cls.cluster = cls.enterClassContext(closing(cluster))
        cluster.run("start")
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.page = Browser(cls.folder)
        cls.addClassCleanup(cls.page.driver.quit)
        cls.bank = Client(cluster.login_file(BANK))
        cls.boris, cls.olga = Clerk(cls.bank, "boris"), Clerk(cls.bank, "olga", "approve")

    def setUp(self) -> None:
        self.start_as(BANK)
        self.page.go("Payments")
        self.page.driver.execute_script(NETWORK)

    def ask_for(self, ref: str, *others: Client) -> str:
        payment = ask_for(self.cluster, ref, self.bank, *others)
        self.page.expect(ref, "#payments")
        return payment

    def switch_on(self, *names: str) -> None:
        for name in names:
            self.page.driver.execute_script("window[arguments[0]] = true", name)

    def accept(self, ref: str) -> None:
        self.page.click(f"Accept {ref}")
        self.page.agree()

    def expect_own(self, ref: str) -> None:
        self.page.expect(rf"(?s){ref}.*Committed.*you wire 100\.00", "#outcomes")
        # This list is read on a timer, and its last reading may be from the end of an outage.
        self.page.expect(rf"(?s){ref}.*you wire 100\.00", "#accepted")
        self.assertEqual(self.page.text("#outcomes").count(ref), 1)
        self.assertNotRegex(self.page.text("main"), "Do not wire|Pending|Already entered")

    def replace_leader(self) -> None:
        authority = self.bank.login_file.with_name("authority.pem")
        eventually(lambda: group_status(self.bank.address, authority).get("may_fail"), "the group")
        leader = await_leader(lambda: group_status(self.bank.address, authority))
        name = BANK + (f"@{leader}" if leader else "")
        pid = (self.cluster.folder / "wallets" / name / "pid").read_text().split()[0]
        os.kill(int(pid), signal.SIGKILL)
        self.cluster.run("stop", "--only", f"wallets/{name}")
        self.cluster.run("start", "--only", f"wallets/{name}")

    def test_a_clerk_who_accepts_again_after_a_lost_answer_wires(self) -> None:
        self.ask_for("LOST")
        self.switch_on("isStale", "loseAnswer")
        self.accept("LOST")
        self.page.expect("may have saved this decision")
        self.accept("LOST")
        self.expect_own("LOST")

    def test_a_clerk_who_accepts_again_while_it_is_pending_wires(self) -> None:
        self.ask_for("SLOW")
        self.switch_on("isStale")
        self.cluster.run("stop", "--only", "validators/00")
        self.addCleanup(self.cluster.run, "start")
        for _ in range(2):
            self.accept("SLOW")
            self.page.expect("Entered: accept SLOW")
        self.page.expect("Pending", "#outcomes")
        self.cluster.run("start")
        self.expect_own("SLOW")

    def test_for_a_banks_payment_the_dialog_says_that_its_wire_pays_back(self) -> None:
        order = {"operation": "grant", "ref": "G", "amount": "100", "counterparty": "bank-02"}
        self.bank("enterRequest", order, wait=60)
        borrower = Client(self.cluster.login_file("bank-02"))
        eventually(lambda: borrower("listLines")["borrowed"], "the line")
        ask_for(self.cluster, "BANKS", self.bank, payer="bank-02")
        self.page.click("Accept BANKS")
        self.page.expect("never wire a repayment before", "dialog")
        self.page.agree()
        self.page.expect("(?s)BANKS.*send no other wire", "#accepted")

    def unlucky_clerk(self, admin: Client, name: str) -> tuple[Clerk, Gate]:
        gate = self.enterContext(closing(Gate(admin.address)))
        return Clerk(admin, name, address=gate.address), gate

    @contextmanager
    def losing_answer(self, gate: Gate, has_taken_effect: Callable[[], bool]) -> Iterator[None]:
        """Breaks the connection that carries the first answer after the call has taken effect."""
        lost = threading.Event()

        def cuts() -> bool:
            if lost.is_set() or not has_taken_effect():
                return False
            lost.set()
            return True
        gate.cuts = cuts
        with suppress(OSError, HTTPException):
            yield
        self.assertTrue(lost.is_set())

    def test_several_clerks_by_every_way_wire_each_accepted_payment_once(self) -> None:
        """It runs last, since it leaves an approval amount."""
        def is_entered(wallet: Client, payment: str) -> Callable[[], bool]:
            asked = {"operation": "accept", "ref": payment}
            return lambda: not wallet.refusal("showRequest", None, **asked)["code"]

        page, boris, olga = self.page, self.boris, self.olga
        copy, gate = self.enterContext(second_copy(self.cluster))
        (carl, to_carl), (dana, to_dana), (erp, to_erp) = (
            self.unlucky_clerk(*each)
            for each in ((copy, "carl"), (self.bank, "dana"), (self.bank, "erp")))
        leaver = Clerk(self.bank, "leaver")
        everything = [self.ask_for(ref, copy) for ref in (
            "RETRIED", "FILED", "ELSEWHERE", "CALLED", "RETURNED", "ORPHAN")]
        retried, filed, elsewhere, called, returned, orphan = everything
        self.bank("setPolicy", {"approval_above": "99.99"})

        # A colleague's acceptance is under way, and is rejected. The page's clerk then gets hers,
        # though its answer is lost.
        self.switch_on("isStale")
        boris.run("wallet", "accept", retried, exits=3)
        self.accept("RETRIED")
        page.expect("(?s)RETRIED.*Already entered.*by boris", "#outcomes")
        olga.decide("reject", "accept", retried)
        self.switch_on("loseAnswer")
        self.accept("RETRIED")
        page.expect("may have saved this decision")

        # A program and an uploader lose their answers too. All three repeat after a takeover.
        call = {"ids": [called, elsewhere, returned]}
        with self.losing_answer(to_erp, is_entered(self.bank, called)):
            erp("acceptPayments", call)
        leaver.run("wallet", "accept", orphan, exits=3)
        self.bank("removeClerk", name="leaver")
        with self.losing_answer(to_dana, lambda: bool(self.bank("listImports")["imports"])):
            dana("beginImport", sheet_of(*everything))
        self.replace_leader()
        eventually(lambda: not erp.refusal("acceptPayments", call)["code"], "the repeated call")
        upload = dana("beginImport", sheet_of(*everything))["id"]
        eventually(lambda: dana("showImport", id=upload)["awaiting_approval"] == 6, "the file")
        self.accept("RETRIED")
        page.expect("Entered: accept RETRIED")

        # The other copy needs no approval, so it decides two of them first. The return gives the
        # ledger a new root, by which the new leader knows that the acceptance is no lost one.
        carl.run("wallet", "return", returned)
        eventually(lambda: copy("showPayment", id=returned)["status"] == "returned", "its seal")
        with self.losing_answer(to_carl, is_entered(copy, elsewhere)):
            carl.run("wallet", "accept", elsewhere)
        with gate.shut():
            for payment in (retried, filed, called, orphan):
                olga.decide("approve", "accept", payment)
        self.expect_own("RETRIED")
        self.accept("CALLED")
        page.expect("(?s)Do not wire.*CALLED.*erp accepted it first", "#outcomes")
        page.look("who-wires")

        page.driver.refresh()
        page.expect("RETRIED", "#accepted")
        views = erp("acceptPayments", {"ids": everything}, wait=60)["requests"]
        wires = {view["ref"]: view["wire"] for view in views if view["operation"] == "accept"}
        self.assertEqual([one for one in everything if one not in wires], [returned])
        told = {"page": [one for one in everything if one in page.text("#accepted")],
                "file": dana.to_wire_by_result(upload),
                "call": [one for one, wire in wires.items() if wire["by"] == "you"],
                "administrator": [one for one, wire in wires.items()
                                  if "ask an administrator" in wire["message"]]}
        for name, clerk in (("command", carl), ("rejected", boris)):
            told[name] = []
            for payment in everything:
                with clerk.begin("wallet", "accept", payment) as command:
                    command.communicate()
                told[name] += [payment] * (command.returncode == 0)
        self.assertEqual(told, {"page": [retried], "file": [filed], "call": [called],
                                "command": [elsewhere], "administrator": [orphan], "rejected": []})
        self.assertEqual(erp.to_wire_by_result(upload), [called])
        statuses = [self.bank("showPayment", id=one)["status"] for one in everything]
        self.assertEqual(statuses, [*["accepted"] * 4, "returned", "accepted"])


if __name__ == "__main__":
    unittest.main()
