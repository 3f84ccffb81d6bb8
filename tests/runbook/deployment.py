"""A consortium that is set up by following docs/operators/founding.md."""

import json
import re
import shutil
import ssl
import tempfile
from contextlib import ExitStack, closing
from http.client import HTTPSConnection
from pathlib import Path

from local_cluster import eventually, is_ready, reserve_address
from machine import Machine
from promises.program import PATIENCE_S

HOST = "127.0.0.1"


def as_logged(holder: str) -> str:
    return json.dumps(holder)[1:-1]


def told(printed: str, role: str, founder: Machine) -> str:
    """The line of `founders.txt` for the fingerprint that was printed when it made its keys."""
    (fingerprint,) = re.findall(r"(?:\w{4}-){7}\w{4}", printed)
    return f"{fingerprint}  {role}  {founder.variables['NAME']}\n"


def names_of(machines: list[Machine]) -> list[str]:
    return [machine.variables["NAME"] for machine in machines]


class Deployment:
    """Validators at three sites, two relays, the office, and the wallet of the bank `alder`."""

    def __init__(self, cleanup: ExitStack, validators: int) -> None:
        self.cleanup = cleanup
        self.folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="pledger-")))
        self.public = self.folder / "public"
        self.public.mkdir()
        self.validators = [self.add_validator(index) for index in range(validators)]
        self.relays = [self.add_machine(f"relay-{index}", OPERATOR=f"carrier-{index}",
                                        LISTEN=self.reserve_address(),
                                        METRICS_LISTEN=self.reserve_address())
                       for index in range(2)]
        self.office = self.add_machine("office")
        self.wallet = self.add_machine("alder", LISTEN=self.reserve_address())
        self.login: Path | None = None  # In place of the wallet's own.

    def reserve_address(self) -> str:
        return reserve_address(self.cleanup)

    def add_machine(self, name: str, **variables: str) -> Machine:
        machine = Machine(Path(tempfile.mkdtemp(dir=self.folder)), self.folder / f"{name}-safe",
                          **{"HOLDER": name} | variables | {"NAME": name, "HOST": HOST})
        self.cleanup.callback(machine.switch_off)
        return machine

    def add_validator(self, index: int) -> Machine:
        return self.add_machine(f"validator-{index}", OPERATOR=f"operator-{index}",
                                PEER_LISTEN=self.reserve_address(),
                                CLIENT_LISTEN=self.reserve_address())

    def set_up(self) -> None:
        self.found()
        for validator in self.validators:
            self.configure(validator)
            validator.follow("Start a new ledger")
        self.office.follow("Make the office's authority")
        shutil.copy(self.office.home / "office.crt", self.public)
        for relay in self.relays:
            self.issue("relay", relay)
            relay.follow("Start a relay")
        self.configure_wallet()
        self.wallet.follow("Start a wallet")
        self.await_wallet()

    def found(self) -> None:
        office, bank = self.office, self.wallet
        founders = [told(bank.follow("Make each member's keys", ROLE="bank"), "bank", bank)]
        for validator in self.validators:
            founders.append(told(validator.follow("Make each validator's keys"), "validator",
                                 validator))
        for founder in (bank, *self.validators):
            office.receive(*founder.home.glob("*.json"))
        drafted = office.follow("Draft the genesis", LEDGER="tessaly", CAPACITY="1000000")
        self.validators.sort(key=lambda each: drafted.index(each.variables["NAME"] + "\n"))
        (bank.home / "founders.txt").write_text("".join(founders))
        bank.receive(office.home / "draft.json")
        bank.follow("Take up each bank's share", SHARE="1000000")
        bank.follow("Assemble the genesis")
        for file in ("genesis", "charter"):
            shutil.copy(bank.home / file, self.public)
        for name, machines, variable in (("peers", self.validators, "PEER_LISTEN"),
                                         ("validators", self.validators, "CLIENT_LISTEN"),
                                         ("relays", self.relays, "LISTEN")):
            lines = [machine.variables[variable] + "\n" for machine in machines]
            (self.public / f"{name}.txt").write_text("".join(lines))

    def configure(self, validator: Machine) -> None:
        validator.receive(*self.public.iterdir())
        validator.follow("Configure a validator")

    def add_archive(self) -> Machine:
        archive = self.add_machine("archive", LISTEN=self.reserve_address(),
                                   METRICS_LISTEN=self.reserve_address(),
                                   OBJECTS=str(self.folder / "objects"))
        (self.public / "archives.txt").write_text(archive.variables["LISTEN"] + "\n")
        archive.receive(*self.public.iterdir())
        archive.follow("Start an archive")
        return archive

    def issue(self, kind: str, to: Machine) -> None:
        (to.home / f"{kind}.pem").unlink(missing_ok=True)
        to.follow("Request a certificate", KIND=kind)
        self.office.receive(to.home / f"{kind}.csr")
        self.office.follow(f"Issue a {kind}'s certificate", HOLDER=to.variables["HOLDER"],
                           OFFICE=self.reserve_address(),
                           OPERATOR=to.variables.get("OPERATOR", ""))
        to.receive(self.office.home / f"{kind}.crt", *self.public.iterdir())
        to.follow("Request a certificate", 1, KIND=kind)
        (self.office.home / f"{kind}.crt").unlink()

    def send_nonsense(self, relay: Machine, certificate: Path) -> int:
        """Gives the relay's HTTP status, or 0 if it has none."""
        tls = ssl.create_default_context(cafile=self.public / "office.crt")
        tls.load_cert_chain(certificate)
        with closing(HTTPSConnection(relay.variables["LISTEN"], context=tls)) as connection:
            try:
                connection.request("POST", "/v1/call/0", b"nonsense")
                return connection.getresponse().status
            except OSError:
                return 0

    def bar(self, certificate: Path, *holders: str) -> None:
        for relay in self.relays:
            (relay.home / "barred.txt").write_text("".join(
                f"{as_logged(one)} \r\n\n" for one in holders))
            relay.follow("Barring a certificate")
            eventually(lambda: self.send_nonsense(relay, certificate) == 403, "the bar")

    def configure_wallet(self, wallet: Machine | None = None) -> None:
        wallet = wallet or self.wallet
        self.issue("member", wallet)
        wallet.follow("Configure a wallet")
        wallet.run("sed -i 's/^proving_ms.*/proving_ms = 20/' /var/lib/pledger/*/wallet.toml")

    def enact_the_proposal(self, *other_signers: Machine) -> None:
        heading = "Signing and enacting a proposal"
        for bank in other_signers:
            bank.receive(self.wallet.home / "proposal.json")
            bank.follow(heading)
            self.wallet.receive(*bank.home.glob("*.signature"))
        self.wallet.follow(heading)
        self.wallet.follow(heading, 1)
        for bank in other_signers:
            (self.wallet.home / f"{bank.variables['NAME']}.signature").unlink()

    def draft_the_act(self, drafter: Machine, *options: str) -> str:
        Machine.followed.add(("Drafting the act", 0))
        return drafter.run(Machine.blocks["Drafting the act", 0].replace(
            "--out", " ".join([*options, "--out"])))

    def recover(self, validators: list[Machine], *options: str,
                other_signers: tuple[Machine, ...] = ()) -> str:
        """Gives what the draft printed."""
        said = self.enact_a_recovery(validators[0], *options, other_signers=other_signers)
        self.install_the_act(validators)
        return said

    def enact_a_recovery(self, drafter: Machine, *options: str,
                         other_signers: tuple[Machine, ...] = ()) -> str:
        said = self.draft_the_act(drafter, *options)
        self.sign_the_act(drafter, other_signers)
        return said

    def sign_the_act(self, drafter: Machine, other_signers: tuple[Machine, ...] = ()) -> None:
        for bank in (self.wallet, *other_signers):
            bank.receive(drafter.home / "recovery.act")
            bank.follow("Signing the act")
            drafter.receive(*bank.home.glob("*.recovery-signature"))
        drafter.follow("Signing the act", 1)
        shutil.copy(drafter.home / "recovery.act", self.folder)

    def install_the_act(self, validators: list[Machine]) -> None:
        for validator in validators:
            validator.receive(self.folder / "recovery.act")
            validator.follow("Installing the act")

    def admit_a_bank(self, name: str) -> Machine:
        bank = self.add_machine(name, LISTEN=self.reserve_address())
        bank.follow("Make each member's keys", ROLE="bank")
        self.wallet.receive(bank.home / f"{name}.member.json")
        self.wallet.follow("A bank leaves or joins", BANK=name)
        self.enact_the_proposal()
        self.configure_wallet(bank)
        bank.follow("Start a wallet")
        self.await_wallet(bank)
        return bank

    def ask_wallet(self, arguments: str) -> str:
        login = self.login or self.wallet.state / "wallet/admin.toml"
        return self.wallet.run(f'timeout {PATIENCE_S} "$PLEDGER" wallet {arguments} --json',
                               PLEDGER_LOGIN=str(login))

    def await_wallet(self, other: Machine | None = None) -> None:
        wallet = other or self.wallet
        eventually(lambda: is_ready(wallet.variables["LISTEN"], wallet.state / "wallet"),
                   "the wallet")
