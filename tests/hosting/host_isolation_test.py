"""A hosted member gets nothing of another's, and cannot harm another."""

import re
import unittest
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from described import OPERATIONS, Client
from host_case import BANK, PASSWORD, HostCase
from local_cluster import eventually, pledger
from local_host import DOMAIN, call, order, stranger_at

SECRETS = re.compile(r"(?i)secret-ref|secret-clerk|secret-file|4321\.09")
ROUTES = [(each["method"], each["path"], each.get("x-role", "anyone"))
          for each in OPERATIONS.values() if each.get("x-role") != "operator"]


class IsolationTest(HostCase):
    settings = {"member_calls_per_second": 10_000}

    def plant_secrets(self, owner: Client) -> list[str]:
        """Returns all that may stand in a path."""
        owner("addClerk", {"name": "secret-clerk", "password": PASSWORD,
                           "roles": ["view", "enter", "approve", "administer"]})
        owner("drawAndPay", {"ref": "SECRET-REF", "amount": "4321.09", "counterparty": BANK},
              wait=60)
        file = owner("beginImport", b"Reference,Operation,Amount\nSECRET-REF-2,draw,4321.09\n",
                     name="secret-file.csv")
        eventually(lambda: owner("listPayments")["payments"], "the payment")
        payment = owner("listPayments")["payments"][0]["id"]
        pledger("wallet", "accept", payment, "--login", self.bank.login_file)
        eventually(lambda: owner("listLoans")["loans"], "the loan")
        return [file["id"], payment, owner("listLoans")["loans"][0]["id"], "secret-clerk"]

    def test_no_route_gives_one_member_anything_of_anothers(self) -> None:
        owner, other = self.new_member("owner"), self.new_member("other")
        others_seed = self.seed.read_text()
        stream = self.enterContext(closing(other.connect()))
        stream.request("GET", "/v1/events?after=0", headers=other.headers)
        events = stream.getresponse()
        ids = self.plant_secrets(owner)
        other("addClerk", {"name": "namesake", "password": PASSWORD, "roles": ["administer"]})
        browser = stranger_at(self.host, "other")
        call(browser, "POST", "/v1/session", {"name": "namesake", "password": PASSWORD})
        operator = Client(self.host.folder / "operator.toml")
        calls = sorted({(method, re.sub(r"\{\w+}", each, path), role)
                        for method, path, role in ROUTES for each in ids})
        calls.append(("GET", "/v1/requests?operation=draw&ref=SECRET-REF", "view"))
        calls += [(method, path + query, role) for method, path, role in ROUTES
                  if method == "GET" and path.startswith("/v1/") and "{" not in path
                  for query in ("?from=2020-01-01", f"?member={BANK}")]

        telling = {path.partition("?")[0] for method, path, _ in calls
                   if method == "GET" and SECRETS.search(str(call(owner, "GET", path)[1]))}
        self.assertGreater(len(telling), 14, telling)
        self.assertLess({"/v1/loans", f"/v1/loans/{ids[2]}"}, telling)
        for method, path, role in calls:
            with self.subTest(f"{method} {path}"):
                body: object = None if method == "GET" else {}
                own = str(call(other, method, path, body)[1])
                self.assertFalse(set(SECRETS.findall(own)) - set(SECRETS.findall(path)), own)
                for thief in (other, browser, operator):
                    intruder = stranger_at(self.host, "owner")
                    status, answer = call(intruder, method, path, body, **thief.headers)
                    self.assertNotRegex(str(answer), SECRETS)
                    refused = 401 if path.startswith(("/v1/", "/metrics")) else 404
                    self.assertTrue(role == "anyone" or status == refused, answer)
        for each in OPERATIONS.values():
            for thief in (other, browser) if each.get("x-role") == "operator" else ():
                errand = each["method"], each["path"].format(label="owner")
                self.assertEqual(call(thief, *errand, Host=DOMAIN)[0], 401, errand)
                self.assertEqual(call(thief, *errand)[0], 404, errand)
        for name in (f"../owner.{DOMAIN}", f"other.owner.{DOMAIN}", "owner.example", f".{DOMAIN}"):
            self.assertEqual(call(owner, "GET", "/v1/balances", Host=name)[0], 404)
        recovery = {"sheet": others_seed, "new_password": PASSWORD}
        self.assertEqual(call(owner, "POST", "/v1/session/recovery", recovery)[0], 401)

        self.commit(self.bank, "THE-END", operation="grant",
                    counterparty=other("showSession")["party"]["name"])
        while "THE-END" not in (line := events.readline().decode()):
            self.assertTrue(line)
            self.assertNotRegex(line, SECRETS)
        self.assertRegex(other("showMetrics"), r"(?m)^pledger_wallet_answers_total 0$")
        self.assertNotRegex(other("showMetrics"), "pledger_host|resident")
        self.assertNotRegex(self.host.watch("/metrics"), "owner|exporter-")
        self.assertNotRegex(self.host.operate("members", "--json"), SECRETS)
        self.host.close()
        for file in filter(lambda path: path.is_file(), self.host.home.rglob("*")):
            self.assertIsNone(SECRETS.search(file.read_text("latin-1")), file)
        for folder in (self.host.folder, self.host.backups):
            for file in filter(lambda path: path.is_file(), folder.rglob("*")):
                self.assertFalse(others_seed in file.read_text("latin-1"), file)


