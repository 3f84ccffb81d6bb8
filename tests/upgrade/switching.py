"""What the test of the switch shares with its rehearsal on an earlier release."""

import shutil
from pathlib import Path

from described import Client
from local_cluster import eventually, pledger

NEW_FORMAT = 4


def enact_switch(*banks: Client) -> None:
    proposal = banks[0].login_file.with_name("proposal.json")
    signatures = [bank.login_file.with_name("signature") for bank in banks]
    first = f"--login={banks[0].login_file}"
    pledger("govern", "propose", "new-format", str(NEW_FORMAT), "--out", proposal, first)
    for bank, signature in zip(banks, signatures):
        pledger("govern", "sign", proposal, "--out", signature, "--login", bank.login_file)
    pledger("govern", "enact", proposal, *signatures, first)


def await_switch(wallet: Client) -> None:
    eventually(lambda: wallet("showGovernance")["ledger_format"] == NEW_FORMAT, "the switch")


def switch_if_older(bank: Client) -> None:
    """The newest release's fixtures have the new format already."""
    if bank("showGovernance")["ledger_format"] < NEW_FORMAT:
        enact_switch(bank)
    await_switch(bank)


def choose_light_feed(wallet: Path) -> None:
    """An earlier release's file lacks the setting."""
    config = wallet / "wallet.toml"
    config.write_text(f'feed = "light"\n{config.read_text()}')


def await_light_feed(wallet: Client) -> None:
    """It begins only after the switch."""
    eventually(lambda: wallet("showSession")["feed"] == "light", "the light feed")


def put_back(backup: Path, wallet: Path) -> None:
    """As the runbook does, once the wallet has stopped."""
    config = f"--config={wallet / 'wallet.toml'}"
    shutil.copytree(backup, wallet / "restored")
    pledger("wallet", "check", "--backup", wallet / "restored", config)
    shutil.rmtree(wallet / "data")
    (wallet / "restored").rename(wallet / "data")
    pledger("wallet", "reset-admin", "--restored", config)


def confirm_restore(wallet: Client) -> None:
    pledger("wallet", "confirm-restore", "--yes", "--login", wallet.login_file)


def books_of(wallet: Client) -> list[object]:
    """All that a restored wallet must show as the original did."""
    books: list[object] = [wallet("listLines")]
    entries = wallet("showHistory")["entries"]
    while entries:
        books += [(one["sequence"], one["ref"], one["balances"]) for one in entries]
        entries = wallet("showHistory", before=entries[-1]["sequence"])["entries"]
    return books
