"""A host whose wallets close, and that is killed."""

import hashlib
import itertools
import json
import random
import resource
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from functools import partial
from http.client import HTTPException
from pathlib import Path
from typing import Any

from described import Client, Refusal
from host_case import BANK, LONE, PASSWORD, HostCase, statement_of
from local_cluster import eventually, pledger
from local_host import call, order, stranger_at
from promises.processes import preloading
from promises.program import PLEDGER


class KilledTest(HostCase):
    def test_one_workload_gives_the_same_statement_hosted_and_alone(self) -> None:
        def play(client: Client) -> Any:
            dice = random.Random(47)
            party = client("showSession")["party"]["name"]
            outcomes = []
            for step in range(40):
                ref, amount = f"INV-{dice.randrange(25)}", str(dice.choice([5, 700, 400_000]))
                kind = dice.choice(["draw", "draw", "repay", "pay", "grant"])
                if kind == "grant":
                    before = client("showBalances")["limit"]
                    if party != LONE:
                        eventually(lambda: not self.host.members()["twin"]["open"], "it to close")
                    self.commit(self.bank, f"{party}-{step}", amount, operation="grant",
                                counterparty=party)
                    eventually(lambda: client("showBalances")["limit"] != before, "the grant")
                    continue
                more = {"counterparty": BANK} if kind == "pay" else {}
                _, answer = call(client, "POST", "/v1/requests?wait=60",
                                 order(ref, amount, kind, **more))
                outcomes.append(answer.get("status") or answer["error"]["code"])
            self.assertEqual(set(outcomes), {"committed", "refused", "conflict"})
            return outcomes, str(statement_of(client)).lower().replace(party, "party")
        self.assertEqual(play(self.new_member("twin")), play(Client(self.cluster.login_file(LONE))))

    def test_killing_it_under_load_loses_nothing_that_it_acknowledged(self) -> None:
        members = [self.new_member(f"busy-{index}") for index in range(6)]
        acknowledged: list[tuple[Client, str]] = []
        numbers = itertools.count()
        goes_on = [True]

        def work(seed: int) -> None:
            dice = random.Random(seed)
            while goes_on:
                (member,), ref = dice.choices(members, [400, 50, 9, 1, 1, 1]), f"R{next(numbers)}"
                with suppress(OSError, HTTPException, Refusal):
                    member("enterRequest", order(ref), wait=dice.choice([0, 0, 5]))
                    acknowledged.append((member, ref))
        with ThreadPoolExecutor() as threads, ExitStack() as stack:
            stack.callback(goes_on.clear)
            clerks = [threads.submit(work, seed) for seed in range(4)]
            for _ in range(4):
                wanted = len(acknowledged) + 80
                eventually(lambda: len(acknowledged) > wanted, "more requests")
                self.host.kill()
                self.host.start()
        for clerk in clerks:
            clerk.result()

        # These are saved while the ledger is out of reach, and no clerk ever comes back for them.
        self.cluster.run("stop", "--only", "relays/00", "relays/01")
        for member in members:
            member("drawAndPay", {"ref": "LAST", "amount": "3", "counterparty": BANK}, wait=0)
        self.host.kill()
        self.cluster.run("start", "--only", "relays/00", "relays/01")
        self.host.start()
        eventually(lambda: str(self.bank("listPayments")).count("LAST") == 6, "the last payments")

        for member in members:
            drawn = Counter(each["ref"] for each in statement_of(member)
                            if each["operation"] == "draw")
            self.assertEqual(set(drawn.values()), {1})
            self.assertLessEqual({ref for who, ref in acknowledged if who is member}, set(drawn))

    def test_it_carries_on_by_itself_after_a_long_lack_of_descriptors(self) -> None:
        self.host.close()
        self.host.start(*preloading(Path(PLEDGER).absolute().with_name("libspare_pipes.so")))
        assert self.host.process
        busy, asleep = self.new_member("short"), self.new_member("short-asleep")
        name = asleep("showSession")["party"]["name"]
        self.host.await_all_asleep()
        stream, line = (self.enterContext(closing(busy.connect())) for _ in range(2))
        stream.request("GET", "/v1/events", headers=busy.headers)  # It keeps the wallet open.
        self.enterContext(stream.getresponse())
        self.commit(busy, "BEFORE")
        line.connect()

        limit = partial(resource.prlimit, self.host.process.pid, resource.RLIMIT_NOFILE)
        with ExitStack() as shortage:
            shortage.callback(limit, limit((0, limit()[1])))
            line.request("POST", "/v1/requests", json.dumps(order("DURING")), busy.headers)
            self.assertIn(json.load(line.getresponse())["error"]["code"], ("storage", "no_answer"))
            self.commit(self.bank, "CUT", "5", operation="cut", counterparty=name)
            eventually(lambda: "member short-asleep: " in self.host.log().rpartition("`add`")[2],
                       "the wallet that has mail to fail to open")

        eventually(lambda: self.host.members()["short-asleep"]["requests"] == 1, "it to obey")
        eventually(lambda: busy.refusal("showBalances")["code"] is None, "the store to work")
        for ref in ("DURING", "AFTER"):
            self.commit(busy, ref)
        self.assertEqual(busy("showBalances")["drawn"], "3.00")
        eventually(lambda: self.host.metric("members_failing") == 0, "the alert to end")

    def test_a_sleeping_wallet_stays_awake_until_it_has_repaid_a_payback(self) -> None:
        names = []
        for index in range(6):
            member = self.new_member(f"borrower-{index}")
            names.append(member("showSession")["party"]["name"])
            pledger("wallet", "repay-unasked", "on", "--login", member.login_file)
            paid = member("drawAndPay", {"ref": "INV", "amount": "9", "counterparty": BANK},
                          wait=60)
            pledger("wallet", "accept", paid["pay"]["payment"]["id"],
                    "--login", self.bank.login_file)
        self.host.await_all_asleep()
        for name in names:
            self.commit(self.bank, f"BACK-{name}", "9", operation="pay", counterparty=name)
        eventually(lambda: {each["requests"] for each in self.host.members().values()
                            if each["name"] in names} == {3}, "a repayment by each")

    def test_an_outage_costs_it_none_of_its_provers(self) -> None:
        proposal = self.bank("propose", {"action": "deploy", "contract": "auction/1"})["proposal"]
        signature = self.bank("sign", {"proposal": proposal})["signature"]
        self.bank("enact", {"proposal": proposal, "signatures": [signature]})
        firm, neighbour = self.new_member("seller"), self.new_member("sellers-neighbour")
        call(firm, "POST", "/v1/requests/many?wait=60", {"requests": [
            order(f"LOT-{number}", "10", "list") | {"details": {"max_bids": 3}}
            for number in range(16)]})
        lots = [lot["id"] for lot in firm("listAuctions")["auctions"]]
        for lot in lots:
            self.assertEqual(call(self.bank, "POST", f"/v1/auctions/{lot}/bids", {"rate": "4"})[0],
                             200)
        firm("listAuctions")
        # Only eight awards to one bank can name the same seal, so the rest wait for the next.
        self.cluster.run("stop", "--only", "relays/00", "relays/01")
        with ExitStack() as outage:
            outage.callback(self.cluster.run, "start", "--only", "relays/00", "relays/01")
            awards = [order(lot, "10", "close", counterparty=BANK) for lot in lots]
            call(firm, "POST", "/v1/requests/many", {"requests": awards})
            eventually(lambda: self.host.members()["seller"]["proofs"] >= 16 + 8, "eight proofs")
        self.commit(neighbour, "AFTER")
        for award in awards:
            self.assertEqual(firm("enterRequest", award, wait=60)["status"], "committed")
        eventually(lambda: self.host.metric("provers_busy") == 0, "every prover to be free")

    def test_a_call_id_that_a_clerk_uses_twice_changes_no_answer(self) -> None:
        member = self.new_member("reuser")
        member.headers["Pledger-Call"] = "INV-7"
        pair = {"ref": "INV-7", "amount": "100", "counterparty": BANK}
        refused = member("enterRequest", pair | {"operation": "pay"}, wait=60)
        again = member("drawAndPay", pair | {"try_again": True}, wait=60)
        self.assertEqual([each["status"] for each in (refused, again["draw"], again["pay"])],
                         ["refused", "committed", "committed"])

    def test_firms_may_be_revoked_while_their_list_is_uploaded_again(self) -> None:
        operator = Client(self.host.folder / "operator.toml")
        labels = [hashlib.sha256(bytes(number)).hexdigest()[:20] for number in range(1000)]
        firms = "\n".join(["Name,Label", *(f"Firm {label},{label}" for label in labels)]).encode()
        upload = partial(call, operator, "POST", "/v1/host/invitations", firms,
                         **{"Content-Type": "text/csv"})

        def revoke(label: str) -> int:
            return call(operator, "POST", f"/v1/host/members/{label}/revoke")[0]
        with ThreadPoolExecutor(4) as threads:
            for _ in range(6):
                self.assertEqual(upload()[0], 200)
                uploaded = threads.submit(upload)
                revoked = threads.map(revoke, labels[-12:])
                self.assertEqual({uploaded.result()[0], *revoked}, {200})

    def test_a_session_outlasts_the_closing_of_its_wallet(self) -> None:
        self.new_member("dozy")("addClerk", {"name": "ana", "password": PASSWORD, "roles": []})
        browser = stranger_at(self.host, "dozy")
        call(browser, "POST", "/v1/session", {"name": "ana", "password": PASSWORD})
        for status, method in ((200, "GET"), (200, "DELETE"), (401, "GET")):
            self.host.await_all_asleep()
            self.assertEqual(call(browser, method, "/v1/session")[0], status)


if __name__ == "__main__":
    unittest.main()