class SharingTest(HostCase):
    settings = {"linger_ms": 120_000}

    def test_a_stranger_at_another_address_keeps_no_clerk_from_signing_in(self) -> None:
        self.new_member("besieged")("addClerk", {"name": "ana", "password": PASSWORD, "roles": []})
        guesser = self.enterContext(closing(stranger_at(self.host, "besieged").connect()))
        vars(guesser)["source_address"] = ("127.0.0.3", 0)
        guesses: list[int] = []
        goes_on = [True]

        def guess() -> None:
            while goes_on:
                guesser.request("DELETE", "/v1/session")
                with guesser.getresponse() as response:
                    response.read()
                    guesses.append(response.status)
        with ThreadPoolExecutor() as threads, ExitStack() as stack:
            stack.callback(goes_on.clear)
            guessing = threads.submit(guess)
            eventually(lambda: 503 in guesses, "the guesser to be refused")
            for _ in range(10):
                self.assertEqual(call(stranger_at(self.host, "besieged"), "POST", "/v1/session",
                                      {"name": "ana", "password": PASSWORD})[0], 200)
        guessing.result()

    def test_costly_calls_of_one_member_take_turns_with_its_neighbours_work(self) -> None:
        loud, *neighbours = (self.new_member(label) for label in ("loud", "left", "right"))
        body = b'{"a":[' + b"{}," * 170_000 + b"{}]}"
        with ThreadPoolExecutor(150) as threads:
            calls = [threads.submit(call, loud, "POST", "/v1/requests", body) for _ in range(150)]
            eventually(lambda: self.host.members()["loud"]["calls"] > 150, "all to arrive")
            for neighbour in neighbours:
                neighbour("showBalances")
            waiting = sum(not each.done() for each in calls)
            self.host.operate("restart", "loud")  # It turns the rest away.
        self.assertGreater(waiting, 30)

    def test_a_member_has_only_its_own_room_for_long_bodies(self) -> None:
        member = self.new_member("bulky")
        relays = ("--only", "relays/00", "relays/01")
        self.cluster.run("stop", *relays)  # So each call waits, with its body.
        self.addCleanup(eventually, lambda: self.host.watch("/readyz") == "ready\n", "the host")
        self.addCleanup(self.cluster.run, "start", *relays)
        body = b"{}".ljust(30 << 20)
        with ThreadPoolExecutor(5) as threads:
            calls = [threads.submit(call, member, "POST", "/v1/disclosure/extract-checks", body)
                     for _ in range(5)]
            _, first = next(as_completed(calls)).result()
            self.host.operate("restart", "bulky")
        self.assertEqual(first["error"]["code"], "busy")

    def test_two_members_extracts_keep_no_third_from_its_receipt(self) -> None:
        *busy, third = (self.new_member(label) for label in ("first", "second", "third"))
        self.commit(third, "INV")
        for member in busy:
            for number in range(20):
                self.commit(member, f"INV-{number}")
        for member in busy:
            line = self.enterContext(closing(member.connect()))
            line.request("POST", "/v1/disclosure/extracts", "{}", member.headers)
        assert self.host.process
        threads = Path(f"/proc/{self.host.process.pid}/task")

        def is_slow_call(thread: Path) -> bool:
            with suppress(OSError):  # It may have ended.
                return "slow-call" in (thread / "comm").read_text()
            return False
        eventually(lambda: sum(map(is_slow_call, threads.iterdir())) >= 2, "both extracts to begin")
        self.assertIsNone(third.refusal("makeReceipt", {"operation": "draw", "ref": "INV"})["code"])


