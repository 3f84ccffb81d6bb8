"""A machine counts only for the stores that it holds, and no remedy replaces a sound one."""

import json
import shutil
import unittest
from contextlib import closing

from described import Client
from group_case import GroupCase
from local_cluster import eventually, pledger
from local_host import LocalHost, order
from local_host_group import Clerk, lose_store, store_of, through

HISTORY_PAGE = 2 * 4096  # The first, which follows the schema's and the first of the rows.


def clerks_of(client: Client) -> set[str]:
    return {clerk["name"] for clerk in client("listClerks")["clerks"]}


class Holdings(GroupCase):
    settings = {"backup_interval_ms": 600_000}

    def member_with_a_clerk(self, label: str) -> Client:
        client = self.new_member(label)
        client("addClerk", {"name": "ann", "roles": []})
        eventually(lambda: all(list(machine.folder.glob(f"data/members/{label}.*/data/wallet.db"))
                               for machine in self.group.members), "the stores")
        return client

    def meet_the_loss(self, client: Client) -> None:
        """With a write, whose answer would be long in coming."""
        connection = self.enterContext(closing(through(self.group.leader(), client).connect()))
        connection.request("POST", "/v1/requests", json.dumps(order("MEETS-IT")), client.headers)

    def leave_the_only_holder_dead(self, label: str) -> tuple[Client, LocalHost]:
        client = self.member_with_a_clerk(label)
        holder = self.group.follower()
        holder.kill()
        for machine in self.group.running():
            lose_store(machine, label)
        self.meet_the_loss(client)
        eventually(lambda: all(" that answers " in machine.log().rpartition("cannot be used")[2]
                               for machine in self.group.running()), "both to give up asking")
        return client, holder

    def test_a_dead_machine_with_the_only_store_is_waited_for(self) -> None:
        client, holder = self.leave_the_only_holder_dead("mill")
        leader = self.group.leader()
        self.assertEqual(self.drawn(leader, self.founder), "1.00")
        self.assertIn("may be sound", leader.operate("restore", "mill", exits=1))
        refusal = pledger("host", "group", "replace", "--config", leader.folder / "host.toml",
                          "--member", str(self.group.members.index(holder)), "--address",
                          holder.listen, "--into", leader.home / "unused", exits=1)
        self.assertIn("--accept-loss", refusal.stderr)

        self.group.start()
        holder.kill()
        client = through(self.group.leader(), client)
        eventually(lambda: not client.refusal("listClerks")["code"], "the store")
        self.assertEqual(clerks_of(client), {"admin", "ann"})

    def test_its_store_is_lost_once_the_operator_has_given_that_machine_up(self) -> None:
        _, holder = self.leave_the_only_holder_dead("kiln")
        self.group.replace(holder, "--accept-loss")
        self.group.start()
        leader = self.group.leader()
        eventually(lambda: leader.members()["kiln"]["problem"] == "storage", "the loss")
        leader.operate("restore", "kiln")
        eventually(lambda: leader.members()["kiln"]["problem"] == "restored", "the restore")

    def test_damage_at_the_leader_alone_neither_asks_for_a_restore_nor_allows_one(self) -> None:
        client = self.member_with_a_clerk("loom")
        leader = self.group.leader()
        self.assertIn("is whole", leader.operate("restore", "loom", exits=1))
        store = store_of(leader, "loom").parts[-3].partition(".")[2]
        obstacle = leader.folder / f"data/group/side-copy-taken-{store}"
        obstacle.mkdir()
        lose_store(leader, "loom")
        self.meet_the_loss(client)
        eventually(lambda: "cannot save a copy" in leader.log(), "a copy that is held up")
        self.assertNotEqual(leader.members()["loom"]["problem"], "storage")
        self.assertIn("nothing was changed", leader.operate("restore", "loom", exits=1))
        eventually(lambda: self.group.members.index(leader)
                   in self.group.status(self.group.follower())["fetching_at"], "its word")

        obstacle.rmdir()
        eventually(lambda: not client.refusal("listClerks")["code"], "the copy")
        self.assertEqual(clerks_of(client), {"admin", "ann"})


class LastMachine(GroupCase):
    def test_going_alone_names_each_store_that_is_behind(self) -> None:
        client = self.new_member("mill")
        last = self.group.follower()
        eventually(lambda: list(last.folder.glob("data/members/mill.*/data/wallet.db")), "a store")
        last.close()
        data = store_of(last, "mill").parent
        shutil.copytree(data, last.home / "old")
        self.group.start()
        through(self.group.leader(), client)("addClerk", {"name": "ann", "roles": []})
        self.host = self.group.leader()
        self.await_no_lag()
        self.new_member("later")
        eventually(lambda: list(last.folder.glob("data/members/later.*")), "the last to catch up")
        eventually(lambda: last.metric("group_unapplied_entries") == 0, "its register")
        self.group.close()
        shutil.rmtree(data)
        shutil.copytree(last.home / "old", data)

        said = pledger("host", "group", "go-alone", "--accept-loss",
                       "--config", last.folder / "host.toml").stderr
        self.assertIn("pledger host restore mill", said)
        self.assertNotIn("founder", said)
        last.start()
        last.operate("restore", "mill")
        last.operate("reset-admin", "mill", "--out", last.home / "mill-alone.toml")
        self.assertEqual(clerks_of(Clerk(last.home / "mill-alone.toml")), {"admin", "ann"})


class LastMachineWithDamage(GroupCase):
    def test_going_alone_names_a_store_whose_damage_no_start_would_meet(self) -> None:
        client = self.new_member("mill")
        client("addClerk", {"name": "ann", "roles": []})
        last = self.host = self.group.leader()
        self.await_no_lag()
        self.group.close()
        self.group.start()  # So no machine needs its log for that store.
        self.group.close()
        with store_of(last, "mill").open("r+b") as store:
            store.seek(HISTORY_PAGE + 1000)
            store.write(bytes(100))

        said = pledger("host", "group", "go-alone", "--accept-loss",
                       "--config", last.folder / "host.toml").stderr
        self.assertIn("pledger host restore mill", said)
        self.assertNotIn("founder", said)


if __name__ == "__main__":
    unittest.main()
