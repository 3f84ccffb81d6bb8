"""Firms that join a host's group while its machines fail. No step that was answered may be lost."""

import json
import random
import time
from dataclasses import dataclass
from typing import Any

from promises.groups import AnyMember
from promises.host import DOMAIN, SIGNS_IN, Host
from promises.https import LOST, Server

MOST_FIRMS = 20
PATIENCE_S = 600  # Longer than any fault lasts.


@dataclass
class Reply:
    status: int
    body: Any
    cookie: str
    was_in_doubt: bool  # An earlier try may have taken effect.


def insist(server: Server, method: str, path: str, body: object = None,
           headers: dict[str, str] | None = None) -> Reply:
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    deadline, was_in_doubt = time.monotonic() + PATIENCE_S, False
    while time.monotonic() < deadline:
        status, text, cookie = server.call(method, path, data, 20,
                                           {"Content-Type": "application/json"} | (headers or {}))
        if status != LOST and status < 500:
            return Reply(status, json.loads(text), cookie, was_in_doubt)
        was_in_doubt |= status in (LOST, 500)
        time.sleep(0.2)
    raise TimeoutError(f"waited in vain for an answer to {method} {path}")


def require(server: Server, method: str, path: str, body: object = None,
            headers: dict[str, str] | None = None) -> Any:
    reply = insist(server, method, path, body, headers)
    assert reply.status == 200, (method, path, reply)
    return reply.body


class Firm:
    """It goes from its invitation to the operator's confirmation."""

    def __init__(self, host: Host, name: str) -> None:
        office, operator = AnyMember(host.servers_of(DOMAIN)), host.operators_headers()
        (invited,) = require(office, "POST", "/v1/host/invitations", f"Name\n{name}\n".encode(),
                             operator)["invitations"]
        self.server = AnyMember(host.servers_of(f"{invited['label']}.{DOMAIN}"))
        self.acceptance = {"link": invited["link"].partition("#join=")[2],
                           "password": SIGNS_IN["password"]}
        accepted = insist(self.server, "POST", "/v1/invitation/acceptance", self.acceptance)
        assert accepted.status == 200 or accepted.was_in_doubt, (name, accepted)
        session = insist(self.server, "POST", "/v1/session", SIGNS_IN | {"name": "admin"})
        assert session.status == 200, (name, accepted, session)
        self.headers = {"Cookie": session.cookie, "X-CSRF-Token": session.body["csrf_token"]}
        sheet = self.ask("GET", "/v1/joining/sheet")["seed"]
        self.ask("POST", "/v1/joining/sheet", {"sheet": sheet})
        self.fingerprint = self.ask("GET", "/v1/joining")["fingerprint"]
        require(office, "POST", f"/v1/host/members/{invited['label']}/confirm",
                {"fingerprint": self.fingerprint}, operator)

    def ask(self, method: str, path: str, body: object = None) -> Any:
        return require(self.server, method, path, body, self.headers)

    def check(self) -> None:
        """It has the same session, keys and stage, and its link stays spent."""
        shown = self.ask("GET", "/v1/joining")
        assert (shown["stage"], shown["fingerprint"]) == ("confirmed", self.fingerprint), shown
        again = insist(self.server, "POST", "/v1/invitation/acceptance", self.acceptance)
        assert again.status == 403, again


class Joining:
    def __init__(self, host: Host, seed: int) -> None:
        self.host = host
        self.dice = random.Random(f"{seed} joining")
        self.firms: list[Firm] = []

    def step(self) -> None:
        if len(self.firms) < MOST_FIRMS:
            self.firms.append(Firm(self.host, f"Newcomer {101 + len(self.firms)}"))
        self.dice.choice(self.firms).check()

    def finish(self) -> None:
        assert self.firms, "no firm has joined"
        for firm in self.firms:
            firm.check()
