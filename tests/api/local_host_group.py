"""A real host on three machines, beside a local cluster."""

import copy
import json
import re
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, ClassVar

import local_host
from described import Client, Refusal
from local_cluster import eventually, pledger
from local_host import LocalHost, reserve_for_host
from promises.crew import wait_until
from promises.program import PLEDGER

# A busy machine may hold an election at any moment, and a call then gets one of these.
PASSING = {"catching_up", "no_leader", "no_answer"}
PASSING_WORDS = re.compile("try again|may or may not|is catching up|is restarting")
ELECTION_S = 20


def is_excused(code: str) -> bool:
    """Whether to send the call again. Within `HostGroup.judging`, only a new term excuses it."""
    return code in PASSING and (not HostGroup.judge or HostGroup.judge.has_new_term_for(code))


class Clerk(Client):
    """Sends a call again when the manual says to. A refusal that lasts still fails the test."""

    def __call__(self, operation_id: str, body: object = None, **parameters: object) -> Any:
        once = super().__call__
        answers: list[Any] = []
        codes: list[str] = []

        def is_answered() -> bool:
            try:
                answers.append(once(operation_id, body, **parameters))
            except Refusal as refusal:
                codes.append(refusal.error["code"])
                if codes[-1] == "name_taken" and "no_answer" in codes:
                    answers.append(None)
                elif not is_excused(codes[-1]):
                    raise
            return bool(answers)
        eventually(is_answered, f"an answer to {operation_id}")
        return answers[0]

    def hire(self, name: str, *roles: str) -> "Clerk":
        clerk = copy.copy(self)
        clerk.headers = super().hire(name, *roles).headers
        return clerk


def call(client: Client, method: str, path: str, body: object = None) -> tuple[int, Any]:
    """As patient as a Clerk."""
    replies: list[tuple[int, Any]] = []

    def is_answered() -> bool:
        replies.append(local_host.call(client, method, path, body))
        return replies[-1][0] < 500 or not is_excused(replies[-1][1]["error"]["code"])
    eventually(is_answered, f"an answer to {path}")
    return replies[-1]


def command(*words: str | Path) -> tuple[subprocess.CompletedProcess[str], bool]:
    """Runs it again while it is told to. It also says whether an earlier try may have acted."""
    tries: list[subprocess.CompletedProcess[str]] = []

    def is_answered() -> bool:
        tries.append(subprocess.run([PLEDGER, *words], input="", capture_output=True, text=True))
        said = tries[-1].stderr
        code = "no_answer" if re.search("leader|may or may not", said) else "catching_up"
        return tries[-1].returncode != 1 or not (PASSING_WORDS.search(said) and is_excused(code))
    eventually(is_answered, f"an answer to {words}")
    return tries[-1], any("may or may not" in each.stderr for each in tries)


class Machine(LocalHost):
    """One of the three. Its operator is as patient as a Clerk."""

    def operate(self, *words: str | Path, exits: int = 0) -> str:
        done, may_have_acted = command("host", *words, "--login", self.folder / "operator.toml")
        was_done_before = done.returncode != exits and may_have_acted
        if was_done_before and words[0] == "add":
            return self.operate("reset-admin", words[1], *words[-2:])
        if was_done_before and words[0] == "remove":
            return ""
        assert done.returncode == exits, done
        return done.stderr if exits else done.stdout

    def add(self, label: str, seed: Path, *options: str | Path) -> Clerk:
        return Clerk(super().add(label, seed, *options).login_file)

    def metric(self, name: str) -> float:
        """Most are the leader's, and are missing while there is none."""
        values: list[str] = []

        def is_shown() -> bool:
            values[:] = re.findall(rf"(?m)^pledger_host_{name} (\S+)", self.watch("/metrics"))
            return bool(values)
        eventually(is_shown, name)
        return float(values[0])


class HostGroup:
    """Formed from a host that has run, and is stopped. Each member is a LocalHost."""

    judge: ClassVar["HostGroup | None"] = None
    whole_in = judged_from = 0  # Terms.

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
        self.whole_in = self.term()

    def term(self) -> int:
        """0 if no machine runs as one of a group."""
        texts = "".join(member.watch("/groupz") for member in self.running())
        return max(map(int, re.findall(r'"term": ?(\d+)', texts)), default=0)

    @contextmanager
    def judging(self) -> Iterator[None]:
        before, HostGroup.judge, self.judged_from = HostGroup.judge, self, self.whole_in
        try:
            yield
        finally:
            HostGroup.judge = before

    def has_new_term_for(self, code: str) -> bool:
        """A wallet may open long after a takeover, and a call may fail before the election ends."""
        if code == "catching_up":
            return self.term() != self.judged_from
        return wait_until(lambda: self.term() != self.whole_in, ELECTION_S)

    def leader(self, must_be_ready: bool = True) -> LocalHost:
        found: list[LocalHost] = []

        def names_itself() -> bool:
            found[:] = [member for member in self.running()
                        if self.status(member).get("leader") == self.members.index(member)
                        and (not must_be_ready or member.watch("/readyz") == "ready\n")]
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

    def lose_store_of(self, label: str) -> None:
        """On all three."""
        self.close()
        for member in self.members:
            lose_store(member, label)
        self.start()

    def replace(self, lost: LocalHost, *options: str) -> LocalHost:
        seat = self.members.index(lost)
        shutil.rmtree(lost.folder)
        new = self.machine_like(lost, lost.home.name + "-successor")
        pledger("host", "group", "replace", "--config", self.leader().folder / "host.toml",
                "--member", str(seat), "--address", new.listen, "--into", new.folder, *options)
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


def lose_store(member: LocalHost, label: str) -> None:
    for file in store_of(member, label).parent.glob("wallet.db*"):
        file.unlink()
