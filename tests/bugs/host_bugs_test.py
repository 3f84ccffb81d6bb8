"""Cases of bugs of hosts."""

import json
import random
import shutil
import ssl
import time
import tomllib
import unittest
from contextlib import closing, suppress
from http.client import HTTPException, HTTPSConnection

from bug_case import main, staged
from gate import Gate
from local_cluster import pledger
from local_host import LocalHost, call, stranger_at
from promises.program import PLEDGER, configure
from stage import PASSWORD, RELAY, Party, Stage, need, within


def add_member(host: LocalHost, founder: int = 1) -> Party:
    return Party(host.add(f"firm-{founder}", host.seed_of_founder(founder)).login_file)


def await_backups(host: LocalHost) -> None:
    need(lambda: all(member.get("backup") and not member["changed_since_backup"]
                     for member in host.members().values()), "the backups")


def await_first_backups(host: LocalHost) -> None:
    """By default the next is a quarter of an hour away, whatever has changed since."""
    need(lambda: all(member.get("backup") for member in host.members().values()), "the backups")


class Bugs(unittest.TestCase):
    @staged("--wallets=1", exporters=3)
    def test_HOST_5_two_members_extracts_leave_a_third_its_own(self, stage: Stage) -> None:
        host = stage.start_with_host(linger_ms=120_000)
        *busy, third = (add_member(host, founder) for founder in (1, 2, 3))
        third.commit("draw", "INV-7", "100")
        for number in range(12):
            for member in busy:
                member.commit("draw", f"INV-{number}", "1")
        for member in busy:
            member.catch_up()
            stage.spawn(PLEDGER, "disclose", "extract", "--out", stage.new_path(),
                        "--login", member.login_file)
        time.sleep(3)
        refusal = third.stopped_by("busy").refusal("makeExtract", {})
        self.assertIsNone(refusal["code"], refusal)

    @staged("--wallets=1")
    def test_HOST_5_a_guesser_at_a_clerks_address_keeps_no_known_browser_out(
            self, stage: Stage) -> None:
        firm = add_member(stage.start_with_host(linger_ms=120_000))
        firm("addClerk", {"name": "ana", "roles": ["enter"], "password": PASSWORD})
        connection = stage.cleanup.enter_context(closing(firm.connect()))

        def sign_in(name: str, cookies: str = "") -> tuple[str | None, str]:
            connection.request("POST", "/v1/session",
                               json.dumps({"name": name, "password": PASSWORD}),
                               {"Content-Type": "application/json", "Cookie": cookies})
            response = connection.getresponse()
            given = [each.partition(";")[0] for each in response.headers.get_all("Set-Cookie", [])]
            return json.load(response).get("error", {}).get("code"), "; ".join(given)

        code, cookies = sign_in("ana")
        self.assertIsNone(code)
        codes = []
        for _ in range(3):
            any(sign_in("nobody")[0] == "busy" for _ in range(2000))
            codes.append(sign_in("ana", cookies)[0])
        self.assertNotIn("busy", codes)

    @staged("--wallets=1")
    def test_HOST_6_a_reset_by_the_sheet_that_got_200_outlasts_an_image(self, stage: Stage) -> None:
        host = stage.start_with_host()
        firm, part = add_member(host), "hosts/host/host"
        firm.commit("draw", "INV-1", "1")
        leaked = tomllib.loads(firm.login_file.read_text())["password"]
        host.close()
        shutil.copytree(host.folder, image := stage.new_path())
        host.start()
        firm.catch_up()
        stage.stop(RELAY)
        reset, _ = call(stranger_at(host, "firm-1"), "POST", "/v1/session/recovery",
                        {"sheet": host.seed_of_founder(1).read_text(), "new_password": PASSWORD})
        host.kill()
        stage.put_back(part, image)
        stage.start(RELAY)
        host.start()
        firm.await_readiness("ready", "restored")
        sign_in, _ = call(stranger_at(host, "firm-1"), "POST", "/v1/session",
                          {"name": "admin", "password": leaked})
        self.assertNotEqual((reset, sign_in), (200, 200), "the old password signs in again")

    @staged("--wallets=1", exporters=2)
    def test_HOST_7_a_relay_cannot_tell_members_apart_by_connection(self, stage: Stage) -> None:
        host = stage.host(threads=4, linger_ms=120_000)
        gate = stage.cleanup.enter_context(closing(Gate(host.relays[0])))
        sent: list[tuple[int, int]] = []
        gate.on_question = lambda port, data: sent.append((len(data), port))
        configure(host.folder / "host.toml", relays=[gate.address])
        stage.start_all()
        host.start()
        members = [add_member(host, founder) for founder in (1, 2)]
        ports: list[set[int]] = [set(), set()]
        for number, member in enumerate(random.Random(1).sample([0, 1] * 24, 48)):
            time.sleep(0.4)
            sent.clear()
            members[member].commit("draw", f"INV-{number}", "1")
            ports[member].add(max(sent)[1])  # Nothing else is as long as a transaction.
            if ports[0] & ports[1]:
                break
        self.assertTrue(ports[0] & ports[1], f"each has connections of its own: {ports}")

    @staged("--wallets=1")
    def test_HOST_8_a_member_that_left_with_a_backup_knows_past_acts(self, stage: Stage) -> None:
        hosted = add_member(stage.start_with_host())
        hosted.commit("draw", "BEFORE", "5")
        stage.enact("end-period")
        for number in range(4):
            hosted.commit("draw", f"AFTER-{number}", "7")
        part = stage.make_wallet("own", stage.keys_of_founder(1), "restore")
        for file in (stage.folder / part).glob("data/wallet.db*"):
            file.unlink()
        (stage.folder / part / "data/wallet.db").write_bytes(hosted("downloadBackup"))
        pledger("wallet", "reset-admin", "--restored", "--config", stage.config(part))
        stage.start(part)
        own = stage.confirm_restore("own")
        own.commit("draw", "MOVED", "1")
        ends = [[period["seal"] for period in each("listPeriods")["periods"]]
                for each in (own, stage.bank)]
        self.assertEqual(ends[0], ends[1])
        self.assertEqual(own("listClosedProposals"), stage.bank("listClosedProposals"))

    @staged("--wallets=1")
    def test_HOST_10_a_wallet_that_wakes_in_an_outage_is_not_ready(self, stage: Stage) -> None:
        host = stage.start_with_host(linger_ms=3000)
        firm = add_member(host)
        # That leaves no notes to merge. A merge starts at random, and would keep the wallet open.
        firm.commit("draw", "EVERY-NOTE", firm("showBalances")["available"])
        await_first_backups(host)
        host.await_all_asleep()
        stage.stop(RELAY)
        need(lambda: host.watch("/readyz") == "unreachable\n", "the host to notice")
        host.await_all_asleep()
        self.assertNotEqual(firm.readiness(), "ready")
        host.await_all_asleep()
        self.assertFalse(firm("showBalances")["ledger_reachable"])

    @staged("--wallets=1")
    def test_HOST_11_dead_connections_do_not_lock_a_host_out(self, stage: Stage) -> None:
        host = stage.host()
        stage.start_all()
        tls = ssl.create_default_context(cafile=stage.folder / RELAY / "office-certificate.pem")
        tls.load_cert_chain(host.home / "member.pem")
        # What a relay still holds of a host of 16 threads, whose firewall forgot it four times.
        for _ in range(4 * 17):
            dead = stage.cleanup.enter_context(
                closing(HTTPSConnection(host.relays[0], context=tls)))
            with suppress(OSError, HTTPException):
                dead.request("GET", "/v1/newest-seal")
                dead.getresponse().read()
        host.start(awaits="/livez")
        self.assertTrue(within(120, lambda: host.watch("/readyz") == "ready\n"), host.log())


if __name__ == "__main__":
    main()
