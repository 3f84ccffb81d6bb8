"""A member whose seed keeps leaking. It is locked and gets a new key, and a thief uses the old."""

import itertools
import json
import time
from collections.abc import Callable
from pathlib import Path

from promises.clerks import REF_MARK
from promises.council import ROUTES, Council
from promises.parties import Party, to_text
from promises.program import PLEDGER, run
from promises.record import Locked, Theft
from promises.wallets import Wallet

MOST_NEW_KEYS = 10


class KeyChanges:
    def __init__(self, council: Council, folder: Path, seeds: list[str],
                 make_wallet: Callable[[Party, str], Wallet]) -> None:
        """It adds each new seed to `seeds`, and `make_wallet` takes the last of them."""
        self.council, self.folder, self.make_wallet = council, folder, make_wallet
        self.office = next(office for office in council.offices if office.party.changes_keys)
        self.seeds = seeds
        self.stolen: Wallet | None = None
        self.thefts = (f"{REF_MARK}-theft-{number}" for number in itertools.count())

    def make_keys(self) -> dict[str, object]:
        party = self.office.party
        keys = self.folder / f"{party.name}-keys-{len(self.seeds) + 1}"
        replaced = keys.with_suffix(".replaced")
        replaced.write_text(
            self.council.require(self.office, "POST", "/v1/disclosure/viewing-key")["viewing_key"])
        run(PLEDGER, "member", "keys", "--dir", keys, "--name", party.name, "--role", "exporter",
            "--replaces", replaced)
        self.seeds.append((keys / "seed").read_text())
        return {"action": "new-key", "key": json.loads((keys / "new-key.json").read_text())}

    def steal(self) -> None:
        """With the seed that was locked last."""
        if wallet := self.stolen:
            ref = next(self.thefts)
            view = wallet.ask("POST", "/v1/requests?wait=1",
                              {"operation": "draw", "ref": ref, "amount": to_text(1)})[1]
            wallet.tape.add(Theft(wallet.party.name, ref, view.get("status", "")))
            wallet.read_history()
            wallet.read_statement()

    def change(self) -> None:
        """The new wallet may start before the act. It is killed once while it reads its past."""
        if len(self.seeds) == MOST_NEW_KEYS:
            return
        council, office, dice = self.council, self.office, self.council.dice
        start = time.monotonic()
        if dice.random() < 0.5:
            council.require(office, "POST", f"{ROUTES}/lock")
        else:
            council.carry({"action": "lock", "member": office.party.name})
        old = self.stolen = office.wallets[0]
        self.steal()
        measure = self.make_keys()
        new = self.make_wallet(office.party, f"key-{len(self.seeds)}")
        new.store, new.tokens = 1, dict.fromkeys(old.tokens, new.tokens["admin"])
        if dice.random() < 0.5:
            new.start()
        council.carry(measure, office)
        new.start()
        time.sleep(dice.uniform(0, 1))
        new.kill()
        new.start()
        office.wallets[0] = new
        council.require(office, "GET", "/v1/balances")
        council.tape.add(Locked(office.party.name, start, time.monotonic()))
        old.read_history()
