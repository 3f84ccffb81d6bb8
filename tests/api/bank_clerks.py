"""What the tests of who wires share: clerks with commands of their own, and a second copy."""

import csv
import json
import subprocess
import tomllib
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

from described import Client
from gate import Gate
from local_cluster import LocalCluster, eventually, is_ready, pledger, reserve_address
from promises.program import PLEDGER, configure

BANK = "bank-01"
MILL = "exporter-0001"


class Clerk(Client):
    """With a login file of its own, which leads to `address` if that is given."""

    def __init__(self, admin: Client, name: str, role: str = "enter", address: str = "") -> None:
        token = admin.hire(name, role).headers["Authorization"].removeprefix("Bearer ")
        login = admin.login_file.with_name(f"{name}.toml")
        login.write_text(f'wallet = "{address or admin.address}"\n'
                         f'authority = "authority.pem"\ntoken = "{token}"\n')
        super().__init__(login)

    def begin(self, *words: str | Path) -> subprocess.Popen[str]:
        return subprocess.Popen([PLEDGER, *words, "--login", self.login_file], text=True,
                                stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    def run(self, *words: str | Path, exits: int = 0) -> str:
        told = pledger(*words, "--login", self.login_file, exits=exits)
        return told.stdout + told.stderr

    def decide(self, decision: str, operation: str, payment: str) -> None:
        """As an approver. It returns once the request is final."""
        self(decision, {"requests": [{"operation": operation, "ref": payment}]})
        eventually(lambda: self("showRequest", operation=operation, ref=payment)["receipt"],
                   f"the {operation}'s outcome")

    def to_wire_by_result(self, upload: str) -> list[str]:
        """By the manual's rule for a file."""
        eventually(lambda: self("showImport", id=upload)["pending"] == 0, "the file")
        text = self("downloadImportResult", id=upload, format="csv").removeprefix("\ufeff")
        return [row["reference"] for row in csv.DictReader(text.splitlines())
                if row["status"] == "committed" and not row["reason"]]


def sheet_of(*payments: str) -> bytes:
    rows = "".join(f"{payment},accept,100,{MILL}\n" for payment in payments)
    return f"reference,operation,amount,counterparty\n{rows}".encode()


def ask_for(cluster: LocalCluster, ref: str, *banks: Client, payer: str = MILL) -> str:
    """Draws and pays 100.00, and gives the payment's id once each of `banks` has it."""
    told = pledger("wallet", "draw-and-pay", ref, "100", "--to", BANK, "--json", "--login",
                   cluster.login_file(payer))
    borrower = Client(cluster.login_file(payer))

    def payment() -> Any:
        return borrower("showRequest", operation="pay", ref=ref)["payment"]["id"]
    assert json.loads(told.stdout)["pay"]["status"] == "committed"
    eventually(payment, "the payment's id")
    for bank in banks:
        eventually(lambda: not bank.refusal("showPayment", id=payment())["code"], "the payment")
    return str(payment())


@contextmanager
def second_copy(cluster: LocalCluster) -> Iterator[tuple[Client, Gate]]:
    """The administrator of another copy of the bank's wallet, and its only way to the ledger."""
    first, folder = cluster.login_file(BANK).parent, cluster.folder / "second-copy"
    folder.mkdir()
    (folder / "seed").write_text(
        pledger("wallet", "seed", "--config", first / "wallet.toml").stdout)
    relay = tomllib.loads((cluster.folder / "cluster.toml").read_text())["relays"][0]
    address = reserve_address(cluster.ports)
    with closing(Gate(relay)) as gate:
        pledger("wallet", "restore", folder, "--seed-file", folder / "seed", "--passphrase-file",
                folder / "passphrase", "--charter", cluster.folder / "charter",
                "--relay", gate.address, "--relay-authority", first / "office-certificate.pem",
                "--relay-certificate", first / "member.pem", "--listen", address)
        configure(folder / "wallet.toml", proving_ms=20)
        with cluster.wallet_run_by_hand(folder):
            eventually(lambda: is_ready(address, folder), "the second copy")
            pledger("wallet", "confirm-restore", "--yes", "--login", folder / "admin.toml")
            yield Client(folder / "admin.toml"), gate
