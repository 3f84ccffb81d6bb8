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

    def ask(self, method: str, path: str, body: bytes | None = None, timeout_s: float = 3,
            headers: dict[str, str] | None = None) -> tuple[int, bytes]:
        return random.choice(self.members).ask(method, path, body, timeout_s, headers)

    def lines(self, path: str, headers: dict[str, str], quiet_s: float) -> Iterator[bytes]:
        return random.choice(self.members).lines(path, headers, quiet_s)


class Group(Wallet):
    def __init__(self, wallet: Wallet, places: Sequence[Place]) -> None:
        """Forms it from a wallet that has been running, with two more machines."""
        super().__init__(wallet.party, wallet.folder, wallet.place, wallet.tape,
                         bool(wallet.beside))
        self.tokens, self.ended_tokens = wallet.tokens, wallet.ended_tokens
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
