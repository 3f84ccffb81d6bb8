"""A consortium founded as docs/operators/founding.md says, with a folder for each party."""

import json
import subprocess
import tempfile
from contextlib import ExitStack
from decimal import Decimal
from pathlib import Path
from typing import Any

from local_cluster import eventually, is_ready, pledger, reserve_address
from promises.program import configure, serve

SHARES = {"alder": "600000.00", "birch": "300000.00", "cedar": "100000.00"}
BANKS = list(SHARES)


class Consortium:
    """Three banks that each run a validator, and the exporter `mill`."""

    def __init__(self) -> None:
        self.cleanup = ExitStack()
        self.folder = Path(self.cleanup.enter_context(tempfile.TemporaryDirectory()))
        self.public = self.folder / "public"  # All that passes from one party to another.
        self.public.mkdir()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.peers = [reserve_address(self.cleanup) for _ in BANKS]
        self.validators = [reserve_address(self.cleanup) for _ in BANKS]
        self.wallets: dict[str, str] = {}

    def publish(self, file: Path, name: str) -> Path:
        (self.public / name).write_bytes(file.read_bytes())
        return self.public / name

    def make_keys(self, party: str, role: str) -> Path:
        keys = self.folder / party / "keys"
        pledger("member", "keys", "--dir", keys, "--name", party, "--role", role)
        return self.publish(keys / "member.json", f"{party}.member")

    def make_validator_keys(self, bank: str) -> Path:
        keys = self.folder / bank / "validator-keys"
        pledger("validator", "keys", "--dir", keys, "--name", f"{bank}-1", "--operator", bank)
        return self.publish(keys / "validator.json", f"{bank}.validator")

    def found(self, *options: str) -> None:
        members = [self.make_keys(bank, "bank") for bank in BANKS]
        members.append(self.make_keys("mill", "exporter"))
        validators = [self.make_validator_keys(bank) for bank in BANKS]
        draft = self.public / "draft.json"
        capacity = sum(Decimal(share) for share in SHARES.values())
        pledger("genesis", "draft", "--name=tessaly", f"--capacity={capacity}", "--out", draft,
                *options, "--members", *members, "--validators", *validators)
        openings = [self.public / f"{bank}.opening" for bank in BANKS]
        for bank, opening in zip(BANKS, openings):
            pledger("genesis", "open", draft, "--keys", self.folder / bank / "keys",
                    "--share", SHARES[bank], "--out", opening)
        for bank in BANKS:
            pledger("genesis", "assemble", draft, *openings, "--dir", self.folder / bank)
            self.start_validator(bank)
        self.publish(self.folder / BANKS[0] / "charter", "charter")
        for party in (*BANKS, "mill"):
            self.make_wallet(party)

    def start_validator(self, bank: str) -> None:
        index = BANKS.index(bank)
        config = self.folder / bank / "validator.toml"
        config.write_text('genesis = "genesis"\nkeys = "validator-keys"\ndata = "data"\n'
                          f'peers = {json.dumps(self.peers)}\ncores = 2\n'
                          f'peer_listen = "{self.peers[index]}"\n'
                          f'client_listen = "{self.validators[index]}"\n')
        pledger("validator", "init", "--config", config)
        self.spawn(f"{bank}-validator", "validator", config)

    def make_wallet(self, party: str, name: str | None = None) -> None:
        """Under another `name` it is a second copy, which restores from the seed."""
        name = name or party
        home = self.folder / name
        home.mkdir(exist_ok=True)
        self.wallets[name] = reserve_address(self.cleanup)
        pledger("wallet", "init", home / "wallet", "--seed-file", self.folder / party / "keys/seed",
                "--passphrase-file", home / "passphrase", "--charter", self.public / "charter",
                "--listen", self.wallets[name], "--validator", *self.validators)
        configure(home / "wallet/wallet.toml", proving_ms=50)
        self.start_wallet(name)

    def start_wallet(self, name: str) -> None:
        self.spawn(name, "wallet", self.folder / name / "wallet/wallet.toml")
        eventually(lambda: self.is_ready(name), f"the wallet of {name}")

    def is_ready(self, name: str) -> bool:
        assert self.processes[name].poll() is None, self.logs()
        return is_ready(self.wallets[name], self.folder / name / "wallet", may_be_outsider=True)

    def spawn(self, name: str, kind: str, config: Path) -> None:
        self.processes[name] = serve(kind, config, self.folder / f"{name}.log")

    def kill_wallet(self, name: str) -> None:
        self.processes[name].kill()
        self.processes[name].wait()

    def crash_wallet(self, name: str) -> None:
        self.kill_wallet(name)
        self.start_wallet(name)

    def confirm_restore(self, name: str) -> None:
        pledger("wallet", "confirm-restore", "--yes", "--login", self.login(name))

    def login(self, party: str) -> Path:
        return self.folder / party / "wallet/admin.toml"

    def ask(self, party: str, *arguments: str | Path, exits: int = 0) -> Any:
        """Runs a verb against the party's own wallet, and returns its JSON."""
        return json.loads(pledger(*arguments, "--login", self.login(party), "--json",
                                  exits=exits).stdout)

    def refusal(self, party: str, *arguments: str | Path) -> str:
        return str(pledger(*arguments, "--login", self.login(party), exits=1).stderr)

    def propose(self, *measure: str | Path) -> Path:
        proposal = self.public / "proposal.json"
        self.ask("alder", "govern", "propose", *measure, "--out", proposal)
        return proposal

    def sign(self, bank: str, proposal: Path) -> Path:
        self.ask(bank, "govern", "sign", proposal, "--out", self.public / f"{bank}.signature")
        return self.public / f"{bank}.signature"

    def carry(self, proposal: Path, by: str = "mill") -> None:
        self.ask(by, "govern", "enact", proposal, *(self.sign(b, proposal) for b in BANKS[:2]))

    def logs(self) -> str:
        return "".join(log.read_text() for log in self.folder.glob("*.log"))

    def close(self) -> None:
        with self.cleanup:
            for process in self.processes.values():
                process.terminate()
            if any([process.wait() for process in self.processes.values()]):
                raise AssertionError(self.logs())
