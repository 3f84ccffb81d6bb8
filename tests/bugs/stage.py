"""A local cluster whose parts start and stop singly, and the steps that many bugs' cases share."""

import json
import shutil
import ssl
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager
from datetime import datetime, timedelta, timezone
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

from clerk import (BANK, FIRM, Party, attempt, call, confirm_recovery, need, output_of, patiently,
                   within)
from gate import Gate
from local_cluster import LocalCluster, pledger, reserve_address, validator_name
from local_host import LocalHost
from promises.program import PATIENCE_S, configure, serve

__all__ = ["BANK", "BANKS_WALLET", "FIRM", "FIRMS_WALLET", "HISTORY_PATIENCE_S", "PASSWORD",
           "RELAY", "Party", "Stage", "attempt", "call", "confirm_recovery", "day", "moment",
           "need", "patiently", "within"]

RELAY, BANKS_WALLET, FIRMS_WALLET = "relays/00", f"wallets/{BANK}", f"wallets/{FIRM}"
PASSWORD = "a long enough password"
# Validators read and code their history at the lowest priority, so a busy machine starves that.
HISTORY_PATIENCE_S = 3 * PATIENCE_S


def moment(seconds_ahead: float = 0) -> str:
    return (datetime.now(timezone.utc) + timedelta(seconds=seconds_ahead)).strftime("%FT%TZ")


def day(days_ahead: int) -> str:
    return moment(days_ahead * 86_400)[:10]


class Host(LocalHost):
    """Its operator's commands wait out a passing refusal."""

    def operate(self, *words: str | Path, exits: int = 0) -> str:
        if exits:
            return super().operate(*words, exits=exits)
        return output_of("host", *words, "--login", self.folder / "operator.toml")


