"""A party's `pledger wallet`, made from its seed, and the calls that clerks make on it."""

import itertools
import json
import threading
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

from promises.https import LOST, Server
from promises.parties import BORROWERS, LENDER, PARTIES, Party, balances_in, to_cents, to_text
from promises.processes import Part, Place
from promises.program import IS_LIGHT, PLEDGER, configure, run, run_exiting
from promises.record import BalanceRead, HistoryRead, Knock, LinesRead, Start, StatementRead, Tape

NEWEST_PAGE = 12
IN_FORCE = (200, 202)  # A change of clerks holds whether or not the ledger has its mark yet.
TOKENS_TRIED = 3
FOR_A_MARK_S = 15  # The answer to a change of clerks may wait ten seconds for its mark.


def issue_certificate(office: Path, name: str, file: Path) -> None:
    run("openssl", "req", "-x509", "-CA", office, "-CAkey", office, "-newkey", "ec", "-pkeyopt",
        "ec_paramgen_curve:P-256", "-noenc", "-subj", f"/CN={name}", "-addext",
        "basicConstraints=critical,CA:FALSE", "-out", file, "-keyout", file.with_suffix(".key"),
        "-days", "2")
    file.write_text(file.read_text() + file.with_suffix(".key").read_text())


def settings_for(part: Part, name: str, layout: Path) -> list[str | Path]:
    """The options that a new wallet and a new host share. It makes the files that they name."""
    member, office = part.folder / "member.pem", part.folder / "office.pem"
    issue_certificate(layout / "office.pem", name, member)
    run("openssl", "x509", "-in", layout / "office.pem", "-out", office)
    relays = tomllib.loads((layout / "cluster.toml").read_text())["relays"]
    return ["--passphrase-file", part.folder / "passphrase", "--charter", layout / "charter",
            "--relay", *relays, "--relay-authority", office, "--relay-certificate", member,
            "--listen", str(part.place)]


