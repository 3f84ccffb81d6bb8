"""A real `pledger host` beside a local cluster."""

import json
import socket
import subprocess
import tomllib
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from unittest import mock

from described import Client
from local_cluster import LocalCluster, eventually, pledger, reserve_address
from promises.program import configure, serve

DOMAIN = "host.localhost"


def look_up(host: str, *more: Any, usual: Any = socket.getaddrinfo) -> Any:
    """Browsers and pledger know that such names mean this machine, and the C library does not."""
    return usual("127.0.0.1" if host.endswith(".localhost") else host, *more)


mock.patch("socket.getaddrinfo", look_up).start()


def reserve_for_host(cleanup: ExitStack) -> tuple[str, str]:
    """For clerks and for metrics. A group's members meet on the port after those."""
    while True:
        with suppress(OSError, OverflowError):
            first = reserve_address(cleanup)
            port = int(first.partition(":")[2])
            reserve_address(cleanup, port + 2)
            return first, reserve_address(cleanup, port + 1)


class LocalHost:
    """Make it before the cluster starts, since the relays must know of it."""

    def __init__(self, cluster: LocalCluster, name: str = "host", **settings: object) -> None:
        self.cluster, self.ports = cluster, cluster.ports
        self.home = cluster.folder / "hosts" / name
        self.folder = self.home / "host"
        self.backups = self.home / "backups"
        self.backups.mkdir(parents=True)
        self.listen, self.metrics_listen = reserve_for_host(self.ports)
        self.process: subprocess.Popen[bytes] | None = None
        pledger("certificate", "issue", self.home / "member.pem", "--name", name,
                "--authority", cluster.folder / "office.pem")
        self.relays = []
        for file in cluster.folder.glob("relays/*/relay.toml"):
            relay = tomllib.loads(file.read_text())
            configure(file, hosts=[*relay["hosts"], name])
            self.relays.append(relay["listen"])
        settings = {"metrics_listen": self.metrics_listen, "proving_ms": 20, "threads": 2,
                    "provers": 4, "linger_ms": 200} | settings
        self.options: list[str | Path] = [
            "--domain", DOMAIN, "--listen", self.listen,
            "--passphrase-file", self.home / "passphrase", "--backup-folder", self.backups,
            "--charter", cluster.folder / "charter", "--relay", ",".join(self.relays),
            "--relay-authority", cluster.folder / "relays/00/office-certificate.pem",
            "--relay-certificate", self.home / "member.pem",
            *(f"--set={key}={value}" for key, value in settings.items())]
        pledger("host", "init", self.folder, *self.options)

    def start(self, *prefix: str, awaits: str = "/readyz") -> None:
        process = self.process = serve("host", self.folder / "host.toml", self.home / "log", prefix)
        eventually(lambda: process.poll() is not None
                   or self.watch(awaits) in ("ready\n", "live\n"), "the host")
        assert process.poll() is None, self.log()

    def kill(self) -> None:
        assert self.process and self.process.poll() is None, self.log()
        self.process.kill()
        self.process.wait()
        self.process = None

    def close(self) -> None:
        if self.process:
            self.process.terminate()
            assert self.process.wait() == 0, self.log()
            self.process = None

    def log(self) -> str:
        return (self.home / "log").read_text()

    def watch(self, path: str) -> str:
        with closing(HTTPConnection(self.metrics_listen)) as connection:
            try:
                connection.request("GET", path)
                return connection.getresponse().read().decode()
            except OSError:
                return ""

    def metric(self, name: str) -> float:
        return float(self.watch("/metrics").split(f"\npledger_host_{name} ")[1].split()[0])

    def await_all_asleep(self) -> None:
        eventually(lambda: self.metric("wallets_open") == 0, "every wallet to close")

    def operate(self, *words: str | Path, exits: int = 0) -> str:
        done = pledger("host", *words, "--login", self.folder / "operator.toml", exits=exits)
        return done.stderr if exits else done.stdout

    def members(self) -> dict[str, Any]:
        listed = json.loads(self.operate("members", "--json"))["members"]
        return {member["label"]: member for member in listed}

    def seed_of_founder(self, member: int) -> Path:
        file = self.home / f"seed-{member}"
        file.write_text((self.cluster.folder / "seeds").read_text().split()[member])
        return file

    def add(self, label: str, seed: Path, *options: str | Path) -> Client:
        login = self.home / f"{label}.toml"
        self.operate("add", label, "--seed-file", seed, "--out", login, *options)
        client = Client(login)
        eventually(lambda: client.refusal("showBalances")["code"] != "catching_up", label)
        return client


def call(client: Client, method: str, path: str, body: object = None,
         **headers: str) -> tuple[int, Any]:
    """For calls that the description does not allow. Signing in makes the client a browser."""
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    with closing(client.connect()) as connection:
        connection.request(method, path, data, client.headers | headers)
        response = connection.getresponse()
        kind = response.headers.get_content_type()
        raw = b"" if kind == "text/event-stream" else response.read()
        answer = json.loads(raw) if kind == "application/json" else raw
        if path == "/v1/session" and method == "POST" and response.status == 200:
            client.headers = {"Cookie": response.headers["Set-Cookie"].partition(";")[0],
                              "X-CSRF-Token": answer["csrf_token"],
                              "Content-Type": "application/json"}
        return response.status, answer


def stranger_at(host: LocalHost, label: str, kind: type[Client] = Client) -> Client:
    client = kind(host.folder / "operator.toml")
    client.address = f"{label}.{client.address}"
    del client.headers["Authorization"]
    return client


def order(ref: str, amount: str = "1", operation: str = "draw", **more: str) -> dict[str, str]:
    return {"operation": operation, "ref": ref, "amount": amount, **more}
