"""A wallet group whose operator is interrupted, or picks the wrong machine or an old image."""

import resource
import shutil
import socket
import ssl
import subprocess
import threading
import tomllib
import unittest
from collections.abc import Sequence
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

from gate import Gate
from local_cluster import (LocalCluster, await_leader, eventually, group_status, is_ready, pledger,
                           reserve_address, reserve_two_addresses)
from promises.crew import wait_until
from promises.processes import wrong_clock
from promises.program import PATIENCE_S, PLEDGER, configure, run_exiting, serve

PARTY = "exporter-0001"
YEAR_S = 365 * 86400
MOST_PING_BYTES = 300
LEAST_TRANSACTION_BYTES = 2500
OUTLIVES_FILE_LIMIT = ("env", "--ignore-signal=XFSZ")  # A write past it fails, as on a full disk.


class GroupSlipsTest(unittest.TestCase):
    """The cluster has the lone wallet, and the test runs the members by hand."""

    def setUp(self) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(1, validators=1,
                                                              options=["--relays=1"])))
        self.addresses = [reserve_two_addresses(self.cluster.ports) for _ in range(3)]
        self.into = self.cluster.folder / "members"
        self.folders = [self.cluster.login_file(PARTY).parent, self.into / "member-1",
                        self.into / "member-2"]
        self.login = self.folders[0] / "admin.toml"
        self.cluster.run("start")
        self.wallet("policy", "--approval-above", "100")
        self.cluster.run("stop", f"--only=wallets/{PARTY}")
        configure(self.folders[0] / "wallet.toml", listen=self.addresses[0])
        configure(self.login, wallet=self.addresses[0])
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.addCleanup(lambda: self.kill(*self.running))

    def wallet(self, *words: str, exits: int = 0) -> str:
        return pledger("wallet", *words, "--login", self.login, exits=exits).stdout

    def on(self, member: int, *words: str | Path, exits: int = 0) -> str:
        return pledger("wallet", *words, "--config", self.folders[member] / "wallet.toml",
                       exits=exits).stderr

    def form(self, *options: str, exits: int = 0) -> None:
        self.on(0, "group", "form", "--members", ",".join(self.addresses), "--into", self.into,
                *options, exits=exits)

    def start(self, *members: int, prefix: Sequence[str] = ()) -> None:
        for member in members:
            folder = self.folders[member]
            self.running[member] = serve("wallet", folder / "wallet.toml", folder / "log", prefix)

    def kill(self, *members: int) -> None:
        for member in members:
            with self.running.pop(member) as process:
                process.kill()

    def status(self, member: int) -> Any:
        return group_status(self.addresses[member], self.folders[0] / "authority.pem")

    def get(self, member: int, path: str) -> str:
        tls = ssl.create_default_context(cafile=self.folders[0] / "authority.pem")
        token = tomllib.loads(self.login.read_text())["token"]
        with closing(HTTPSConnection(self.addresses[member], context=tls)) as connection:
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            return connection.getresponse().read().decode()

    def await_whole(self) -> None:
        eventually(lambda: all(self.status(one).get("may_fail") == 1 for one in range(3)),
                   "all three members to be trusted")

    def start_group(self) -> None:
        self.form()
        self.start(0, 1, 2)
        self.await_whole()
        eventually(lambda: "wallet_access_recorded 1" in self.get(0, "/metrics"), "the mark")

    def take_image(self, member: int) -> None:
        shutil.copytree(self.folders[member], self.cluster.folder / f"image-{member}")

    def put_back(self, member: int) -> None:
        shutil.rmtree(self.folders[member])
        (self.cluster.folder / f"image-{member}").rename(self.folders[member])

    def replace(self, member: int, exits: int = 0) -> str:
        into = self.into / f"successor-{member}"
        said = self.on(0, "group", "replace", f"--member={member}", "--into", into,
                       "--address", self.addresses[member], exits=exits)
        if exits == 0:
            self.folders[member] = into
        return said

    def test_a_form_that_fails_keeps_the_certificates_and_can_be_run_again(self) -> None:
        def certificates(member: int) -> list[str]:
            return [(self.folders[member] / name).read_text()
                    for name in ("authority.pem", "authority-key.pem", "server.pem")]
        before = certificates(0)
        self.into.touch()
        self.form("--host=wallet.example", exits=1)
        self.assertEqual(certificates(0), before)
        self.into.unlink()
        (self.into / "member-1.partial/data").mkdir(parents=True)  # As a killed command leaves it.
        self.form("--host=wallet.example")
        self.assertNotEqual(certificates(0), before)
        self.assertEqual([certificates(1), certificates(2)], [certificates(0)] * 2)
        self.start(0, 1, 2)
        self.await_whole()

    def test_a_form_that_ended_between_the_two_folders_can_be_run_again(self) -> None:
        self.into.mkdir()
        self.folders[2].touch()  # So the second folder cannot be put in place.
        self.form(exits=1)
        self.assertTrue((self.folders[1] / "wallet.toml").exists())
        self.folders[2].unlink()
        self.folders[2].mkdir()
        (self.folders[2] / "notes").touch()
        self.form(exits=1)
        (self.folders[2] / "notes").unlink()  # What it did not make is still there.
        self.start_group()

    def end_a_form_among_the_certificates(self) -> None:
        key = self.folders[0] / "authority-key.pem"
        key.unlink()
        key.mkdir()  # It is written after the authority, and before the wallet's certificate.
        self.form("--host=wallet.example", exits=1)
        key.rmdir()

    def test_a_form_whose_folders_are_gone_is_not_called_finished(self) -> None:
        self.end_a_form_among_the_certificates()
        shutil.rmtree(self.into)
        self.form("--host=wallet.example")
        self.start(0, 1, 2)
        self.await_whole()

    def test_a_form_that_ended_among_the_certificates_is_finished(self) -> None:
        self.end_a_form_among_the_certificates()
        self.assertTrue((self.folders[0] / "data/group.member").exists())
        self.assertIn("run it again", self.on(0, "run", exits=1))
        for members, into in ((self.addresses[::-1], self.into), (self.addresses, self.into / "x")):
            self.assertIn("Finish it with the same", self.on(
                0, "group", "form", "--members", ",".join(members), "--into", into,
                "--host=wallet.example", exits=1))
        self.form("--host=another.example", exits=1)
        self.form("--host=wallet.example")
        self.start(0, 1, 2)
        self.await_whole()
        self.kill(0, 1, 2)
        self.form(exits=1)
        self.start(0, 1, 2)
        self.await_whole()

    def test_a_certificate_that_cannot_be_replaced_is_refused_before_the_forming(self) -> None:
        company = self.cluster.folder / "company"
        company.mkdir()
        own = shutil.copy(self.folders[0] / "server.pem", company)
        configure(self.folders[0] / "wallet.toml", certificate=str(own))
        authority = (self.folders[0] / "authority.pem").read_text()
        run_exiting(1, "unshare", "--map-root-user", "--mount", "sh", "-c",
                    'mount --bind -o ro "$0" "$0" || exit 9; exec "$@"', company,
                    PLEDGER, "wallet", "group", "form", "--config", self.folders[0] / "wallet.toml",
                    "--members", ",".join(self.addresses), "--into", self.into, "--host=a.example")
        self.assertEqual((self.folders[0] / "authority.pem").read_text(), authority)
        self.start_group()

    def test_so_is_a_certificate_or_a_login_that_is_a_mounted_file(self) -> None:
        for name in ("server.pem", "admin.toml"):
            run_exiting(1, "unshare", "--map-root-user", "--mount", "sh", "-c",
                        'mount --bind "$0" "$0" || exit 9; exec "$@"', self.folders[0] / name,
                        PLEDGER, "wallet", "group", "form", "--config",
                        self.folders[0] / "wallet.toml", "--members", ",".join(self.addresses),
                        "--into", self.into, "--host=a.example")
        self.start(0)
        eventually(lambda: is_ready(self.addresses[0], self.folders[0]), "the wallet as it was")
        self.assertIn("100.00", self.wallet("policy"))

    def test_a_members_folder_is_made_without_a_look_at_the_backups_mount(self) -> None:
        """That mount may hang. A link that is followed shows that it was looked at."""
        mount = self.cluster.folder / "mount"
        (self.folders[0] / "backups").mkdir()
        mount.symlink_to(self.folders[0] / "backups")
        configure(self.folders[0] / "wallet.toml", backup_folder=str(mount))
        self.form()
        made = tomllib.loads((self.folders[1] / "wallet.toml").read_text())
        self.assertEqual(made["backup_folder"], str(mount))

    def test_a_member_that_runs_is_neither_replaced_nor_left(self) -> None:
        self.start_group()
        self.assertIn("member 1 is running", self.replace(1, exits=1))
        self.kill(0)
        self.assertIn("is running", self.on(0, "group", "go-alone", "--accept-loss", exits=1))
        self.start(0)
        self.await_whole()

    def test_the_last_member_is_told_that_replacing_both_others_cannot_help(self) -> None:
        self.start_group()
        self.kill(1, 2)
        eventually(lambda: self.status(0)["leader"] is None, "the survivor to have no leader")
        self.assertIn("go-alone", self.replace(1, exits=1))
        self.start(2)
        eventually(lambda: self.status(2).get("member") == 2, "the third member to answer")
        self.replace(1)

    def test_a_blank_successor_does_not_pass_for_the_third_member(self) -> None:
        self.start_group()
        self.kill(1)
        self.replace(1)
        self.kill(2)
        self.start(1)
        eventually(lambda: self.status(1).get("member") == 1 and self.status(0)["leader"] is None,
                   "the successor to run with no leader")
        self.assertIn("go-alone", self.replace(2, exits=1))

        on_itself = ("group", "replace", "--member=2", "--address", self.addresses[2],
                     "--into", str(self.into / "second"))
        self.assertIn("member 1 is blank", self.on(1, *on_itself, exits=1))
        self.kill(1)
        self.assertIn("this member is stopped", self.on(1, *on_itself, exits=1))
        self.start(1, 2)
        self.await_whole()

    def test_a_blank_member_that_cannot_call_its_own_address_replaces_nobody(self) -> None:
        self.start_group()
        self.kill(1)
        self.replace(1)
        self.kill(2)
        # As behind a router that maps the port only for other machines.
        inside = reserve_address(self.cluster.ports)
        configure(self.folders[1] / "wallet.toml", listen=inside)
        self.start(1)
        eventually(lambda: group_status(inside, self.folders[0] / "authority.pem").get("blank"),
                   "the successor to run")
        self.assertIn("member 1 is blank", self.on(
            1, "group", "replace", "--member=2", "--address", self.addresses[2], "--into",
            self.into / "second", exits=1))
        self.start(2)
        eventually(lambda: self.status(0).get("may_fail") == 1, "the group to be whole")

    def test_a_replaced_members_folder_does_not_pass_for_its_successor(self) -> None:
        self.start_group()
        old = self.folders[2] / "wallet.toml"
        self.kill(2)
        self.replace(2)
        self.start(2)
        self.await_whole()
        self.kill(1)
        refused = pledger("wallet", "group", "replace", "--config", old, "--member=1", "--address",
                          self.addresses[1], "--into", self.into / "second", exits=1)
        self.assertIn("this member is stopped", refused.stderr)

    def test_a_replaced_member_that_runs_again_does_not_pass_for_its_successor(self) -> None:
        self.start_group()
        self.folders.append(old := self.folders[2])
        self.kill(2)
        self.replace(2)
        self.start(2)
        self.await_whole()
        host, port = "127.0.0.2", int(self.addresses[2].partition(":")[2])  # The old machine.

        def listens() -> bool:
            with socket.socket() as caller:
                return caller.connect_ex((host, port)) == 0
        configure(old / "wallet.toml", listen=f"{host}:{port}")
        self.start(3)
        eventually(listens, "the replaced member to listen")
        self.kill(1)
        done = subprocess.run(
            [PLEDGER, "wallet", "group", "replace", "--config", old / "wallet.toml", "--member=1",
             "--address", self.addresses[1], "--into", self.into / "second"],
            capture_output=True, text=True)
        self.assertIsNone(self.running[3].poll())
        self.assertIn("has itself been replaced", done.stderr)
        self.assertEqual(done.returncode, 1, "it made a member that the group will refuse")

    def test_the_only_member_with_a_store_is_not_replaced(self) -> None:
        self.start_group()
        self.kill(0, 1, 2)
        for folder in self.folders[:2]:
            for file in (folder / "data").glob("wallet.db*"):
                file.unlink()
        self.start(0, 1)
        eventually(lambda: all(self.status(member).get("state") == "copying" for member in (0, 1)),
                   "both members to ask for a copy")
        self.assertIn("Bring member 2 back", self.replace(2, exits=1))
        self.assertFalse((self.into / "successor-2").exists())

    def test_the_only_member_with_a_store_that_would_do_is_not_replaced(self) -> None:
        self.form()
        for member in range(3):
            self.take_image(member)
        self.start(0, 1, 2)
        self.await_whole()
        self.wallet("draw", "held", "500.00", exits=3)
        taker = await_leader(lambda: self.status(0))
        behind, needed = (taker + 1) % 3, (taker + 2) % 3
        # A log that is lost begins again where the store stands, as one that was cut would.
        self.kill(taker)
        shutil.rmtree(self.folders[taker] / "data/group")
        self.start(taker)
        self.await_whole()
        self.kill(0, 1, 2)
        self.put_back(behind)
        for file in (self.folders[taker] / "data").glob("wallet.db*"):
            file.unlink()
        self.start(behind, taker)
        eventually(lambda: [self.status(member).get("state") for member in (behind, taker)]
                   == ["recovering", "copying"], "one member to ask for a copy")
        for survivor in (behind, taker):
            self.assertIn(f"Bring member {needed} back", self.on(
                survivor, "group", "replace", f"--member={needed}", "--into", self.into / "new",
                "--address", self.addresses[needed], exits=1))
        self.start(needed)
        self.await_whole()
        self.assertIn("HELD", self.wallet("approvals"))

    def test_a_member_is_replaced_while_a_survivor_waits_for_a_copy_that_will_come(self) -> None:
        self.start_group()
        self.wallet("draw", "held", "500.00", exits=3)
        self.kill(0, 1, 2)
        for file in (self.folders[1] / "data").glob("wallet.db*"):
            file.unlink()
        (obstacle := self.folders[1] / "data/group/copy-taken").mkdir()
        self.start(0, 1)
        eventually(lambda: [self.status(member).get("state") for member in (0, 1)]
                   == ["recovering", "copying"], "one member to ask for a copy")
        self.replace(2)
        self.assertEqual(self.status(1).get("state", "copying"), "copying")
        obstacle.rmdir()
        self.start(2)
        self.await_whole()
        self.assertIn("HELD", self.wallet("approvals"))

    def test_a_repair_that_is_said_to_be_dropped_is_dropped(self) -> None:
        self.start_group()
        self.kill(1, 2)
        self.assertIn("nothing was changed", self.on(0, "reset-admin", exits=1))
        self.start(1, 2)
        self.await_whole()
        self.assertIn("100.00", self.wallet("policy"))

    def give_up_a_repair_that_the_leader_has(self) -> None:
        """An election or another entry may come first, and then the leader never has it."""
        leader = await_leader(lambda: self.status(0))
        down, full = (leader + 1) % 3, (leader + 2) % 3
        self.kill(down)
        pid, any_size = self.running[full].pid, resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, any_size[1]))
        with subprocess.Popen([PLEDGER, "wallet", "end-approvals", "--config",
                               self.folders[leader] / "wallet.toml"]) as command:
            try:
                eventually(lambda: self.status(full).get("state") == "cannot_write", "a write")
                self.assertNotEqual(command.poll(), 0)
            finally:
                command.kill()
        resource.prlimit(pid, resource.RLIMIT_FSIZE, any_size)
        self.start(down, prefix=OUTLIVES_FILE_LIMIT)
        self.await_whole()

    def test_a_repair_is_not_made_after_its_command_has_ended(self) -> None:
        self.form()
        self.start(0, 1, 2, prefix=OUTLIVES_FILE_LIMIT)
        self.await_whole()
        for _ in range(20):
            self.give_up_a_repair_that_the_leader_has()
            if "100.00" not in (policy := self.wallet("policy")):
                break
        self.assertIn("100.00", policy)

    def test_no_member_may_fail_while_only_the_leader_reaches_a_relay(self) -> None:
        self.form()
        for folder in self.folders[1:]:
            configure(folder / "wallet.toml", relays=[reserve_address(self.cluster.ports)])
        self.start(0, 1, 2)
        eventually(lambda: is_ready(self.addresses[0], self.folders[0]), "member 0 to lead")
        self.assertFalse(wait_until(lambda: self.status(0).get("may_fail") == 1, PATIENCE_S))
        self.assertEqual([self.status(one)["no_relay_at"] for one in range(3)], [[1, 2]] * 3)

    def test_a_leader_that_cannot_read_the_feed_makes_way(self) -> None:
        """So it is with a wrong MTU: pings and receipts pass, and seals do not."""
        self.form()
        gates = []
        for folder in self.folders:
            relay, = tomllib.loads((folder / "wallet.toml").read_text())["relays"]
            gates.append(self.enterContext(closing(Gate(relay))))
            configure(folder / "wallet.toml", relays=[gates[-1].address])
        self.start(0, 1, 2)
        self.await_whole()
        eventually(lambda: is_ready(self.addresses[0], self.folders[0]), "a member to lead")
        leader = self.status(0)["leader"]
        mended = threading.Event()
        self.addCleanup(mended.set)

        calling: set[int] = set()  # The connections that have carried a transaction.

        def note_calls(port: int, data: bytes) -> None:
            if len(data) > LEAST_TRANSACTION_BYTES:
                calling.add(port)

        def lose_seals(port: int, data: bytes) -> None:
            if port not in calling and len(data) > MOST_PING_BYTES:
                mended.wait()
        gates[leader].on_question = note_calls
        self.wallet("draw", "BEFORE", "1")
        gates[leader].on_answer = lose_seals
        self.wallet("draw", "MEANWHILE", "1")
        eventually(lambda: self.status(0).get("leader") not in (leader, None), "another to lead")
        self.assertIn("committed", self.wallet("draw", "AFTER", "1"))
        self.assertIn("cannot read the feed", (self.folders[leader] / "log").read_text())
        eventually(lambda: self.status(0).get("no_relay_at") == [leader], "it to count as unfit")
        mended.set()
        eventually(lambda: self.status(0).get("no_relay_at") == [], "that member to be fit again")

    def test_no_member_may_fail_while_only_the_leader_can_open_the_wallet(self) -> None:
        self.form()
        other = self.enterContext(closing(LocalCluster(1, validators=1)))
        for folder in self.folders[1:]:
            configure(folder / "wallet.toml", charter=str(other.folder / "charter"))
        self.start(0, 1, 2)
        eventually(lambda: is_ready(self.addresses[0], self.folders[0]), "member 0 to lead")
        eventually(lambda: [(self.status(one)["state"], self.status(one)["no_relay_at"])
                            for one in range(3)] == [("trusted", [])] * 3, "the others' copies")
        self.assertFalse(wait_until(lambda: self.status(0)["may_fail"] == 1, 3))
        self.assertEqual(self.status(0)["cannot_open_at"], [1, 2])
        self.kill(1)
        configure(self.folders[1] / "wallet.toml", charter=str(self.cluster.folder / "charter"))
        self.start(1)
        self.await_whole()

    def use_the_companys_certificate(self) -> Path:
        """It names 127.0.0.1 and not localhost. Gives its authority."""
        authority, key, leaf = (self.cluster.folder / f"company-{name}.pem"
                                for name in ("authority", "key", "leaf"))
        new = ("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
               "-nodes")
        run_exiting(0, *new, "-subj", "/CN=Company", "-keyout", key, "-out", authority)
        server = self.folders[0] / "server.pem"
        run_exiting(0, *new, "-subj", "/CN=wallet", "-CA", authority, "-CAkey", key,
                    "-addext", "subjectAltName=IP:127.0.0.1", "-addext",
                    "basicConstraints=CA:FALSE", "-keyout", server, "-out", leaf)
        server.write_text(leaf.read_text() + server.read_text())
        configure(self.login, authority=str(authority))
        return authority

    def await_login(self, member: int) -> None:
        login = self.folders[member] / "admin.toml"

        def is_answered() -> bool:
            done = subprocess.run([PLEDGER, "wallet", "policy", "--login", login],
                                  capture_output=True, text=True)
            self.assertNotIn("certificate", done.stderr)
            return done.returncode == 0
        eventually(is_answered, f"member {member}'s login to work")

    def test_a_lone_wallets_new_login_still_trusts_the_companys_certificate(self) -> None:
        self.use_the_companys_certificate()
        configure(self.folders[0] / "wallet.toml",
                  listen=self.addresses[0].replace("127.0.0.1", "0.0.0.0"))
        self.on(0, "reset-admin", "--restored")
        self.start(0)
        self.await_login(0)

    def test_the_members_logins_still_trust_the_companys_certificate(self) -> None:
        authority = self.use_the_companys_certificate()
        self.form()
        self.start(0, 1, 2)
        self.await_login(0)
        authority.unlink()  # The other machines do not have it.
        self.await_login(1)
        self.on(2, "reset-admin")
        self.await_login(2)

    def test_logins_trust_the_certificate_that_takes_the_place_of_the_companys(self) -> None:
        self.use_the_companys_certificate()
        self.form("--host=wallet.example")
        self.start(0, 1, 2)
        for member in range(3):
            self.await_login(member)

    def test_going_alone_can_be_finished_after_it_was_cut_short(self) -> None:
        self.start_group()
        self.wallet("draw", "held", "500.00", exits=3)
        survivor = self.status(0)["leader"]
        self.kill(0, 1, 2)
        data, sign = self.folders[survivor] / "data", self.folders[survivor] / "data.group"
        saved = (data / "group.member").read_bytes()
        log = shutil.copytree(data / "group", self.cluster.folder / "saved-log")
        login = self.folders[survivor] / "admin.toml"
        login.unlink()
        login.mkdir()  # So the last step fails.
        self.on(survivor, "group", "go-alone", "--accept-loss", exits=1)
        # This is how it stands if it ends just after it has marked the store.
        (data / "group.member").write_bytes(saved)
        log.rename(data / "group")
        sign.touch()
        self.assertIn("run it again", self.on(survivor, "run", exits=1))
        self.on(survivor, "group", "go-alone", "--accept-loss", exits=1)
        login.rmdir()
        self.on(survivor, "group", "go-alone", "--accept-loss")
        self.start(survivor)
        self.login = login
        eventually(lambda: is_ready(self.addresses[survivor], login.parent), "the survivor")
        self.assertIn("HELD", self.wallet("approvals"))

    def test_a_backup_does_not_make_a_member_a_wallet_of_its_own(self) -> None:
        self.start_group()
        backup = Path(self.wallet("backup").strip()).rename(self.cluster.folder / "backup")
        self.kill(1)
        shutil.rmtree(self.folders[1] / "data")
        self.assertIn("member of a group", self.on(1, "check", "--backup", backup, exits=1))
        backup.rename(self.folders[1] / "data")
        self.assertIn("member of a group", self.on(1, "reset-admin", "--restored", exits=1))
        self.assertIn("member of a group", self.on(1, "run", exits=1))

    def test_an_image_from_before_the_forming_does_not_pass_for_the_group(self) -> None:
        self.take_image(0)
        self.start_group()
        self.wallet("draw", "held", "500.00", exits=3)
        self.login = Path(shutil.copy(self.login, self.cluster.folder / "clerk.toml"))
        configure(self.login, authority=str(self.folders[0] / "authority.pem"))
        self.kill(0)
        self.put_back(0)
        self.start(0)
        eventually(lambda: is_ready(self.addresses[0], self.folders[0]), "the image")
        self.assertIn("HELD", self.wallet("approvals"))
        self.assertEqual(self.get(0, "/readyz"), "restored\n")

    def test_the_clock_at_a_members_start_does_not_shut_it_out(self) -> None:
        self.form()
        self.start(0, 1)
        self.start(2, prefix=wrong_clock(YEAR_S // 2))
        self.await_whole()

    def test_an_image_from_before_two_replacements_rejoins(self) -> None:
        self.form()
        self.take_image(0)
        self.start(0, 1, 2)
        for member in (1, 2):
            self.await_whole()
            self.kill(member)
            self.replace(member)
            self.start(member)
        self.await_whole()
        self.wallet("draw", "held", "500.00", exits=3)
        self.kill(0, 1, 2)
        self.put_back(0)
        self.start(0, 1, 2)
        self.await_whole()
        self.assertIn("HELD", self.wallet("approvals"))

    def hold_a_draw_on_two_disks(self, **settings: int) -> None:
        """Takes their images first."""
        self.start_group()
        self.kill(0, 1, 2)
        for member in (0, 1):
            self.take_image(member)
            configure(self.folders[member] / "wallet.toml", **settings)
        self.start(0, 1, 2)
        self.await_whole()
        self.kill(2)
        self.wallet("draw", "held", "500.00", exits=3)

    def put_both_back(self) -> str:
        """Gives the group's state, and what awaits approval."""
        self.kill(0, 1)
        for member in (0, 1):
            self.put_back(member)
        self.start(0, 1, 2)
        self.await_whole()
        eventually(lambda: is_ready(self.addresses[0], self.folders[0]), "the group")
        return self.get(0, "/readyz") + self.get(0, "/v1/approvals")

    def test_two_old_disks_do_not_pass_for_a_whole_group(self) -> None:
        self.hold_a_draw_on_two_disks()
        eventually(lambda: any("a mark of the requests" in (folder / "log").read_text()
                               for folder in self.folders), "the draw's mark")
        self.assertRegex(self.put_both_back(), "^restored")

    def test_a_whole_group_marks_its_held_requests_too(self) -> None:
        self.start_group()
        self.wallet("draw", "held", "500.00", exits=3)
        eventually(lambda: any("a mark of the requests" in (folder / "log").read_text()
                               for folder in self.folders), "the draw's mark")

    def test_two_old_disks_that_no_mark_shows_are_noticed_once_they_are_declared(self) -> None:
        self.hold_a_draw_on_two_disks(proving_ms=60_000)
        pledger("wallet", "reset-admin", "--restored", "--config",
                self.cluster.folder / "image-0/wallet.toml", exits=3)
        self.assertRegex(self.put_both_back(), "^restored")


if __name__ == "__main__":
    unittest.main()
