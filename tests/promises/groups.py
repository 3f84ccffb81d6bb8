"""A party's wallet as a group of three. The checks take it for one wallet that loses no store."""

import itertools
import json
import random
import time
from collections.abc import Iterator, Sequence
from typing import Any

from promises.https import Server
from promises.processes import Part, Place
from promises.program import PLEDGER, run
from promises.record import Mishap
from promises.wallets import Wallet

TOKENS_TRIED = 3


class AnyMember(Server):
    """Each call goes to a member at random."""

    def __init__(self, members: Sequence[Server]) -> None:
        self.members = members

    def ask(self, method: str, path: str, body: bytes | None = None, timeout_s: float = 3,
            headers: dict[str, str] | None = None) -> tuple[int, bytes]:
        return random.choice(self.members).ask(method, path, body, timeout_s, headers)

    def lines(self, path: str, headers: dict[str, str], quiet_s: float) -> Iterator[bytes]:
        return random.choice(self.members).lines(path, headers, quiet_s)


class Group(Wallet):
    def __init__(self, wallet: Wallet, places: Sequence[Place]) -> None:
        """Forms it from a wallet that has been running, with two more machines."""
        super().__init__(wallet.party, wallet.folder, wallet.place, wallet.tape)
        self.tokens = wallet.tokens
        wallet.stop()
        places = [wallet.place, *places]
        into = wallet.folder.with_name(f"{wallet.folder.name}-group")
        run(PLEDGER, "wallet", "group", "form", "--config", wallet.config, "--into", into,
            "--members", ",".join(map(str, places)), "--host", "localhost")
        folders = [wallet.folder, into / "member-1", into / "member-2"]
        self.members = [Part("wallet", folder, place, wallet.tape)
                        for folder, place in zip(folders, places)]
        for number, member in enumerate(self.members):
            member.name, member.log = f"{self.name} member {number}", self.log
        authority = (wallet.folder / "authority.pem").read_text()
        self.servers = [Server(str(place), authority) for place in places]
        self.server = AnyMember(self.servers)
        self.passers_by = (f"passer-by-{number}" for number in itertools.count())
        self.hired: list[tuple[str, str]] = []
        self.ended_tokens: list[str] = []

    def stop(self) -> None:
        for member in self.members:
            member.stop()

    def statuses(self) -> list[dict[str, Any]]:
        """Each member's /groupz, or nothing if it is silent."""
        return [json.loads(server.ask("GET", "/groupz", timeout_s=1)[1] or "{}")
                for server in self.servers]

    def leader(self) -> Part | None:
        leaders = [(status["term"], number) for number, status in enumerate(self.statuses())
                   if status.get("leader") == number]
        return self.members[max(leaders)[1]] if leaders else None

    def is_whole(self) -> bool:
        return all(status.get("state") == "trusted" and status["may_fail"] == 1
                   for status in self.statuses())

    def is_ready(self) -> bool:
        return self.is_whole() and super().is_ready()

    def hire_and_remove(self) -> None:
        """Each stays a while, so that a new leader removes clerks whom the old one knew."""
        name = next(self.passers_by)
        self.ask("POST", "/v1/clerks", {"name": name, "roles": ["view"]})
        status, issued = self.ask("POST", f"/v1/clerks/{name}/token")
        if status == 200:
            self.hired.append((name, issued["token"]))
        if len(self.hired) > TOKENS_TRIED:
            name, token = self.hired.pop(0)
            if self.ask("DELETE", f"/v1/clerks/{name}")[0] == 200:
                self.ended_tokens.append(token)

    def try_ended_tokens(self, server: Server) -> None:
        """At every member, and so at a leader that does not yet know that it has been replaced."""
        for token in self.ended_tokens[-TOKENS_TRIED:]:
            headers = {"Authorization": f"Bearer {token}"}
            if server.ask("GET", "/v1/session", None, 0.5, headers)[0] == 200:
                self.tape.add(Mishap(f"{self.name} admitted a removed clerk at {time.monotonic()}"))
