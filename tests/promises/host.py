"""A `pledger host`, and the wallets that it runs. The checks take each for an ordinary wallet."""

import json
import time
import tomllib
from collections.abc import Sequence
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

from promises.groups import AnyMember, Trio
from promises.https import Server
from promises.parties import Party
from promises.processes import Part, Place
from promises.program import PLEDGER, configure, run
from promises.record import Start, Tape
from promises.wallets import IN_FORCE, Wallet, settings_for

DOMAIN = "host.test"
NAME = "check-host"
# So short that wallets close between calls, and that a fault finds a backup under way.
LINGER_MS = 100
BACKUP_INTERVAL_MS = 2000
SIGNS_IN = {"name": "at-the-page", "password": "a long enough password"}
SESSIONS_TRIED = 3


class Host(Part):
    def __init__(self, layout: Path, folder: Path, place: Place, tape: Tape,
                 proving_ms: int) -> None:
        super().__init__("host", folder, place, tape)
        self.name = "the host"
        self.wallets: list[HostedWallet] = []
        self.places = [place]
        (folder / "backups").mkdir(parents=True)
        for relay in layout.glob("relays/*/relay.toml"):
            configure(relay, hosts=[NAME])
        settings = {"metrics_listen": f"{place.host}:{place.port + 1}", "threads": 2, "provers": 4,
                    "proving_ms": proving_ms, "linger_ms": LINGER_MS,
                    "backup_interval_ms": BACKUP_INTERVAL_MS,
                    "mail_backup_interval_ms": 3 * BACKUP_INTERVAL_MS}
        self.options = [*settings_for(self, NAME, layout), "--domain", DOMAIN, "--backup-folder",
                        folder / "backups", *(f"--set={key}={to}" for key, to in settings.items())]
        self.make("init")

    def make(self, verb: str) -> None:
        """With `rebuild`, its data comes from the backups. Either makes new certificates."""
        self.config.unlink(missing_ok=True)
        run(PLEDGER, "host", verb, self.folder, *self.options)
        self.authority = (self.folder / "authority.pem").read_text()
        for wallet in self.wallets:
            wallet.server.tls.load_verify_locations(cadata=self.authority)

    def servers_of(self, name: str) -> list[Server]:
        return [Server(str(place), self.authority, f"{name}:{place.port}") for place in self.places]

    def operators_headers(self) -> dict[str, str]:
        token = tomllib.loads((self.folder / "operator.toml").read_text())["token"]
        return {"Authorization": f"Bearer {token}"}

    def operate(self, method: str, path: str, body: object = None) -> Any:
        """What the `pledger host` commands send. It gives None unless that was done."""
        status, text = AnyMember(self.servers_of(DOMAIN)).ask(
            method, f"/v1/host/members{path}", None if body is None else json.dumps(body).encode(),
            60, self.operators_headers())
        return json.loads(text) if status == 200 else None

    def members(self) -> list[dict[str, Any]]:
        return list((self.operate("GET", "") or {}).get("members", []))

    def has_backed_all_up(self) -> bool:
        return not any(self.data.glob("members/*/**/changed"))

    def start(self) -> None:
        for wallet in self.wallets if self.process is None else []:
            self.tape.add(Start(wallet.name, time.monotonic()))
        super().start()


class HostGroup(Trio):
    """The host's wallets and its operator then call any member."""

    def __init__(self, host: Host, places: Sequence[Place]) -> None:
        self.name = host.name
        self.form(host, places)
        host.places += places
        for wallet in host.wallets:
            wallet.servers = host.servers_of(f"{wallet.party.name}.{DOMAIN}")
            wallet.server = AnyMember(wallet.servers)

    def groupz(self, number: int) -> bytes:
        place = self.members[number].place
        with (suppress(OSError, HTTPException),
              closing(HTTPConnection(place.host, place.port + 1, timeout=1)) as monitor):
            monitor.request("GET", "/groupz")
            return monitor.getresponse().read()
        return b""

    def is_whole(self) -> bool:
        """Every member has every store, too."""
        return super().is_whole() and not any(status.get(sign, True) for status in self.statuses()
                                              for sign in ("cannot_open_at", "fetching_at"))


class HostedWallet(Wallet):
    """It has no process, so stopping it does nothing."""

    def __init__(self, party: Party, folder: Path, host: Host) -> None:
        super().__init__(party, folder, host.place, host.tape, is_a_copy=False)
        self.host, self.log = host, host.log
        self.servers = host.servers_of(f"{party.name}.{DOMAIN}")
        self.server = self.servers[0]
        self.cookies: list[str] = []  # Empty for a sign-in whose answer was lost.
        host.wallets.append(self)

    def hire_for_the_page(self) -> None:
        hired = self.ask("POST", "/v1/clerks", SIGNS_IN | {"roles": ["view"]}, timeout_s=60)
        assert hired[0] in (201, *IN_FORCE), hired

    def sign_in(self) -> None:
        status, _, cookie = self.server.call("POST", "/v1/session", json.dumps(SIGNS_IN).encode(),
                                             4, {"Content-Type": "application/json"})
        self.cookies.append(cookie if status == 200 else "")

    def try_sessions(self, server: Server) -> None:
        """Only the newest, since a clerk's seventeenth session ends the first."""
        for cookie in filter(None, self.cookies[-SESSIONS_TRIED:]):
            status = server.ask("GET", "/v1/session", None, 0.5, {"Cookie": cookie})[0]
            self.knocked("session", status)

    def operate(self, action: str, **body: str) -> bool:
        answer = self.host.operate("POST", f"/{self.party.name}/{action}", body)
        if answer and "token" in answer:
            self.take_token(answer["token"])
        return answer is not None

    def make(self, layout: Path, proving_ms: int, new_seed: str = "") -> None:
        assert self.operate("add", seed=self.write_seed(layout, new_seed).read_text())
        self.is_restored = self.must_refuse = False  # It has no past.

    def start(self) -> None:
        pass