class NeighbourTest(HostCase):
    settings = {"member_calls_per_second": 30, "member_open_calls": 8, "member_store_mib": 2,
                "backup_interval_ms": 1000}

    def test_a_flood_is_refused_and_others_are_served(self) -> None:
        flooder, victim = self.new_member("flooder"), self.new_member("victim")
        guesser = Client(victim.login_file, "a wrong token")
        statuses: set[int] = set()
        goes_on = [True]

        def flood(client: Client) -> None:
            with closing(client.connect()) as connection:
                while goes_on:
                    connection.request("GET", "/v1/session", headers=client.headers)
                    response = connection.getresponse()
                    response.read()
                    statuses.add(response.status)
        stream = self.enterContext(closing(victim.connect()))
        stream.request("GET", "/v1/events", headers=victim.headers)
        self.assertEqual(stream.getresponse().status, 200)
        with ThreadPoolExecutor() as threads, ExitStack() as stack:
            stack.callback(goes_on.clear)
            floods = [threads.submit(flood, each) for each in (flooder, flooder, guesser, guesser)]
            eventually(lambda: statuses == {200, 401, 503}, "the flood to be limited")
            for number in range(5):
                self.commit(victim, f"INV-{number}")
        for each in floods:
            each.result()
        self.assertGreater(self.host.members()["flooder"]["calls_limited"], 0)
        self.assertEqual(self.host.members()["victim"]["calls_limited"], 0)

    def test_a_stranger_cannot_send_a_long_body(self) -> None:
        self.new_member("target")
        for method, path, role in ROUTES:
            if (method, role) == ("POST", "anyone"):
                status, _ = call(stranger_at(self.host, "target"), method, path, bytes(20_000))
                self.assertEqual(status, 413, path)

    def test_a_member_has_only_its_own_room_for_open_calls(self) -> None:
        hoarder, neighbour = self.new_member("hoarder"), self.new_member("next-door")
        for _ in range(8):
            stream = self.enterContext(closing(hoarder.connect()))
            stream.request("GET", "/v1/events", headers=hoarder.headers)
            self.assertEqual(self.enterContext(stream.getresponse()).status, 200)
        self.assertEqual(hoarder.refusal("showBalances")["code"], "busy")
        self.commit(neighbour, "INV-1")

    def test_a_full_quota_stops_only_that_members_entries(self) -> None:
        full, neighbour = self.new_member("full"), self.new_member("roomy")
        self.commit(full, "FIRST")
        rows = "".join(f"{number:060},draw,1\n" for number in range(10**59, 10**59 + 8000))
        file = f"Reference,Operation,Amount\n{rows}".replace("\n1", "\nR").encode()
        full("beginImport", file)
        eventually(lambda: self.host.members()["full"]["store_bytes"] > 2 << 20, "a full store")
        self.assertEqual(full.refusal("enterRequest", order("ONE-MORE"))["code"], "not_allowed")
        another = b"Reference,Operation,Amount\nONE-MORE,draw,1\n"
        self.assertEqual(full.refusal("beginImport", another)["code"], "not_allowed")
        self.assertTrue(full("beginImport", file)["repeat"])
        self.commit(full, "FIRST")
        self.assertGreater(len(full("downloadBackup")), 1 << 20)
        self.commit(neighbour, "INV-1")

    def test_a_damaged_store_stops_only_its_member_until_it_is_restored(self) -> None:
        damaged, neighbour = self.new_member("damaged"), self.new_member("sound")
        damaged.hire("ana", "enter")
        self.commit(damaged, "BEFORE", "5")
        eventually(lambda: not self.host.members()["damaged"]["changed_since_backup"], "a backup")
        for name in ("wallet.db", "seed.sealed"):
            self.host.close()
            file = self.host.folder / "data/members/damaged/data" / name
            file.write_bytes(b"\1" + bytes(file.stat().st_size - 1))
            self.host.start()
            self.assertEqual(damaged.refusal("showBalances")["code"], "storage")
            eventually(lambda: self.host.metric("members_failing") == 1, "the alert")
            self.assertEqual(self.host.members()["damaged"]["problem"], "storage")
            self.commit(neighbour, name)

            self.assertIn("newest whole backup", self.host.operate("restore", "damaged"))
            self.host.operate("reset-admin", "damaged", "--out", self.host.home / f"{name}.toml")
            damaged = Client(self.host.home / f"{name}.toml")
            self.confirm_restore(damaged)
            self.assertEqual(len(damaged("listClerks")["clerks"]), 2)
            self.commit(damaged, name, "1")
        self.assertEqual(damaged("showBalances")["drawn"], "7.00")
        eventually(lambda: self.host.metric("members_failing") == 0, "the alert to end")

    def test_a_restart_mends_a_member_whose_seed_did_not_read_at_the_start(self) -> None:
        member = self.new_member("unlucky")
        seed = self.host.folder / "data/members/unlucky/data/seed.sealed"
        self.host.close()
        away = seed.rename(seed.with_name("away"))
        self.host.start()
        self.assertEqual(self.host.members()["unlucky"]["problem"], "storage")
        away.rename(seed)
        self.host.operate("restart", "unlucky")
        self.assertNotEqual(self.host.members()["unlucky"]["problem"], "storage")
        eventually(lambda: member.refusal("showBalances")["code"] is None, "it to catch up")

    def test_it_takes_no_banks_seed_and_no_seed_twice(self) -> None:
        self.new_member("first")
        for seed, why in ((self.host.seed_of_founder(0), "no bank"), (self.seed, "has this seed")):
            self.assertIn(why, self.host.operate("add", "second", "--seed-file", seed,
                                                 "--out", self.host.home / "second.toml", exits=1))


class PendingTest(HostCase):
    settings = {"member_pending": 3}

    def test_a_member_has_only_its_own_room_for_pending_requests(self) -> None:
        eager, neighbour = self.new_member("eager"), self.new_member("calm")
        self.cluster.run("stop", "--only", "relays/00", "relays/01")
        codes = [eager.refusal("enterRequest", order(ref))["code"] for ref in "ABCD"]
        self.assertEqual(codes, [None, None, None, "too_many_pending"])
        self.assertEqual(neighbour("enterRequest", order("A"))["status"], "pending")


if __name__ == "__main__":
    unittest.main()
