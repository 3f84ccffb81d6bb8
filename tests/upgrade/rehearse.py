"""Upgrades a running cluster of the last release by the changelog's steps, while clerks draw.

scripts/rehearse-upgrade runs it, with that release's program as the argument.
"""

import json
import sys
import time
import tomllib
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest import mock

from clerk import Party
from described import Client
from loan_history import History
from local_cluster import LocalCluster, eventually, pledger, reserve_address
from local_host import LocalHost
from promises.program import PLEDGER, configure, run, serve
from steady_load import ask, steady_load
from switching import NEW_FORMAT, await_light_feed, books_of, confirm_restore, put_back

BANKS = ["bank-01", "bank-02", "bank-03"]
GROUP = BANKS[1]
EXPORTERS = LIGHT, FULL, LATE, ASLEEP = [f"exporter-{number:04}" for number in range(1, 5)]
# These borrow from the first bank. One is upgraded before it, and one after it.
BORROWERS = EARLY_BORROWER, LATE_BORROWER = ["exporter-0005", "exporter-0006"]
HOSTED = "exporter-0007"
VALIDATORS = [f"validators/{one:02}" for one in range(5)]
RELAYS = ["relays/00", "relays/01"]


class Rehearsal(unittest.TestCase):
    old_program = ""

    def test_no_request_fails_and_all_that_is_old_still_works(self) -> None:
        self.start_the_last_release()
        self.keep_old_things()
        with ExitStack() as clerks:
            self.loads = {party: clerks.enter_context(steady_load(self, party, clerks=4))
                          for party in (GROUP, LIGHT, FULL, HOSTED)}
            with steady_load(self, LATE, clerks=4) as self.loads[LATE]:
                self.all_go_on_after("the last release has started")
                self.cluster.program = PLEDGER
                self.upgrade_the_parts()
            del self.loads[LATE]
            self.switch_with_one_wallet_late()
            self.restart(f"wallets/{ASLEEP}")
            for party in (LIGHT, ASLEEP):
                await_light_feed(self.wallet(party))
            self.all_go_on_after("the last wallet's upgrade")
            archive = self.start_an_archive()
        self.check_old_things()
        self.check_the_archive(archive)
        self.host.close()
        self.cluster.run("stop")
        pledger("audit", self.cluster.folder / VALIDATORS[0] / "data",
                "--genesis", self.cluster.folder / "genesis")

    def start_the_last_release(self) -> None:
        members = len(BANKS) + len(EXPORTERS) + len(BORROWERS)  # The hosted one comes after these.
        self.cluster = self.enterContext(closing(LocalCluster(
            members + 1 - len(BANKS), 200, len(BANKS), len(VALIDATORS),
            ["--light", f"--group={GROUP}", f"--wallets={members}"], self.old_program)))
        configure(self.login_file(FULL).with_name("wallet.toml"), feed="full")
        with (mock.patch("local_cluster.PLEDGER", self.old_program),
              mock.patch("promises.program.PLEDGER", self.old_program)):
            self.host = self.enterContext(closing(LocalHost(self.cluster)))
            self.cluster.run("start")
            self.host.start()
            self.host.add(HOSTED, self.host.seed_of_founder(members))
        self.addresses = [self.settings_of(one)["client_listen"] for one in VALIDATORS]
        self.status_file = self.cluster.folder / "status.toml"
        self.status_file.write_text(run(
            self.old_program, "config", "status", f"charter={self.cluster.folder / 'charter'}",
            f"validators={','.join(self.addresses)}"))
        self.grants = 0
        self.histories = []
        for seed, party in enumerate(BORROWERS):
            ask(self, BANKS[0], "grant", party, "1000000", "--to", party)
            self.histories.append(History(Party(self.login_file(BANKS[0])),
                                          Party(self.login_file(party)), party, seed))

    def config_of(self, validator: str) -> Path:
        return self.cluster.folder / validator / "validator.toml"

    def settings_of(self, validator: str) -> dict[str, Any]:
        return tomllib.loads(self.config_of(validator).read_text())

    def login_file(self, party: str) -> Path:
        return self.host.home / f"{party}.toml" if party == HOSTED else (
            self.cluster.login_file(party))

    def wallet(self, party: str) -> Client:
        return Client(self.cluster.login_file(party))

    def restart(self, *parts: str) -> None:
        self.cluster.run("stop", "--only", *parts)
        self.cluster.run("start", "--only", *parts)

    def status(self, *options: str) -> str:
        return pledger("status", "--config", self.status_file, "--wait=600", *options).stdout

    def restart_in_turn(self, validator: str) -> str:
        self.status("--may-fail=1")
        self.restart(validator)
        return self.status("--ready", validator.replace("s/", "-"))

    def all_go_on_after(self, step: str) -> None:
        """Every clerk gets answers, every exporter a grant, and the bank their payments. Both
        sides of each line agree on its loans."""
        began = time.monotonic()
        counts = {party: len(load) for party, load in self.loads.items()}
        eventually(lambda: all(len(self.loads[party]) > count + 8
                               for party, count in counts.items()), f"draws after {step}")
        print(f"Draws go on {time.monotonic() - began:.1f} s after {step}.", flush=True)
        self.grants += 1
        for party in EXPORTERS:
            ask(self.cluster, BANKS[0], "grant", f"{party}-{self.grants}", "10", "--to", party)
            if party in counts:
                paid = ask(self.cluster, party, "pay", f"P-{self.grants}", "1", "--to", BANKS[0])
                self.assertEqual(paid["status"], "committed")
        for history in self.histories:
            history.play(steps=5)
            history.check_loans_agree(f"after {step}")

    def keep_old_things(self) -> None:
        self.backups = {}
        for party in EXPORTERS:
            login = self.cluster.login_file(party)
            run(self.old_program, "wallet", "draw", "OLD", "500", "--login", login)
            for kind, *what in (["receipt", "draw", "OLD"], ["extract"]):
                run(self.old_program, "disclose", kind, *what, "--out", login.with_name(kind),
                    "--login", login)
            made = Path(run(self.old_program, "wallet", "backup", "--login", login).strip())
            self.backups[party] = made.rename(login.with_name("old-backup"))
        self.cluster.run("stop", "--only", f"wallets/{ASLEEP}")

    def upgrade_the_parts(self) -> None:
        for count, validator in enumerate(VALIDATORS, 1):
            said = self.restart_in_turn(validator)
            is_last = count == len(VALIDATORS)
            self.assertEqual("Those that answer run release" in said, is_last, said)
            if count == 2 or is_last:
                self.all_go_on_after(f"the upgrade of {count} validators")
        for relay in RELAYS:
            self.restart(relay)
        self.all_go_on_after("the relays' upgrade")
        for parties in ([LIGHT, EARLY_BORROWER], [*BANKS, f"{GROUP}@1", f"{GROUP}@2"],
                        [FULL, LATE_BORROWER]):
            self.restart(*(f"wallets/{party}" for party in parties))
            self.all_go_on_after(f"the upgrade of {', '.join(parties)}")
        self.host.close()
        self.host.start()
        self.all_go_on_after("the host's upgrade")

    def draw_until_told_to_upgrade(self) -> int:
        """Gives the number of the draw that had no answer."""
        serial = 0
        with self.assertRaisesRegex(RuntimeError, "install the newest release"):
            while True:
                serial += 1
                ask(self.cluster, LATE, "draw", f"LATE-{serial}", "1")
        return serial

    def approve_the_switch(self) -> None:
        def govern(bank: str, *words: str | Path) -> str:
            return pledger("govern", *words, "--login", self.login_file(bank)).stdout

        proposal = self.cluster.folder / "proposal.json"
        govern(BANKS[0], "propose", "new-format", str(NEW_FORMAT), "--out", proposal)
        posted = json.loads(govern(BANKS[0], "post", proposal, "--json"))["hash"]
        for bank in (BANKS[0], GROUP):
            eventually(lambda: posted in govern(bank, "agenda", "--json"), "the post")
            govern(bank, "approve", posted)
        eventually(lambda: f"ledger_format  {NEW_FORMAT}" in govern(BANKS[0], "show"), "the switch")

    def switch_with_one_wallet_late(self) -> None:
        drawn = Decimal(ask(self.cluster, LATE, "balances")["drawn"])
        with ThreadPoolExecutor() as clerk:
            last = clerk.submit(self.draw_until_told_to_upgrade)
            self.approve_the_switch()
            self.all_go_on_after("the act")
        self.restart(f"wallets/{LATE}")
        ask(self.cluster, LATE, "draw", f"LATE-{last.result()}", "1")
        self.assertEqual(ask(self.cluster, LATE, "balances")["drawn"], str(drawn + last.result()))

    def start_an_archive(self) -> Path:
        """Gives its configuration file."""
        folder = self.cluster.folder / "archive"
        (folder / "objects").mkdir(parents=True)
        listen, metrics_listen = (reserve_address(self.cluster.ports) for _ in range(2))
        config = folder / "archive.toml"
        config.write_text(pledger(
            "config", "archive", f"genesis={self.cluster.folder / 'genesis'}", "data=data",
            "folder=objects", f"validators={','.join(self.addresses)}", f"listen={listen}",
            f"metrics_listen={metrics_listen}").stdout)
        self.addCleanup(self.enterContext(serve("archive", config, folder / "log")).terminate)
        for validator in VALIDATORS:
            file = self.config_of(validator)
            file.write_text(f'archives = ["{listen}"]\n{file.read_text()}')
            pledger("validator", "check", "--config", file)
            self.restart_in_turn(validator)
        self.all_go_on_after("the naming of an archive")
        return config

    def check_the_archive(self, config: Path) -> None:
        """It must hold the seals of both formats."""
        newest = max(one["seal"] for one in json.loads(self.status("--json"))["validators"])
        eventually(lambda: int(pledger("archive", "check", "--config", config).stdout
                               .split()[-1].rstrip(".")) >= newest, "the archive")
        print(pledger("audit", "--archive", config.with_name("objects"),
                      "--genesis", self.cluster.folder / "genesis").stdout, end="")

    def check_old_things(self) -> None:
        for party in EXPORTERS:
            folder, limit = self.cluster.login_file(party).parent, 1_000_000 + 10 * self.grants
            for kind in ("receipt", "extract"):
                pledger("disclose", f"check-{kind}", folder / kind,
                        "--login", self.cluster.login_file(BANKS[2]))
            eventually(lambda: self.wallet(party)("showBalances")["limit"] == f"{limit}.00",
                       "every grant")
            books = books_of(self.wallet(party))
            self.cluster.run("stop", "--only", f"wallets/{party}")
            put_back(self.backups[party], folder)
            self.cluster.run("start", "--only", f"wallets/{party}")
            self.assertEqual(books_of(wallet := self.wallet(party)), books)
            confirm_restore(wallet)
            self.assertTrue(ask(self.cluster, party, "draw", "OLD", "500")["repeat"])
            ask(self.cluster, party, "draw", "EVERY-NOTE", wallet("showBalances")["available"])
            self.assertEqual(wallet("showBalances")["drawn"], f"{limit}.00")
            ask(self.cluster, party, "repay", "EVERY-NOTE", wallet("showBalances")["cash"])


if __name__ == "__main__":
    Rehearsal.old_program = sys.argv.pop(1)
    unittest.main()
