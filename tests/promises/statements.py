"""An accountant who files one statement after another, and asks again for earlier ones."""

import random
from datetime import datetime, timedelta, timezone

from promises.wallets import Wallet

AROUND_NOW_S = 0.5


class Accountant:
    def __init__(self, wallets: list[Wallet], dice: random.Random) -> None:
        self.wallets, self.dice = wallets, dice
        self.filed: list[tuple[str, str]] = []

    def file_next(self, until: str = "") -> bool:
        """It starts where the last one stopped, at any copy of the wallet."""
        start = self.filed[-1][1] if self.filed else ""
        if start and until and until < start:
            until = ""
        read = self.dice.choice(self.wallets).read_statement(start, until, is_filed=True)
        if read:
            self.filed.append((read.statement["from"], read.statement["until"]))
        return bool(read)

    def ask_again(self, wallet: Wallet) -> None:
        if self.filed:
            wallet.read_statement(*self.dice.choice(self.filed))

    def work(self) -> None:
        """A period that ends about now is the one that a wallet could close too soon."""
        from_now = timedelta(seconds=self.dice.uniform(-AROUND_NOW_S, AROUND_NOW_S))
        end = datetime.now(timezone.utc) + from_now
        until = end.isoformat(timespec="milliseconds").replace("+00:00", "Z")
        self.file_next(self.dice.choice(["", until]))
        self.ask_again(self.dice.choice(self.wallets))
