"""A host on three machines: nothing is lost, and nobody is locked out, when one of them fails."""

import csv
import json
import shutil
import signal
import socket
import unittest
from contextlib import closing

from described import Client
from group_case import GroupCase
from host_case import PASSWORD, statement_of
from local_cluster import eventually, pledger
from local_host import order, stranger_at
from local_host_group import Clerk, HostGroup, call, is_excused, lose_store, through


class Failures(GroupCase):
    def test_a_new_leader_has_every_202_approval_clerk_and_session(self) -> None:
        admin = self.new_member("mill")
        admin("addClerk", {"name": "ann", "roles": ["enter"], "password": PASSWORD})
        approver = admin.hire("bo", "approve")
        admin("setPolicy", {"approval_above": "100.00"})
        ann = stranger_at(self.group.follower(), "mill", Clerk)
        self.assertEqual(call(ann, "POST", "/v1/session",
                              {"name": "ann", "password": PASSWORD})[0], 200)
        self.assertEqual(ann("enterRequest", order("LARGE", "500"))["status"], "awaiting_approval")
        self.cluster.run("stop", "--only", "relays/00", "relays/01")
        self.assertEqual(ann("enterRequest", order("SAVED"), wait=0)["status"], "pending")

        self.group.leader(must_be_ready=False).kill()
        self.cluster.run("start")
        successor = self.group.leader()
        ann, approver = through(successor, ann), through(successor, approver)
        self.assertEqual(ann("showRequest", operation="draw", ref="SAVED", wait=60)["status"],
                         "committed")
        approver("approve", {"requests": [order("LARGE", "500")]})
        self.assertEqual(ann("showRequest", operation="draw", ref="LARGE", wait=60)["status"],
                         "committed")
        self.assertEqual(ann("showBalances")["drawn"], "501.00")
        self.assertIsNone(successor.members()["mill"]["problem"])

    def test_an_empty_or_old_disk_catches_up_and_then_leads(self) -> None:
        client = self.new_member("press")
        member = self.group.follower()
        data, image = member.folder / "data", member.home / "image"
        member.kill()
        shutil.copytree(data, image)
        self.group.start()
        for round_, keeps_image in enumerate((True, False)):
            self.commit(through(self.group.leader(), client), f"BEFORE-{round_}")
            late = self.new_member(f"late-{round_}")
            member.kill()
            shutil.rmtree(data)
            shutil.copytree(image, data, ignore=None if keeps_image else shutil.ignore_patterns(
                "members", "group", "*.db*"))
            self.group.start()
            self.group.give_lead_to(member)
            self.assertEqual(self.drawn(member, client), f"{round_ + 1}.00")
            self.assertEqual(self.drawn(member, late), "0.00")
            self.assertEqual(self.drawn(member, self.founder), "1.00")

    def test_a_store_that_is_damaged_at_the_leader_is_copied_and_no_leader_changes(self) -> None:
        neighbour, client = self.new_member("forge"), self.new_member("loom")
        self.commit(client, "FIRST")
        before = statement_of(client)
        self.group.start()
        self.enterContext(self.group.judging())
        leader, resignations = self.group.leader(), self.resignations()
        lose_store(leader, "loom")
        Client(client.login_file).refusal("enterRequest", order("MEETS-IT"), wait=0)
        self.commit(through(leader, neighbour), "MEANWHILE")
        eventually(lambda: list(leader.folder.glob("data/members/loom.*/data/wallet.db"))
                   and not client.refusal("showBalances")["code"], "a copy")
        self.commit(client, "MEETS-IT")
        self.assertEqual(statement_of(client)[:len(before)], before)
        self.assertEqual(client("showBalances")["drawn"], "2.00")
        self.assertEqual(self.resignations(), resignations)
        eventually(lambda: leader.metric("group_may_fail") == 1, "the margin that alerts watch")
        self.assertEqual(self.group.term(), self.group.whole_in)

    def test_a_store_that_every_machine_has_lost_stops_only_its_member(self) -> None:
        client = self.new_member("kiln")
        self.commit(client, "BACKED-UP")
        self.host = self.group.leader()
        self.await_no_lag()
        self.group.lose_store_of("kiln")
        leader = self.kill_leader()
        self.assertEqual(self.drawn(leader, self.founder), "1.00")
        eventually(lambda: through(leader, client).refusal("showBalances")["code"] == "storage",
                   "the loss to be known")
        leader.operate("restore", "kiln")
        login = leader.home / "kiln-again.toml"
        leader.operate("reset-admin", "kiln", "--out", login)
        self.confirm_restore(Clerk(login))
        self.group.start()
        self.assertEqual(self.drawn(self.kill_leader(), Clerk(login)), "1.00")


