"""Calls, status and feed, straight from each validator."""

import json
import time
import tomllib
from pathlib import Path
from typing import Any

from promises.chain import PARTS, fingerprint
from promises.envelope import Envelope
from promises.https import Server
from promises.record import Call, FeedRead, StatusRead, Tape
from promises.wire import Genesis, Reader

ANSWERS = ["judged", "confirmed", "invalid", "unavailable", "busy", "unknown"]
VERDICTS = ["committed", "stale_root", "transcript_failed", "spent", "under_signed", "out_of_turn"]
CONFIRM = bytes(9)  # Its kind, and no wanted seal.
TRANSACTION = b"\1\0"


class Validators:
    def __init__(self, layout: Path, tape: Tape) -> None:
        self.genesis = Genesis(layout / "genesis")
        addresses = tomllib.loads((layout / "cluster.toml").read_text())["validators"]
        self.servers = [Server(*pair) for pair in zip(addresses, self.genesis.authorities)]
        self.envelope_keys = [*self.genesis.envelope_keys]
        self.ids = [*range(len(self.servers))]  # Of the present members.
        self.tape = tape
        self.statuses: dict[int, Any] = {}  # The newest from each that last answered.

    def add(self, address: str, public: dict[str, str]) -> None:
        """A joiner, by its `validator.json`."""
        self.envelope_keys.append(bytes.fromhex(public["envelope"]))
        self.servers.append(Server(address, public["authority"]))
        self.ids = [*self.ids, len(self.servers) - 1]

    def call(self, validator: int, transaction_id: str = "", transaction: bytes = b"") -> Call:
        envelope = Envelope(self.genesis.ledger, self.envelope_keys[validator],
                            TRANSACTION + transaction if transaction else CONFIRM)
        sent = time.monotonic()
        status, body = self.servers[validator].ask("POST", f"/v1/call/{validator}", envelope.body)
        call = Call(validator, transaction_id, sent, time.monotonic(), "lost")
        if status == 200:
            reply = envelope.open_reply(body)
            answer, verdict = ANSWERS[reply.number(1)], VERDICTS[reply.number(1)]
            call.answer = verdict if answer == "judged" else answer
            call.position, call.seal = reply.number(), reply.number()
            call.seal_hash = reply.take(32).hex()
        return self.tape.add(call)

    def status(self, validator: int, is_last: bool = False) -> Any:
        """Empty if it does not answer."""
        code, body = self.servers[validator].ask("GET", "/v1/status")
        status = self.statuses[validator] = json.loads(body) if code == 200 else {}
        if status or is_last:
            self.tape.add(StatusRead(validator, time.monotonic(), status.get("ready", False),
                                     status.get("seal", 0), status.get("seal_hash", ""), is_last,
                                     status["term"] if status.get("role") == "leader" else 0,
                                     status.get("coded_through", 0)))
        return status

    def likely_ready(self) -> list[int]:
        return [one for one in self.ids if self.statuses.get(one, {}).get("ready")] or [*self.ids]

    def fetch(self, validator: int, first: int, count: int, part: int,
              timeout_s: float) -> list[bytes]:
        path = f"/v1/seals/{first}/{count}/{PARTS[part]}"
        status, body = self.servers[validator].ask("GET", path, timeout_s=timeout_s)
        return Reader(body).lists() if status == 200 else []

    def feed(self, validator: int, first: int, count: int, part: int,
             timeout_s: float = 3) -> list[bytes]:
        """Fetches on the record, so the final ledger must have these files."""
        files = self.fetch(validator, first, count, part, timeout_s)
        for seal, file in enumerate(files, first):
            self.tape.add(FeedRead(validator, seal, part, fingerprint(file)))
        return files
