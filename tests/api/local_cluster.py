"""A real cluster for tests, run by the `pledger` that the environment variable PLEDGER names."""

import errno
import json
import re
import shutil
import socket
import ssl
import subprocess
import tempfile
import tomllib
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

from promises.crew import wait_until
from promises.program import IS_LIGHT, PATIENCE_S, PLEDGER, run_exiting

SOURCE = Path(__file__).parents[2]


def eventually(holds: Callable[[], object], what: str) -> None:
    if not wait_until(holds, PATIENCE_S):
        raise AssertionError(f"gave up waiting for {what}")


def await_leader(read_status: Callable[[], Any]) -> int:
    """A busy machine may hold an election at any moment, and a status then names no leader."""
    named: list[int | None] = []

    def names_one() -> bool:
        named.append(read_status().get("leader"))
        return named[-1] is not None
    eventually(names_one, "a leader")
    assert named[-1] is not None
    return named[-1]


def pledger(*arguments: str | Path, exits: int = 0) -> subprocess.CompletedProcess[str]:
    return run_exiting(exits, PLEDGER, *arguments)


def validator_name(validator: int) -> str:
    return f"validators/{validator:02}"


def reserve_address(cleanup: ExitStack, port: int = 0) -> str:
    """A bound socket that never listens keeps the port from all but our own server."""
    holder = cleanup.enter_context(socket.socket())
    holder.bind(("127.0.0.1", port))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return f"127.0.0.1:{holder.getsockname()[1]}"


def reserve_two_addresses(cleanup: ExitStack) -> str:
    """The first of two ports in a row, as a member of a wallet group needs."""
    while True:
        with suppress(OSError, OverflowError):
            first = reserve_address(cleanup)
            reserve_address(cleanup, int(first.partition(":")[2]) + 1)
            return first


def group_status(address: str, authority: Path) -> Any:
    """A member's /groupz, or nothing if it is silent."""
    tls = ssl.create_default_context(cafile=authority)
    with closing(HTTPSConnection(address, context=tls, timeout=2)) as connection:
        try:
            connection.request("GET", "/groupz")
            return json.load(connection.getresponse())
        except OSError:
            return {}


def is_ready(wallet_address: str, wallet_folder: Path, may_be_outsider: bool = False) -> bool:
    """A wallet whose party has yet to be admitted, or is locked, is as ready as it can be."""
    tls = ssl.create_default_context(cafile=wallet_folder / "authority.pem")
    with closing(HTTPSConnection(wallet_address, context=tls)) as connection:
        try:
            connection.request("GET", "/readyz")
            response = connection.getresponse()
            return response.status == 200 or (
                may_be_outsider and response.read() in (b"not_a_member\n", b"locked\n"))
        except OSError:
            return False


class LocalCluster:
    """Validators, banks, and exporters that each have a limit of 1,000,000.00."""

    def __init__(self, exporters: int, proving_ms: int = 20, banks: int = 1, validators: int = 3,
                 options: Sequence[str] = (), program: str = PLEDGER) -> None:
        self.program = program
        self.scratch = tempfile.TemporaryDirectory(prefix="pledger-")
        self.folder = Path(self.scratch.name) / "cluster"
        self.ports = ExitStack()
        if IS_LIGHT and "--relays=0" not in options:
            options = [*options, "--light"]
        while True:
            self.run("lay-out", f"--validators={validators}", f"--banks={banks}",
                     f"--exporters={exporters}", f"--proving-ms={proving_ms}", *options)
            if self.reserve_ports():
                break
            shutil.rmtree(self.folder)

    def reserve_ports(self) -> bool:
        """Another test could lay its cluster out on ports that ours is not listening on yet. It
        may have done so already, since the command that chose them has ended."""
        settings = "".join(file.read_text() for file in self.folder.rglob("*.toml"))
        try:
            for port in set(re.findall(r"127\.0\.0\.1:(\d+)", settings)):
                reserve_address(self.ports, int(port))
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
            self.ports.close()
            return False
        return True

    def run(self, verb: str, *options: str) -> str:
        return run_exiting(0, self.program, "cluster", verb, self.folder, *options).stdout

    def status(self) -> Any:
        return json.loads(self.run("status", "--json"))

    def login_file(self, party: str) -> Path:
        return self.folder / "wallets" / party / "admin.toml"

    def login(self, party: str) -> dict[str, str]:
        return tomllib.loads(self.login_file(party).read_text())

    def rebuild_wallet(self, party: str) -> None:
        """Deletes the party's store, so that its wallet starts from the seed and the ledger."""
        folder = self.login_file(party).parent
        self.run("stop", "--only", f"wallets/{party}")
        for file in folder.glob("data/wallet.db*"):
            file.unlink()
        pledger("wallet", "reset-admin", "--config", folder / "wallet.toml")
        self.run("start", "--only", f"wallets/{party}")

    @contextmanager
    def wallet_run_by_hand(self, folder: Path) -> Iterator[None]:
        """For a wallet that will not be ready, which `cluster start` would wait for."""
        command = [PLEDGER, "wallet", "run", "--config", str(folder / "wallet.toml")]
        with (folder / "log").open("a") as log, subprocess.Popen(command, stderr=log) as wallet:
            try:
                yield
            finally:
                wallet.terminate()

    def logs(self) -> str:
        return "".join(log.read_text() for log in self.folder.glob("*/*/log"))

    def close(self) -> None:
        with self.scratch, self.ports:
            self.run("stop")


@contextmanager
def running_cluster(exporters: int, proving_ms: int = 20) -> Iterator[LocalCluster]:
    with closing(LocalCluster(exporters, proving_ms)) as cluster:
        cluster.run("start")
        yield cluster
