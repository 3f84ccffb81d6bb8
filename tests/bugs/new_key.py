"""A staged party's steps from its old wallet to the wallet of a new key."""

import subprocess
from pathlib import Path

from local_cluster import pledger
from stage import BANK, Party, Stage, attempt, need


class Move:
    def __init__(self, stage: Stage, party: str, hosted_login: Path | None = None,
                 seed: Path | None = None) -> None:
        self.stage, self.name, self.old = stage, party, f"wallets/{party}"
        self.logins = {party: hosted_login} if hosted_login else {}
        self.seed = seed or stage.write(
            pledger("wallet", "seed", "--config", stage.config(self.old)).stdout)
        self.viewing_key, self.act = stage.new_path(), stage.new_path()
        self.ask(party, "disclose", "key", "--out", self.viewing_key)

    def ask(self, wallet: str, *words: str | Path) -> None:
        pledger(*words, "--login", self.logins.get(wallet, self.stage.cluster.login_file(wallet)))

    def make_keys(self) -> Path:
        pledger("member", "keys", "--dir", keys := self.stage.new_path(), "--name", self.name,
                "--role", self.name.partition("-")[0], "--replaces", self.viewing_key)
        return keys

    def consent(self, keys: Path) -> None:
        self.ask(self.name, "govern", "propose", "new-key", keys / "new-key.json",
                 "--out", self.act)
        self.ask(self.name, "govern", "consent", self.act)

    def enact(self) -> None:
        self.ask(BANK, "govern", "sign", self.act, "--out", signature := self.stage.new_path())
        self.ask(BANK, "govern", "enact", self.act, signature)

    def make_wallet(self, keys: Path) -> None:
        self.new = self.stage.make_wallet("new", keys)
        self.stage.configure(self.new, feed=self.stage.settings(self.old)["feed"])

    def carry(self, seed: Path | None = None,
              store: Path | None = None) -> subprocess.CompletedProcess[str]:
        return attempt("member", "carry-store", store or self.stage.folder / self.old / "data",
                       "--config", self.stage.config(self.new),
                       "--old-seed-file", seed or self.seed)

    def confirm(self) -> Party:
        """The new wallet must be running."""
        party = self.stage.party("new")
        need(lambda: party("showBalances"), "the new wallet", 3600)
        self.ask("new", "wallet", "confirm-restore", "--yes")
        return party
