"""A party's wallet as a group of three. The checks take it for one wallet that loses no store."""

import json
import random
from collections.abc import Iterator, Sequence
from typing import Any

from promises.https import Server
from promises.processes import Part, Place
from promises.program import PLEDGER, run
from promises.wallets import Wallet


class AnyMember(Server):
    """Each call goes to a member at random."""

    def __init__(self, members: Sequence[Server]) -> None:
        self.members = members
        self.may_call = members[0].may_call
        for member in members:
            member.may_call = self.may_call

    def call(self, method: str, path: str, body: bytes | None, timeout_s: float,
             headers: dict[str, str]) -> tuple[int, bytes, str]:
        return random.choice(self.members).call(method, path, body, timeout_s, headers)

    def lines(self, path: str, headers: dict[str, str], quiet_s: float) -> Iterator[bytes]:
        return random.choice(self.members).lines(path, headers, quiet_s)


class Trio:
    """The three members of a wallet's group, or of a host's."""
    name: str

    def form(self, first: Part, places: Sequence[Place], *options: str) -> None:
        """From one that has been running, with two more machines."""
        first.stop()
        places = [first.place, *places]
        into = first.folder.with_name(f"{first.folder.name}-group")
        run(PLEDGER, first.kind, "group", "form", "--config", first.config, "--into", into,
            "--members", ",".join(map(str, places)), *options)
        folders = [first.folder, into / "member-1", into / "member-2"]
        self.members = [Part(first.kind, folder, place, first.tape)
                        for folder, place in zip(folders, places)]
        for number, member in enumerate(self.members):
            member.name, member.log = f"{first.name} member {number}", first.log

    def stop(self) -> None:
        for member in self.members:
            member.stop()

    def groupz(self, number: int) -> bytes:
        raise NotImplementedError

    def statuses(self) -> list[dict[str, Any]]:
        """Each member's /groupz, or nothing if it is silent."""
        return [json.loads(self.groupz(number) or "{}") for number in range(len(self.members))]

    def leader(self) -> Part | None:
        leaders = [(status["term"], number) for number, status in enumerate(self.statuses())
                   if status.get("leader") == number]
        return self.members[max(leaders)[1]] if leaders else None

    def is_whole(self) -> bool:
        return all(status.get("state") == "trusted" and status["may_fail"] == 1
                   for status in self.statuses())


class Group(Trio, Wallet):
    def __init__(self, wallet: Wallet, places: Sequence[Place]) -> None:
        super().__init__(wallet.party, wallet.folder, wallet.place, wallet.tape,
                         bool(wallet.beside))
        self.tokens, self.ended_tokens = wallet.tokens, wallet.ended_tokens
        self.form(wallet, places, "--host", "localhost")
        authority = (wallet.folder / "authority.pem").read_text()
        self.servers = [Server(str(member.place), authority) for member in self.members]
        self.server = AnyMember(self.servers)

    def groupz(self, number: int) -> bytes:
        return self.servers[number].ask("GET", "/groupz", timeout_s=1)[1]

    def is_ready(self) -> bool:
        return self.is_whole() and super().is_ready()