class Operator(GroupCase):
    def test_invitations_removals_and_the_operators_token_outlast_the_leader(self) -> None:
        leader = self.group.leader()
        gone = self.new_member("gone")
        (leader.home / "firms.csv").write_text("Name\nTide Works\n")
        leader.operate("invite", leader.home / "firms.csv", "--out", leader.home / "links.csv")
        (row,) = csv.DictReader((leader.home / "links.csv").read_text().splitlines())
        link = row["Link"].partition("#join=")[2]
        leader.operate("remove", "gone")
        follower = next(member for member in self.group.members if member is not leader)
        pledger("host", "reset-operator", "--config", follower.folder / "host.toml")
        self.assertIn("whose token is in operator.toml", leader.operate("members", exits=1))

        leader.kill()
        self.group.leader()
        self.assertNotIn("gone", follower.members())
        self.assertEqual(through(follower, gone).refusal("showBalances")["code"], "not_found")
        firm = stranger_at(follower, row["Label"])
        self.assertEqual(call(firm, "POST", "/v1/invitation/acceptance",
                              {"link": link, "password": PASSWORD})[0], 200)
        self.group.start()
        self.assertEqual(call(through(self.kill_leader(), firm), "POST", "/v1/session",
                              {"name": "admin", "password": PASSWORD})[0], 200)
        for member in self.group.members:
            if member is not follower:
                token = (follower.folder / "operator.toml").read_text().split("token = ")[1]
                file = member.folder / "operator.toml"
                file.write_text(file.read_text().split("token = ")[0] + "token = " + token)

    def test_a_takeover_needs_no_backup_folder(self) -> None:
        away = self.host.backups.with_name("away")
        leader = self.group.leader()
        others = [member.process for member in self.group.members
                  if member.process and member is not leader]
        for process in others:  # No backup may be under way, or it would make the folder again.
            process.send_signal(signal.SIGSTOP)
        leader.kill()
        self.host.backups.rename(away)
        self.addCleanup(away.rename, self.host.backups)
        for process in others:
            process.send_signal(signal.SIGCONT)
        self.assertEqual(self.drawn(self.group.leader(), self.founder), "1.00")

    def test_a_lost_machine_is_replaced(self) -> None:
        lost = self.group.members[2]
        lost.kill()
        new = self.group.replace(lost)
        self.group.start()
        self.group.give_lead_to(new)
        self.assertEqual(self.drawn(new, self.founder), "1.00")


class BehindAProxy(GroupCase):
    settings = {"proxies": "127.0.0.1"}

    def test_a_guesser_slows_no_clerk_behind_the_same_proxy(self) -> None:
        self.new_member("besieged")("addClerk", {"name": "ana", "password": PASSWORD, "roles": []})
        machine = self.group.follower()

        def sign_in(source: str, password: str, proxy: str = "127.0.0.1") -> int:
            visitor = stranger_at(machine, "besieged")
            name, _, port = visitor.address.partition(":")
            with closing(visitor.connect()) as connection:
                raw = socket.create_connection((name, int(port)), source_address=(proxy, 0))
                raw.sendall(f"PROXY TCP4 {source} 127.0.0.1 50000 {port}\r\n".encode())
                connection.sock = visitor.tls.wrap_socket(raw, server_hostname=name)
                connection.request("POST", "/v1/session", json.dumps(
                    {"name": "nobody" if password != PASSWORD else "ana", "password": password}),
                    visitor.headers)
                return connection.getresponse().status
        eventually(lambda: sign_in("192.0.2.7", "a wrong guess") == 429, "the guesser's limit")
        statuses: list[int] = []

        def is_answered() -> bool:
            statuses.append(sign_in("192.0.2.8", PASSWORD))
            return statuses[-1] < 500 or not is_excused("no_leader")
        eventually(is_answered, "a leader")
        self.assertEqual(statuses[-1], 200)
        with self.assertRaises(OSError):
            sign_in("192.0.2.8", PASSWORD, proxy="127.0.0.3")


class LastMember(GroupCase):
    def test_it_goes_on_alone_as_a_restore_and_can_form_a_group_again(self) -> None:
        client = self.new_member("mill")
        self.commit(client, "IN-THE-GROUP")
        last = self.group.follower()
        config = last.folder / "host.toml"
        self.assertIn("running", pledger("host", "group", "go-alone", "--accept-loss",
                                         "--config", config, exits=1).stderr)
        for member in self.group.members:
            member.kill()
        pledger("host", "group", "go-alone", "--accept-loss", "--config", config)
        last.start()
        self.assertEqual({member["problem"] for member in last.members().values()}, {"restored"})
        eventually(lambda: through(last, client).refusal("showBalances")["code"] == "not_signed_in",
                   "the old token to be refused")
        login = last.home / "mill-alone.toml"
        last.operate("reset-admin", "mill", "--out", login)
        self.confirm_restore(Clerk(login))
        self.commit(Clerk(login), "ALONE-AGAIN")

        last.close()
        with closing(HostGroup(last, "again")) as again:
            again.start()
            self.enterContext(again.judging())
            again.leader().kill()
            self.assertEqual(self.drawn(again.leader(), Clerk(login)), "2.00")
            self.assertEqual(json.loads(again.leader().operate("members", "--json"))
                             ["members"][0]["problem"], "restored")


if __name__ == "__main__":
    unittest.main()