class Stage:
    """A part is named by its folder, such as `relays/00`."""

    def __init__(self, cleanup: ExitStack, options: Sequence[str], validators: int = 1,
                 relays: int = 1, banks: int = 1, exporters: int = 1) -> None:
        self.cleanup = cleanup
        self.cluster = LocalCluster(exporters, banks=banks, validators=validators,
                                    options=[f"--relays={relays}", *options])
        self.folder = self.cluster.folder
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        cleanup.enter_context(self.cluster.scratch)
        cleanup.enter_context(self.cluster.ports)
        cleanup.callback(lambda: self.kill(*self.processes))
        self.validators = [validator_name(number) for number in range(validators)]
        self.banks = [f"bank-{number + 1:02}" for number in range(banks)]
        self.addresses = [self.settings(part)["client_listen"] for part in self.validators]
        self.status_file = self.write(f'charter = "{self.folder}/charter"\n'
                                      f"validators = {json.dumps(self.addresses)}\n")
        for part in self.validators:
            self.configure(part, cores=2, warm_memory_mib=0)

    def new_path(self) -> Path:
        return Path(tempfile.mkdtemp(dir=self.folder.parent)) / "new"

    def write(self, text: str) -> Path:
        (file := self.new_path()).write_text(text)
        return file

    def new_address(self) -> str:
        return reserve_address(self.cluster.ports)

    def config(self, part: str) -> Path:
        return self.folder / part / f"{part.partition('s/')[0]}.toml"

    def settings(self, part: str) -> dict[str, Any]:
        return tomllib.loads(self.config(part).read_text())

    def configure(self, part: str, **settings: object) -> None:
        configure(self.config(part), **settings)

    def log(self, part: str) -> str:
        return (self.folder / part / "log").read_text()

    def ends_of_logs(self) -> str:
        return "\n".join(f"{log.parent.relative_to(self.folder)}: {line}"
                         for log in sorted(self.folder.glob("*/*/log"))
                         for line in log.read_text().splitlines()[-25:])

    def party(self, name: str) -> Party:
        return Party(self.cluster.login_file(name))

    @property
    def bank(self) -> Party:
        return self.party(BANK)

    @property
    def firm(self) -> Party:
        return self.party(FIRM)

    def start(self, *parts: str, prefix: Sequence[str] = ()) -> None:
        for part in parts:
            config = self.config(part)
            self.processes[part] = serve(config.stem, config, config.with_name("log"), prefix)

    def start_all(self) -> None:
        """Starts whatever is not running, and waits for the wallets."""
        parts = [f"{kind}/{folder.name}" for kind in ("validators", "relays", "wallets")
                 for folder in sorted(self.folder.glob(f"{kind}/*"))]
        self.start(*(part for part in parts if part not in self.processes))
        for folder in self.folder.glob("wallets/*"):
            need(lambda: self.party(folder.name).readiness() == "ready",
                 f"{folder.name} to be ready", HISTORY_PATIENCE_S)

    def stop(self, *parts: str) -> None:
        for part in parts:
            self.processes[part].terminate()
        for part in parts:
            self.processes[part].wait()
            del self.processes[part]

    def kill(self, *parts: str) -> None:
        for part in parts:
            self.processes[part].kill()
        self.stop(*parts)

    def spawn(self, *command: str | Path) -> subprocess.Popen[str]:
        """Runs it until the test ends at most."""
        process = self.cleanup.enter_context(subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
            text=True))
        self.cleanup.callback(process.kill)
        return process

    def gate_before(self, wallet: str) -> Gate:
        """Puts a gate between the wallet, which has yet to start, and its relay."""
        gate = Gate(self.settings(RELAY)["listen"])
        self.cleanup.callback(gate.close)
        self.configure(wallet, relays=[gate.address])
        return gate

    def take_image(self, part: str) -> Path:
        self.stop(part)
        shutil.copytree(self.folder / part, image := self.new_path())
        self.start(part)
        return image

    def put_back(self, part: str, image: Path) -> None:
        shutil.rmtree(self.folder / part)
        image.rename(self.folder / part)

    def host(self, name: str = "host", **settings: object) -> LocalHost:
        """Make it before the relays start."""
        host = Host(self.cluster, name, **settings)
        self.cleanup.callback(lambda: host.kill() if host.process else None)
        return host

    def start_with_host(self, **settings: object) -> LocalHost:
        host = self.host("host", **settings)
        self.start_all()
        host.start()
        return host

    def keys_of_founder(self, member: int) -> Path:
        """A folder with its `seed`. Banks come first."""
        folder = self.new_path().parent
        (folder / "seed").write_text((self.folder / "seeds").read_text().split()[member])
        return folder

    def make_wallet(self, name: str, keys: Path, verb: str = "init") -> str:
        part, like = f"wallets/{name}", self.folder / BANKS_WALLET
        pledger("wallet", verb, self.folder / part, "--seed-file", keys / "seed",
                "--passphrase-file", keys / "passphrase", "--listen", self.new_address(),
                "--charter", like / "charter", "--relay", *self.settings(BANKS_WALLET)["relays"],
                "--relay-authority", like / "office-certificate.pem",
                "--relay-certificate", like / "member.pem")
        self.configure(part, proving_ms=20)
        return part

    def start_firms_copy(self, name: str = "copy", verb: str = "restore") -> Party:
        """It is made from the seed, and confirmed."""
        self.start(self.make_wallet(name, self.keys_of_founder(len(self.banks)), verb))
        return self.confirm_restore(name)

    def reset_and_confirm(self, name: str) -> Party:
        self.stop(part := f"wallets/{name}")
        pledger("wallet", "reset-admin", "--config", self.config(part))
        self.start(part)
        return self.confirm_restore(name)

    def confirm_restore(self, name: str) -> Party:
        party = self.party(name)
        party.await_readiness("restored")
        party.catch_up()
        party.command("wallet", "confirm-restore", "--yes")
        return party

    def propose(self, *measure: str | Path) -> Path:
        self.bank.catch_up()
        self.bank.command("govern", "propose", *measure, "--out", proposal := self.new_path())
        return proposal

    def sign(self, bank: str, proposal: Path) -> Path:
        self.party(bank).catch_up()
        self.party(bank).command("govern", "sign", proposal, "--out", signature := self.new_path())
        return signature

    def carry(self, proposal: Path) -> None:
        self.bank.command("govern", "enact", proposal,
                          *(self.sign(bank, proposal) for bank in self.banks))

    def enact(self, *measure: str | Path) -> None:
        self.carry(self.propose(*measure))

    def make_joiners(self, *numbers: int) -> list[str | Path]:
        """Makes those validators' folders, and gives the options of the act that adds them."""
        options: list[str | Path] = []
        for number in numbers:
            part = validator_name(number)
            (folder := self.folder / part).mkdir()
            pledger("validator", "keys", "--dir", folder / "keys", f"--name=validator-{number:02}",
                    f"--operator=operator-{number:02}")
            shutil.copy(self.folder / "genesis", folder)
            shutil.copy(self.config(self.validators[0]), folder)
            peer, client = self.new_address(), self.new_address()
            self.configure(part, peer_listen=peer, client_listen=client)
            options += ["--add", folder / "keys/validator.json", peer, client]
        return options

    def status(self, *conditions: str) -> str:
        return attempt("status", "--config", self.status_file, *conditions).stdout

    def status_of(self, validator: str) -> Any:
        tls = ssl.create_default_context(cafile=self.folder / validator / "keys/authority.pem")
        address = self.settings(validator)["client_listen"]

        def ask() -> Any:
            if validator in self.processes and self.processes[validator].poll() is not None:
                raise ChildProcessError(f"{validator} has ended")
            with closing(HTTPSConnection(address, context=tls)) as connection:
                connection.request("GET", "/v1/status")
                return json.load(connection.getresponse())
        return patiently(ask)

    def await_level(self) -> None:
        """Until every founder has all that any of them has now, and its certificate."""
        now = [self.status_of(part) for part in self.validators]
        position, seal = (max(each[name] for each in now) for name in ("position", "seal"))
        need(lambda: all(each["position"] >= position and each["certified"] >= seal
                         for each in map(self.status_of, self.validators)), "level validators")

    def await_status(self, *conditions: str) -> None:
        pledger("status", "--config", self.status_file, f"--wait={PATIENCE_S}", *conditions)

    def draw_until_coded(self, *validators: str) -> None:
        """Until they have only shards of the first seals."""
        folders = [self.folder / part / "data" for part in validators]
        need(lambda: self.bank.commit("draw", f"INV-{time.monotonic_ns()}", "1")
             and all(any(data.glob("shard-*")) and not any(data.glob("seals-00000000000[12]"))
                     for data in folders), "coded history", HISTORY_PATIENCE_S)

    @contextmanager
    def lost_in_a_recovery(self) -> Iterator[None]:
        """Two of five validators miss the block. The rest are then lost, and the two recover."""
        few, most = self.validators[:2], self.validators[2:]
        self.await_status("--may-fail=2")
        self.bank.catch_up()
        time.sleep(1.5)
        self.await_level()
        self.stop(*few)
        yield
        time.sleep(2)
        self.kill(*most)
        self.recover(few)

    def recover(self, validators: Sequence[str], *options: str) -> None:
        self.install_a_recovery(validators, *options)
        self.start(*validators)

    def install_a_recovery(self, validators: Sequence[str], *options: str) -> None:
        """They have all stopped, and the first drafts the act with these options."""
        drafter, *others = validators
        self.start(*others)
        need(lambda: all(map(self.status_of, others)), "the other validators")
        act, charter = self.new_path(), self.folder / "charter"
        pledger("recovery", "draft", "--config", self.config(drafter), "--status", self.status_file,
                "--out", act, *options)
        signatures = [self.new_path() for _ in self.banks]
        for bank, signature in enumerate(signatures):
            pledger("recovery", "sign", act, "--charter", charter, "--keys",
                    self.keys_of_founder(bank), "--out", signature)
        pledger("recovery", "enact", act, *signatures, "--charter", charter)
        self.stop(*others)
        for part in validators:
            pledger("recovery", "install", act, "--config", self.config(part))
