"""A wallet on three machines, as its clerks and its operator use it."""

import fcntl
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import time
import tomllib
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

from described import Client
from local_cluster import (SOURCE, LocalCluster, eventually, group_status, is_ready, pledger,
                           reserve_address, reserve_two_addresses, validator_name)
from promises.program import PATIENCE_S, PLEDGER, configure, run_exiting
from taps import Taps

PARTY = "exporter-0001"
PASSWORD = "a long enough password"
REF = "kq7zvx3planted"


def has_stopped(pid: int) -> bool:
    return all(thread.read_text().rpartition(") ")[2].startswith("T")
               for thread in Path(f"/proc/{pid}/task").glob("*/stat"))


class WalletGroupTest(unittest.TestCase):
    def setUp(self) -> None:
        options = ["--wallets=0", "--relays=1", f"--group={PARTY}"]
        self.cluster = self.enterContext(closing(LocalCluster(1, validators=1, options=options)))
        self.login = self.cluster.login_file(PARTY)
        self.authority = self.login.with_name("authority.pem")
        self.names = [PARTY, f"{PARTY}@1", f"{PARTY}@2"]
        self.folders = [self.cluster.folder / "wallets" / name for name in self.names]
        self.addresses = [self.cluster.login(name)["wallet"] for name in self.names]

    def start(self) -> None:
        self.cluster.run("start")
        self.await_whole()

    def await_whole(self) -> None:
        for address in self.addresses:
            eventually(lambda: group_status(address, self.authority).get("may_fail") == 1,
                       "all three members to be trusted")

    def leader(self) -> int:
        def leaders() -> list[int]:
            return [number for number, address in enumerate(self.addresses)
                    if group_status(address, self.authority).get("leader") == number]
        while not (found := leaders()):
            eventually(leaders, "a leader")
        return found[0]

    def strike(self, member: int, number: int) -> None:
        os.kill(self.cluster.status()["wallets"][member]["pid"], number)

    def wallet(self, *words: str, exits: int = 0) -> str:
        return pledger("wallet", *words, "--login", self.login, exits=exits).stdout

    def call(self, member: int, method: str, path: str, body: object = None,
             headers: dict[str, str] | None = None) -> tuple[int, Any, str]:
        """Its status, its JSON and its first cookie. It is repeated while the leader changes."""
        tls = ssl.create_default_context(cafile=self.authority)
        token = tomllib.loads(self.login.read_text())["token"]
        given = {"Authorization": f"Bearer {token}"} if headers is None else headers
        answers = []

        def is_answered() -> bool:
            with closing(HTTPSConnection(self.addresses[member], context=tls)) as connection:
                connection.request(method, path, json.dumps(body) if body else None,
                                   given | {"Content-Type": "application/json"})
                response = connection.getresponse()
                cookie = response.getheader("Set-Cookie", "").partition(";")[0]
                answers.append((response.status, json.loads(response.read()), cookie))
            return response.status < 500
        eventually(is_answered, f"an answer to {path}")
        return answers[-1]

    def test_all_that_was_saved_outlasts_the_leader_and_its_disk(self) -> None:
        self.start()
        first = self.leader()
        other = (first + 1) % 3
        for name in ("ann", "bob"):
            self.call(other, "POST", "/v1/clerks",
                      {"name": name, "roles": ["enter"], "password": PASSWORD})
        self.call(other, "PUT", "/v1/policy", {"approval_above": "100.00"})
        logins = [{"name": name, "password": PASSWORD} for name in ("ann", "bob")]
        ann, bob = (self.call(other, "POST", "/v1/session", login, {}) for login in logins)
        as_ann = {"Cookie": ann[2], "X-CSRF-Token": ann[1]["csrf_token"]}
        held = {"operation": "draw", "ref": REF, "amount": "73182.64"}
        self.assertEqual(self.call(first, "POST", "/v1/requests", held, as_ann)[0], 202)
        self.assertEqual(self.call(first, "DELETE", "/v1/clerks/bob")[0], 200)
        guess = {"name": "admin", "password": "a guess that is wrong"}
        while self.call(first, "POST", "/v1/session", guess, {})[0] != 429:
            pass
        self.wallet("draw", "before", "1.00")

        self.strike(first, signal.SIGKILL)
        self.wallet("draw", "after", "2.00")
        session = self.call(other, "GET", "/v1/session", None, as_ann)[1]
        self.assertEqual((session["name"], session["restored"]), ("ann", False))
        self.assertEqual(self.call(other, "GET", "/v1/session", None, {"Cookie": bob[2]})[0], 401)
        guesses = [self.call(other, "POST", "/v1/session", guess, {})[0] for _ in range(2)]
        self.assertIn(429, guesses)
        self.call(other, "POST", "/v1/approvals/approve", {"requests": [held]})
        done = self.call(other, "GET", f"/v1/requests?operation=draw&ref={REF}&wait=60")[1]
        self.assertEqual((done["status"], done["entered_by"]), ("committed", "ann"))

        self.replace(first, other)
        self.strike(other, signal.SIGKILL)
        self.assertEqual(self.call(first, "GET", "/v1/balances")[1]["drawn"], "73185.64")
        for file in (file for folder in self.folders for file in folder.rglob("*")):
            for planted in (REF.encode(), REF.upper().encode(), b"73182.64"):
                self.assertFalse(file.is_file() and planted in file.read_bytes(), file)

    def replace(self, dead: int, survivor: int) -> None:
        """At a new address. The old machine then comes back, and must be kept out."""
        old_address, new = self.addresses[dead], self.cluster.folder / "new"
        self.addresses[dead] = reserve_two_addresses(self.cluster.ports)
        pledger("wallet", "group", "replace", "--config", self.folders[survivor] / "wallet.toml",
                "--member", str(dead), "--address", self.addresses[dead], "--into", new)
        self.enterContext(self.cluster.wallet_run_by_hand(new))
        self.folders.append(new)
        self.await_whole()
        with self.cluster.wallet_run_by_hand(self.folders[dead]):
            eventually(lambda: group_status(old_address, self.authority), "the old machine")
            self.wallet("balances")
            self.assertEqual(group_status(old_address, self.authority)["leader"], None)

    def test_a_sign_in_and_a_saved_draw_outlast_their_leader(self) -> None:
        self.start()
        client = Client(self.login)
        client.address = self.addresses[(self.leader() + 1) % 3]
        self.cluster.run("stop", "--only", validator_name(0))
        draw, sign_in = (self.enterContext(closing(client.connect())) for _ in range(2))
        order = {"operation": "draw", "ref": REF, "amount": "10.00"}
        draw.request("POST", "/v1/requests?wait=60", json.dumps(order), client.headers)
        eventually(lambda: not client.refusal("showRequest", operation="draw", ref=REF)["code"],
                   "the leader to save the draw")
        sign_in.connect()
        clerk = {"name": "admin", "password": self.cluster.login(PARTY)["password"]}
        leader = self.leader()
        pid = self.cluster.status()["wallets"][leader]["pid"]
        os.kill(pid, signal.SIGSTOP)
        sign_in.request("POST", "/v1/session", json.dumps(clerk), client.headers)
        self.cluster.run("start", "--only", validator_name(0))
        self.assertNotEqual(self.leader(), leader)
        os.kill(pid, signal.SIGCONT)

        session = json.load(sign_in.getresponse())
        self.assertEqual(session.get("name"), "admin", session)
        answer = json.load(draw.getresponse())
        self.assertEqual((answer.get("status"), answer.get("repeat")), ("committed", False), answer)

    def test_a_long_reply_comes_whole_through_each_member(self) -> None:
        self.start()
        self.call(0, "PUT", "/v1/policy", {"approval_above": "0.00"})
        rows = "".join(f"R{row},draw,0.01\n" for row in range(3000))
        client = Client(self.login)
        file = client("beginImport", f"reference,operation,amount\n{rows}".encode())["id"]
        eventually(lambda: client("showImport", id=file)["awaiting_approval"] == 3000, "the rows")
        for member in range(3):
            listed = self.call(member, "GET", f"/v1/imports/{file}/approvals")[1]["rows"]
            self.assertEqual([row["row"] for row in listed], list(range(2, 3002)))

    def test_its_status_is_as_described(self) -> None:
        self.start()
        self.assertEqual(Client(self.login)("showGroup")["state"], "trusted")

    def test_commands_and_the_example_get_past_a_paused_member(self) -> None:
        self.start()
        self.strike(0, signal.SIGSTOP)
        self.assertIn("committed", self.wallet("draw", "A", "1.00"))
        client = SOURCE / "examples/client.py"
        example = run_exiting(0, sys.executable, client, self.login, "B", "2")
        self.assertEqual(example.stdout, "committed\ndrawn: 3.00\n")
        self.strike(0, signal.SIGCONT)
        self.assertEqual(self.call(0, "GET", "/v1/balances")[1]["drawn"], "3.00")

    def test_a_leader_that_hears_from_nobody_answers_no_read(self) -> None:
        """For all it knows, a successor has removed the clerk or answered the request."""
        self.start()
        leader = self.leader()
        tls = ssl.create_default_context(cafile=self.authority)
        headers = {"Authorization": f"Bearer {self.cluster.login(PARTY)['token']}"}
        pids = [wallet["pid"] for wallet in self.cluster.status()["wallets"]]
        with closing(HTTPSConnection(self.addresses[leader], context=tls)) as connection:
            connection.connect()
            for pid in pids[:leader] + pids[leader + 1:]:
                os.kill(pid, signal.SIGSTOP)
                eventually(partial(has_stopped, pid), "a follower to stop")
            connection.request("GET", "/v1/session", headers=headers)
            self.assertEqual(json.load(connection.getresponse())["error"]["code"], "no_leader")

    def test_a_relay_hears_only_pings_from_a_follower(self) -> None:
        taps = self.enterContext(closing(Taps()))
        for name, folder in zip(self.names, self.folders):
            relay = tomllib.loads((folder / "wallet.toml").read_text())["relays"][0]
            configure(folder / "wallet.toml", relays=[taps.open(name, relay)])
        self.start()
        eventually(lambda: not self.call(0, "GET", "/groupz")[1]["no_relay_at"], "the first pings")

        def asked(name: str) -> int:
            return sum(len(one.asked) for one in taps.heard[name])
        began, before = time.monotonic(), {name: asked(name) for name in self.names}
        for ref in range(10):
            self.wallet("draw", f"A{ref}", "1.00")
        pings = 1 + (time.monotonic() - began) // 10
        have_led = {name for name, folder in zip(self.names, self.folders)
                    if "making up to" in (folder / "log").read_text()}
        # A ping has no body, and a single call is far larger.
        self.assertEqual({name for name in self.names
                          if asked(name) - before[name] > 100 * pings}, have_led)
        self.assertLess(len(have_led), 3)
        self.cluster.run("stop")

    def test_a_survivor_goes_on_alone_only_when_told_what_it_may_lose(self) -> None:
        self.start()
        self.wallet("policy", "--approval-above", "100")
        self.wallet("draw", "held", "500.00", exits=3)
        survivor = self.leader()
        config = self.folders[survivor] / "wallet.toml"
        go_alone: list[str | Path] = ["wallet", "group", "go-alone", "--config", config]
        self.assertIn("running", pledger(*go_alone, "--accept-loss", exits=1).stderr)
        self.cluster.run("stop", "--only", *(f"wallets/{name}" for name in self.names))
        self.assertIn("not made yet", pledger("wallet", "reset-admin", "--restored", "--config",
                                              config, exits=3).stdout)
        self.assertIn("answered 202", pledger(*go_alone, exits=1).stdout)

        repair = self.folders[survivor] / "data/group.repair"
        self.assertTrue(repair.exists())
        pledger(*go_alone, "--accept-loss")
        self.assertFalse(repair.exists())  # So it is not the repair that declares the restore.
        self.cluster.run("start", "--only", f"wallets/{self.names[survivor]}")
        self.login = config.with_name("admin.toml")
        self.assertTrue(self.call(survivor, "GET", "/v1/session")[1]["restored"])
        self.assertIn("HELD", self.wallet("approvals"))

    def test_a_group_whose_disks_are_all_put_back_counts_as_restored(self) -> None:
        for folder in self.folders:
            shutil.copytree(folder / "data", folder / "old")
        self.start()
        for folder in self.folders:
            eventually((folder / "data.generation").exists, "each member to note the generation")
        self.cluster.run("stop")
        for folder in self.folders:
            shutil.rmtree(folder / "data")
            (folder / "old").rename(folder / "data")
        self.start()
        self.assertEqual(self.call(0, "GET", "/v1/session")[0], 401)
        self.confirm_restore_from_a_follower()

    def test_a_group_whose_machines_are_all_put_back_misses_a_removal(self) -> None:
        self.start()
        self.wallet("clerks", "add", "leaver", "--roles=enter")
        leaver = {"Authorization": "Bearer " + self.wallet("clerks", "token", "leaver").strip()}
        self.cluster.run("stop")
        for folder in self.folders:
            shutil.copytree(folder / "data", folder / "old")
        self.start()
        self.wallet("clerks", "remove", "leaver")
        self.cluster.run("stop")
        for folder in self.folders:
            shutil.rmtree(folder / "data")
            (folder / "old").rename(folder / "data")
            (folder / "data.generation").unlink(missing_ok=True)
        self.start()
        self.assertEqual(self.call(0, "GET", "/v1/session", None, leaver)[0], 401)
        self.confirm_restore_from_a_follower()

    def test_a_group_whose_new_leader_finds_it_replaced_can_be_confirmed(self) -> None:
        layout, copy = self.cluster.folder, self.cluster.folder / "copy"
        copy.mkdir()
        (copy / "seed").write_text((layout / "seeds").read_text().split()[-1])
        validator = tomllib.loads((layout / "cluster.toml").read_text())["validators"][0]
        address = reserve_address(self.cluster.ports)
        pledger("wallet", "restore", copy, "--seed-file", copy / "seed", "--passphrase-file",
                copy / "passphrase", "--charter", layout / "charter", "--validator", validator,
                "--listen", address, "--replace")
        configure(copy / "wallet.toml", proving_ms=20)
        self.start()
        first = self.leader()
        self.cluster.run("stop", "--only", "relays/00")
        with self.cluster.wallet_run_by_hand(copy):
            eventually(lambda: is_ready(address, copy), "the second copy")
            pledger("wallet", "confirm-restore", "--yes", "--login", copy / "admin.toml")
            pledger("wallet", "draw", "ELSEWHERE", "1.00", "--login", copy / "admin.toml")
        self.strike(first, signal.SIGKILL)
        self.start()
        self.assertEqual(self.call(0, "GET", "/v1/session")[0], 401)
        self.confirm_restore_from_a_follower()

    def confirm_restore_from_a_follower(self) -> None:
        """The group must then outlast its leader as before."""
        first = self.leader()
        follower = (first + 1) % 3
        pledger("wallet", "reset-admin", "--config", self.folders[follower] / "wallet.toml")
        self.login = self.folders[follower] / "admin.toml"
        self.assertTrue(self.call(first, "GET", "/v1/session")[1]["restored"])
        self.wallet("confirm-restore", "--yes")
        self.strike(first, signal.SIGKILL)
        self.assertIn("committed", self.wallet("draw", "A", "1.00"))

    def test_a_repair_lapses_with_its_command_and_is_made_once(self) -> None:
        self.start()
        self.wallet("policy", "--approval-above", "100")
        member, only = self.folders[2], f"--only=wallets/{self.names[2]}"
        repair, config = member / "data/group.repair", member / "wallet.toml"
        self.cluster.run("stop", only)
        login = (member / "admin.toml").read_text()
        for verb in ("end-approvals", "reset-admin"):
            self.assertIn("is stopped", pledger("wallet", verb, "--config", config, exits=1).stderr)
        self.assertEqual((member / "admin.toml").read_text(), login)
        self.start()

        def ask_a_paused_member() -> subprocess.Popen[bytes]:
            repair.unlink(missing_ok=True)
            os.kill(pid, signal.SIGSTOP)
            eventually(partial(has_stopped, pid), "the member to stop")
            command = subprocess.Popen([PLEDGER, "wallet", "end-approvals", "--config", config])
            eventually(repair.exists, "the command to ask")
            return command
        pid = self.cluster.status()["wallets"][2]["pid"]
        with ask_a_paused_member() as interrupted:
            interrupted.kill()
        os.kill(pid, signal.SIGCONT)
        self.await_whole()
        pledger("wallet", "reset-admin", "--config", config)  # It would join one that still waited.
        self.login = member / "admin.toml"
        self.assertIn("100.00", self.wallet("policy"))

        with ask_a_paused_member() as patient:
            asked = repair.read_bytes()
            os.kill(pid, signal.SIGCONT)
        self.assertEqual(patient.returncode, 0)
        self.assertIn("No request needs approval", self.wallet("policy"))
        self.wallet("policy", "--approval-above", "200")
        with repair.open("wb") as again:
            again.write(asked)
            again.flush()
            fcntl.flock(again, fcntl.LOCK_EX)
            eventually(lambda: not repair.exists(), "the repair to be sent again")
        self.assertIn("200.00", self.wallet("policy"))

    def test_a_group_that_is_declared_restored_never_takes_an_old_token(self) -> None:
        self.start()
        self.wallet("clerks", "add", "leaver", "--roles=enter")
        leaver = {"Authorization": "Bearer " + self.wallet("clerks", "token", "leaver").strip()}
        self.cluster.run("stop", "--only", *(f"wallets/{name}" for name in self.names))
        pledger("wallet", "reset-admin", "--restored", "--config", self.folders[2] / "wallet.toml",
                exits=3)
        self.login = self.folders[2] / "admin.toml"
        tls = ssl.create_default_context(cafile=self.authority)

        def first_answer(member: int) -> int:
            deadline = time.monotonic() + PATIENCE_S
            while time.monotonic() < deadline:
                with suppress(OSError), closing(
                        HTTPSConnection(self.addresses[member], context=tls)) as connection:
                    connection.request("GET", "/v1/session", headers=leaver)
                    if (status := connection.getresponse().status) < 500:
                        return status
                time.sleep(0.005)
            return 0
        with ThreadPoolExecutor() as pool:
            answers = pool.map(first_answer, range(3))
            self.start()
        self.assertEqual(list(answers), [401] * 3)
        self.wallet("confirm-restore", "--yes")
        self.strike(self.leader(), signal.SIGKILL)
        self.assertIn("committed", self.wallet("draw", "A", "1.00"))

    def test_a_member_that_has_lost_only_its_store_catches_up(self) -> None:
        self.start()
        self.wallet("draw", "A", "1.00")
        self.cluster.run("stop", f"--only=wallets/{self.names[2]}")
        for file in self.folders[2].glob("data/wallet.db*"):
            file.unlink()
        self.start()
        self.assertIn("took a copy", (self.folders[2] / "log").read_text())


if __name__ == "__main__":
    unittest.main()
