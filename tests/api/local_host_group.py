"""A real host on three machines, beside a local cluster."""

import copy
import json
import shutil
from pathlib import Path
from typing import Any

from described import Client
from local_cluster import eventually, pledger
from local_host import LocalHost, reserve_for_host


class HostGroup:
    """Formed from a host that has run, and is stopped. Each member is a LocalHost."""

    def __init__(self, first: LocalHost, name: str = "member") -> None:
        self.members = [first, *(self.machine_like(first, f"{name}-{seat}") for seat in (1, 2))]
        pledger("host", "group", "form", "--config", first.folder / "host.toml",
                "--members", ",".join(member.listen for member in self.members),
                "--into", first.home / "formed")
        for seat in (1, 2):
            (first.home / f"formed/member-{seat}").rename(self.members[seat].folder)

    @staticmethod
    def machine_like(host: LocalHost, name: str) -> LocalHost:
        machine = copy.copy(host)
        machine.process = None
        machine.home = host.backups.parent / name
        machine.home.mkdir()
        machine.folder = machine.home / "host"
        machine.listen, machine.metrics_listen = reserve_for_host(host.ports)
        return machine

    def start(self) -> None:
        for member in self.members:
            if not member.process:
                member.start(awaits="/livez")
        self.await_margin()

    def close(self) -> None:
        for member in self.members:
            member.close()

    def running(self) -> list[LocalHost]:
        return [member for member in self.members if member.process]

    @staticmethod
    def status(member: LocalHost) -> Any:
        return json.loads(member.watch("/groupz") or "{}")

    def await_margin(self) -> None:
        eventually(lambda: all(self.status(member).get("may_fail") == 1
                               and member.watch("/readyz") == "ready\n"
                               for member in self.members), "the group to be whole")

    def leader(self) -> LocalHost:
        found: list[LocalHost] = []

        def names_itself() -> bool:
            found[:] = [member for member in self.running()
                        if self.status(member).get("leader") == self.members.index(member)
                        and member.watch("/readyz") == "ready\n"]
            return bool(found)
        eventually(names_itself, "a leader")
        return found[0]

    def follower(self) -> LocalHost:
        leader = self.leader()
        return next(member for member in self.running() if member is not leader)

    def give_lead_to(self, wanted: LocalHost) -> None:
        while (leader := self.leader()) is not wanted:
            leader.kill()
            self.leader()
            self.start()

    def replace(self, lost: LocalHost) -> LocalHost:
        seat = self.members.index(lost)
        shutil.rmtree(lost.folder)
        new = self.machine_like(lost, lost.home.name + "-successor")
        pledger("host", "group", "replace", "--config", self.leader().folder / "host.toml",
                "--member", str(seat), "--address", new.listen, "--into", new.folder)
        self.members[seat] = new
        return new


def through(member: LocalHost, client: Client) -> Client:
    """The same clerk, with the same session, at that machine."""
    there = copy.copy(client)
    there.address = f"{client.address.partition(':')[0]}:{member.listen.partition(':')[2]}"
    return there


def store_of(member: LocalHost, label: str) -> Path:
    (store,) = [file for file in member.folder.glob(f"data/members/{label}*/data/wallet.db")
                if file.parts[-3].partition(".")[0] == label and ".until-" not in file.parts[-3]]
    return store
