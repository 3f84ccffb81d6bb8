#!/usr/bin/env python3
"""A sample client of a wallet: it draws exactly once, and then finds the draw among the events.

    examples/client.py LOGIN.toml REF AMOUNT
"""

import json
import ssl
import sys
import time
import tomllib
from collections import deque
from collections.abc import Iterator
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener


class Refused(Exception):
    """The wallet turned the call down, and nothing changed."""


class Wallet:
    def __init__(self, login_file: Path) -> None:
        login = tomllib.loads(login_file.read_text())
        tls = ssl.create_default_context(cafile=login_file.parent / login["authority"])
        self.opener = build_opener(HTTPSHandler(context=tls), ProxyHandler({}))
        self.addresses = deque([login["wallet"], *login.get("others", [])])
        self.headers = {"Authorization": f"Bearer {login['token']}"}

    def lines(self, target: str, body: object = None) -> Iterator[bytes]:
        """The whole lines of an answer. It has none if the call is worth making again."""
        data = None if body is None else json.dumps(body).encode()
        url = f"https://{self.addresses[0]}"
        try:
            if len(self.addresses) > 1:  # A group's member that is paused refuses no connection.
                self.opener.open(url + "/livez", timeout=2).close()
            request = Request(url + target, data, self.headers)
            with self.opener.open(request, timeout=20 if data is None else 5) as r:
                yield from (line for line in r if line.endswith(b"\n"))
        except (OSError, HTTPException) as error:
            if isinstance(error, HTTPError) and error.code < 500:
                raise Refused(json.load(error)["error"]["message"]) from None
            print(f"trying again after: {error}", file=sys.stderr)
            self.addresses.rotate(-1)
            time.sleep(1 / len(self.addresses))

    def enter(self, operation: str, ref: str, amount: str) -> Any:
        """The `ref` makes it safe to send a request until it is no longer pending."""
        order = {"operation": operation, "ref": ref, "amount": amount}
        while True:
            for line in self.lines("/v1/requests?wait=2", order):
                request = json.loads(line)
                if request["status"] != "pending":
                    return request

    def events(self, after: str | None = None) -> Iterator[Any]:
        """Each entry of the history once. Save the last `event_id` to resume from it later."""
        while True:
            for line in self.lines("/v1/events" + ("" if after is None else f"?after={after}")):
                if line.startswith(b"data:"):
                    entry = json.loads(line.removeprefix(b"data:"))
                    after = entry["event_id"]
                    yield entry


def main(login_file: str, ref: str, amount: str) -> None:
    wallet = Wallet(Path(login_file))
    draw = wallet.enter("draw", ref, amount)
    print(draw["status"])
    if draw["receipt"]:
        entry = next(
            entry for entry in wallet.events()
            if (entry["ref"], entry["receipt"]) == (draw["ref"], draw["receipt"])
        )
        print("drawn:", entry["balances"]["drawn"])


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