class Wallet(Part):
    def __init__(self, party: Party, folder: Path, place: Place, tape: Tape,
                 is_a_copy: bool) -> None:
        super().__init__("wallet", folder, place, tape)
        self.party = party
        self.tokens: dict[str, str] = {}
        self.ended_tokens: list[str] = []
        self.passers_by = (f"passer-by-{number}" for number in itertools.count())
        self.hired: list[tuple[str, str]] = []  # Passers-by, with their tokens.
        self.beside = ["--beside"] * is_a_copy  # For a store that starts from the seed.
        self.is_restored = False
        self.is_undated = False  # The ledger was out of reach when `admin` got its token.
        self.must_refuse = False  # Restored, and no confirmation has been sent.
        self.confirming = threading.Lock()

    def write_seed(self, layout: Path, new_seed: str = "") -> Path:
        self.folder.mkdir(parents=True, exist_ok=True)
        last_members = [LENDER, *BORROWERS, *PARTIES]
        seeds = (layout / "seeds").read_text().split()
        file = self.folder / "seed"
        file.write_text(new_seed or seeds[last_members.index(self.party) - len(last_members)])
        return file

    def make(self, layout: Path, proving_ms: int, new_seed: str = "") -> None:
        run(PLEDGER, "wallet", "restore", self.folder, "--seed-file",
            self.write_seed(layout, new_seed), *settings_for(self, self.party.name, layout),
            *(self.beside or ["--replace"]))
        configure(self.config, provers=2, proving_ms=proving_ms)
        if IS_LIGHT:
            configure(self.config, feed="light")  # A bank's wallet reads in full all the same.
        self.server = Server(str(self.place), (self.folder / "authority.pem").read_text())
        self.servers = [self.server]
        self.take_new_token()

    def take_new_token(self) -> None:
        self.take_token(tomllib.loads((self.folder / "admin.toml").read_text())["token"])

    def take_token(self, token: str) -> None:
        self.ended_tokens += dict.fromkeys(self.tokens.values())
        self.tokens = dict.fromkeys(["admin", *self.tokens], token)
        self.is_restored = self.must_refuse = True

    def declare_restored(self) -> None:
        """The operator's part of a restore, while the wallet is stopped."""
        beside = [] if (self.data / "wallet.db").exists() else self.beside
        done = run_exiting(0, PLEDGER, "wallet", "reset-admin", "--restored", *beside,
                           "--config", self.config)
        self.is_undated = "could not be asked" in done.stderr
        self.take_new_token()

    def confirm_restore(self) -> bool:
        """The administrator's part. Clerks who were lost use the administrator's token."""
        status, listed = self.send("GET", "/v1/clerks")
        if status != 200:
            return False
        if self.must_refuse:
            draw = {"operation": "draw", "ref": "unconfirmed", "amount": "0.01"}
            self.knocked("unconfirmed", self.send("POST", "/v1/requests", draw)[0])
        clerks = [{"name": one["name"], "roles": one["roles"]} for one in listed["clerks"]]
        for name in {clerk["name"] for clerk in clerks} - {"admin"}:
            status, issued = self.send("POST", f"/v1/clerks/{name}/token", timeout_s=FOR_A_MARK_S)
            if status not in IN_FORCE:
                return False
            self.tokens[name] = issued["token"]
        stated = {"clerks": clerks, **self.send("GET", "/v1/policy")[1]}
        self.must_refuse = False
        status, _ = self.send("POST", "/v1/restore/confirm", stated, timeout_s=FOR_A_MARK_S)
        return status in IN_FORCE

    def knocked(self, what: str, status: int) -> None:
        if status != LOST and status < 500:
            self.tape.add(Knock(self.name, what, time.monotonic(), status))

    def hire_passer_by(self) -> None:
        name = next(self.passers_by)
        self.ask("POST", "/v1/clerks", {"name": name, "roles": ["view"]})
        status, issued = self.ask("POST", f"/v1/clerks/{name}/token")
        if status in IN_FORCE:
            self.hired.append((name, issued["token"]))

    def remove_passer_by(self, sparing: int = 0) -> bool:
        if len(self.hired) <= sparing:
            return False
        name, token = self.hired.pop(0)
        is_removed = self.ask("DELETE", f"/v1/clerks/{name}")[0] in IN_FORCE
        self.ended_tokens += [token] * is_removed
        return is_removed

    def hire_and_remove(self) -> None:
        """Each stays a while, so that a group's new leader removes clerks whom the old one knew."""
        self.hire_passer_by()
        self.remove_passer_by(sparing=TOKENS_TRIED)

    def try_ended_tokens(self, server: Server) -> None:
        """In a group, at every member, and so at a leader that has been replaced unawares."""
        for token in self.ended_tokens[-TOKENS_TRIED:]:
            headers = {"Authorization": f"Bearer {token}"}
            self.knocked("ended_token", server.ask("GET", "/v1/session", None, 0.5, headers)[0])

    def start(self) -> None:
        if self.process is None:
            self.tape.add(Start(self.name, time.monotonic()))
        super().start()

    def store_since(self, store: int) -> int:
        """A call that overlaps a change of store says nothing about either."""
        return store if store == self.store else -1

    def has_caught_up(self) -> bool:
        return self.server.ask("GET", "/readyz")[0] == 200

    def is_ready(self) -> bool:
        return self.has_caught_up() and (
            not self.is_restored or self.ask("GET", "/v1/policy")[0] == 200)

    def has_lost_its_token(self) -> bool:
        """As `reset-admin` warns that it may, if the ledger was out of reach."""
        return self.is_undated and self.is_restored and self.send("GET", "/v1/policy")[0] == 401

    def hire(self, clerk: str) -> None:
        self.ask("POST", "/v1/clerks", {"name": clerk, "roles": ["enter"]}, timeout_s=60)
        self.tokens[clerk] = self.ask("POST", f"/v1/clerks/{clerk}/token", timeout_s=60)[1]["token"]

    def set_policy(self) -> None:
        if self.party.approval_above is not None:
            policy = {"approval_above": to_text(self.party.approval_above)}
            assert self.ask("PUT", "/v1/policy", policy, timeout_s=60) == (200, policy)

    def credentials(self, clerk: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.tokens[clerk]}"}

    def ask(self, method: str, path: str, body: object = None, clerk: str = "admin",
            timeout_s: float = 4) -> tuple[int, Any]:
        """A body that is text is a spreadsheet. The first calls after a restore confirm it."""
        with self.confirming:
            self.is_restored = self.is_restored and not self.confirm_restore()
            if self.is_restored:
                return 503, {"error": {"code": "catching_up"}}
        return self.send(method, path, body, clerk, timeout_s)

    def send(self, method: str, path: str, body: object = None, clerk: str = "admin",
             timeout_s: float = 4) -> tuple[int, Any]:
        content = body if isinstance(body, str) else json.dumps(body) if body else ""
        status, text = self.server.ask(method, path, content.encode() or None, timeout_s,
                                       self.credentials(clerk))
        return status, json.loads(text or "{}")

    def read_balances(self, is_last: bool = False) -> BalanceRead | None:
        sent = time.monotonic()
        status, view = self.ask("GET", "/v1/balances")
        if status != 200:
            return None
        return self.tape.add(BalanceRead(
            self.party.name, self.name, sent, time.monotonic(), list(balances_in(view)),
            to_cents(view["available"]), view["pending"], is_last))

    def has_returned_all(self) -> bool:
        room = self.ask("GET", "/v1/balances")[1].get("reserved_room")
        payments = self.ask("GET", "/v1/payments?status=returning")[1].get("payments")
        return (room, payments) == ("0.00", [])

    def read_history(self, is_last: bool = False) -> HistoryRead | None:
        sent = time.monotonic()
        entries: list[Any] = []
        path = f"/v1/history?limit={1000 if is_last else NEWEST_PAGE}"
        status, page = self.ask("GET", path)
        while is_last and page.get("next_before"):
            entries += page["entries"]
            status, page = self.ask("GET", f"{path}&before={page['next_before']}")
        if status != 200:
            return None
        return self.tape.add(HistoryRead(self.party.name, self.name, sent, time.monotonic(),
                                         (entries + page["entries"])[::-1], is_last))

    def read_lines(self) -> LinesRead | None:
        status, book = self.ask("GET", "/v1/lines")
        return self.tape.add(LinesRead(self.party.name, book)) if status == 200 else None

    def read_statement(self, start: str = "", until: str = "",
                       is_filed: bool = False) -> StatementRead | None:
        period = {name: text for name, text in [("from", start), ("until", until)] if text}
        status, statement = self.ask("GET", f"/v1/statement?{urlencode(period)}")
        if status == LOST or status >= 500:
            return None
        read = self.tape.add(
            StatementRead(self.party.name, self.name, start, until, is_filed, statement))
        return read if status == 200 else None

    def events(self, after: int) -> Iterator[Any]:
        for line in self.server.lines(f"/v1/events?after={after}", self.credentials("admin"), 1):
            if line.startswith(b"data:"):
                yield json.loads(line.removeprefix(b"data:"))
