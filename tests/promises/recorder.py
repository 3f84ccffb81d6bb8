"""Drives clerks and the raw client against a running cluster, then lets everything settle."""

import base64
import math
import mmap
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from promises.chain import PARTS, Header
from promises.clerks import REF_MARK, Office
from promises.council import Council
from promises.crew import Crew, wait_until
from promises.groups import Group
from promises.host import Host, HostedWallet, HostGroup
from promises.joining import Joining
from promises.lending import Lending
from promises.new_keys import KeyChanges
from promises.parties import (BORROWERS, HOSTED, LENDER, LIGHT, PARTIES, PLANTED_AMOUNT, Party,
                              to_text)
from promises.payments import decide_a_payment
from promises.processes import Place
from promises.program import configure
from promises.raw_client import RawClient
from promises.record import Calendar, Calm, Mishap, Note, Replicated, Search, Tape
from promises.sign_on import Provider, Visitors
from promises.validators import Validators
from promises.wallets import Wallet
from promises.wire import counted, number
from promises.wiring import BANKS, PaymentHub

RECORD_FILE = "record.jsonl"
LEDGER_FILE = "ledger"
RESTORED = "restored"  # Ends the name of a wallet that was made after the last answer.
PLANTED = [REF_MARK.encode(), REF_MARK.upper().encode(), REF_MARK.encode().hex().encode(),
           base64.b64encode(REF_MARK.encode()[:12]), str(PLANTED_AMOUNT).encode(),
           to_text(PLANTED_AMOUNT).encode(), number(PLANTED_AMOUNT)]
PATIENCE_ONCE_FAILED_S = 10
# In a calm no request may stay open longer than this.
SOON_S = 30
QUIET_S = 1  # Several times the gap between seals.


def search(file: Path) -> Search:
    if file.stat().st_size == 0:
        return Search(str(file))
    with file.open("rb") as opened, mmap.mmap(opened.fileno(), 0, prot=mmap.PROT_READ) as data:
        return Search(str(file), [repr(value) for value in PLANTED if data.find(value) >= 0])


class Recorder:
    def __init__(self, layout: Path, folder: Path, seed: int, proving_ms: int, patience_s: float,
                 place_wallet: Callable[[Path], Place] = lambda _: Place.on_loopback()) -> None:
        folder.mkdir(parents=True)
        self.layout, self.folder, self.seed = layout, folder, seed
        self.proving_ms, self.patience_s, self.place_wallet = proving_ms, patience_s, place_wallet
        self.tape = Tape(folder / RECORD_FILE)
        self.validators = Validators(layout, self.tape)
        self.wallets: list[Wallet] = []
        self.new_seeds: list[str] = []  # Of the party that changes its keys.
        self.clerks = Crew(self.tape)
        self.host: Host | None = None  # Only a mixed run has these two.
        self.lending: Lending | None = None
        self.hubs: list[PaymentHub] = []
        self.visitors: list[Visitors] = []
        self.joining: Joining | None = None  # Only with a host's group.
        self.began = time.monotonic()
        self.tape.add(Calendar(time.time() - time.monotonic()))

    def note(self, text: str) -> None:
        note = self.tape.add(Note(time.monotonic(), text))
        print(f"{note.time - self.began:6.1f} s  {text}", flush=True)

    def expect(self, holds: Callable[[], object], what: str) -> None:
        if not wait_until(holds, self.patience_s):
            self.tape.add(Mishap(f"waited {self.patience_s:g} s in vain for {what}"))
            self.patience_s = min(self.patience_s, PATIENCE_ONCE_FAILED_S)

    def together(self, jobs: Iterable[Callable[[], object]]) -> None:
        crew = Crew(self.tape)
        for job in jobs:
            crew.start(job)
        crew.finish()

    def mix(self) -> None:
        """Gives the run loans, and light and hosted wallets. Call it before the relays start."""
        folder = self.folder / "host"
        self.host = Host(self.layout, folder, self.place_wallet(folder), self.tape, self.proving_ms)

    def make_wallet(self, party: Party, copy: str) -> Wallet:
        """The one that is restored at the end, by which the others are judged, is never mixed."""
        folder, host = self.folder / f"{party.name}-{copy}", copy != RESTORED and self.host
        wallet = (HostedWallet(party, folder, host) if host and party.name in HOSTED
                  else Wallet(party, folder, self.place_wallet(folder), self.tape,
                              is_a_copy=party.wallets > 1 or copy == RESTORED))
        wallet.make(self.layout, self.proving_ms, *self.new_seeds[-1:] * party.changes_keys)
        if host and party.name in LIGHT:
            configure(wallet.config, feed="light")
        self.wallets.append(wallet)
        return wallet

    def open_wallets(self, copies: list[tuple[Party, str]]) -> list[Wallet]:
        wallets: dict[tuple[Party, str], Wallet] = {}

        def open_one(party: Party, copy: str) -> None:
            wallet = wallets[party, copy] = self.make_wallet(party, copy)
            wallet.start()
            self.expect(wallet.is_ready, f"{wallet.name} to catch up")
        self.together(partial(open_one, *copy) for copy in copies)
        return [wallets[copy] for copy in copies]

    def survey(self) -> list[int]:
        """The newest seal of each validator that is ready."""
        self.together(partial(self.validators.status, one) for one in self.validators.ids)
        statuses = [self.validators.statuses.get(one, {}) for one in self.validators.ids]
        return [status["seal"] for status in statuses if status.get("ready")]

    def open_offices(self) -> None:
        self.expect(self.survey, "a validator to be ready")
        self.first_seal = max(self.survey())
        parties = PARTIES + ([LENDER, *BORROWERS] if self.host else [])
        wallets = self.open_wallets([(party, str(copy)) for party in parties
                                     for copy in range(party.wallets)])
        offices = [Office(party, [one for one in wallets if one.party == party], self.seed)
                   for party in parties]
        self.offices, self.loan_offices = offices[:len(PARTIES)], offices[len(PARTIES):]
        self.together(partial(wallet.hire, clerk) for office in offices
                      for wallet in office.wallets for clerk in office.clerks)
        self.together(wallet.set_policy for wallet in wallets)
        self.together(partial(self.expect, office.meet, f"{office.party.name}'s copies to meet")
                      for office in self.offices if len(office.wallets) > 1)

    def form_group(self, party: str) -> Group:
        """Its members are left for the caller to start."""
        office = next(office for office in self.offices if office.party.name == party)
        wallet = office.wallets[0]
        group = Group(wallet, [self.place_wallet(wallet.folder) for _ in range(2)])
        self.wallets[self.wallets.index(wallet)] = office.wallets[0] = group
        return group

    def form_host_group(self, host: Host) -> HostGroup:
        """Its members are left for the caller to start."""
        self.together(wallet.hire_for_the_page for wallet in host.wallets)
        self.joining = Joining(host, self.seed)
        return HostGroup(host, [self.place_wallet(host.folder) for _ in range(2)])

    def open_hubs(self) -> None:
        self.hubs = [PaymentHub(office.wallets[0]) for office in self.offices
                     if office.party.name in BANKS]
        self.together(partial(self.expect, hub.set_up, f"the hub of {hub.wallet.name}")
                      for hub in self.hubs)

    def open_sign_on(self, host: str) -> None:
        """At each wallet that is a group, since those lose no store. They must reach `host`."""
        groups = [wallet for wallet in self.wallets if isinstance(wallet, Group)]
        if groups:
            provider = Provider(self.folder, host)
            self.visitors = [Visitors(wallet, provider) for wallet in groups]
        self.together(partial(self.expect, one.set_up, f"the sign-on of {one.wallet.name}")
                      for one in self.visitors)

    def start(self, moves_a_second: float) -> None:
        self.raw_client = RawClient(self.validators, self.first_seal, self.seed)
        self.raw_client.start(moves_a_second)
        for office in self.offices:
            if not office.party.only_files:
                self.clerks.start(office.begin)
                self.clerks.repeat(office.enter_and_leave, 0.4)
            self.clerks.repeat(office.read, 0.05)
            self.clerks.repeat(office.follow_events, 0.2)
            self.clerks.repeat(office.accountant.work, 0.5)
            if not office.party.bank:
                self.clerks.repeat(partial(decide_a_payment, office.wallets, office.dice), 0.3)
                self.clerks.repeat(office.change_a_line, 0.5)
            elif not office.party.only_files and office.party.approval_above is None:
                self.clerks.repeat(office.ask_for_money, 0.7)
            for clerk in office.clerks:
                self.clerks.repeat(partial(office.work, clerk), 0)
        for wallet in self.wallets:
            if is_group := len(wallet.servers) > 1:
                self.tape.add(Replicated(wallet.name))
                self.clerks.repeat(wallet.hire_and_remove, 0.2)
            for server in wallet.servers:
                self.clerks.repeat(partial(wallet.try_ended_tokens, server),
                                   0.05 if is_group else 0.3)
            if is_group and isinstance(wallet, HostedWallet):
                self.clerks.repeat(wallet.sign_in, 2)
                for server in wallet.servers:
                    self.clerks.repeat(partial(wallet.try_sessions, server), 0.2)
        for hub in self.hubs:
            self.clerks.repeat(hub.work, 0.3)
        for visitors in self.visitors:
            self.clerks.repeat(visitors.come_and_go, 0.3)
        if self.joining:
            self.clerks.repeat(self.joining.step, 5)
        if self.loan_offices:
            self.lending = Lending(self.loan_offices, self.tape, self.seed)
        # The lender has a vote. Its borrowers are left out, so that no act bars their draws.
        self.council = Council(self.offices + self.loan_offices[:1], self.tape, self.seed)
        changes = KeyChanges(self.council, self.folder, self.new_seeds, self.make_wallet)
        self.council.crew.start(partial(self.council.sit, changes.change,
                                        lambda: self.raw_client.format))
        self.clerks.repeat(changes.steal, 0.3)
        self.note("recording")

    @contextmanager
    def calm(self) -> Iterator[None]:
        """Between two faults. It lasts until the open requests have ended or are overdue, since the
        next fault could heal a stall. A party that may be locked is not waited for."""
        start = time.monotonic()
        spared = [party.name for party in PARTIES if party.changes_keys]
        due = {wait for wait, party in self.tape.open_waits.copy().items() if party not in spared}
        yield
        wait_until(lambda: due.isdisjoint(self.tape.open_waits.copy()),
                   start + SOON_S - time.monotonic())
        self.tape.add(Calm(start, time.monotonic()))

    def finish(self) -> None:
        """Every fault must be over."""
        self.note("settling")
        self.tape.add(Calm(time.monotonic(), math.inf))
        self.council.finish(self.patience_s)
        if self.hubs:  # So that even the shortest run has a case.
            self.expect(lambda: any(hub.wired for hub in self.hubs), "a hub's first wire")
        for office in self.offices:
            office.give_up_at = time.monotonic() + self.patience_s
        self.clerks.finish()
        if self.joining:
            self.clerks.guarded(self.joining.finish)
            self.note(f"{len(self.joining.firms)} firms have joined the host")
        if self.lending:
            self.finish_lending(self.lending)
        logs = [wallet.log for wallet in self.wallets]
        self.close_replaced_wallets()
        with self.tape.waiting("", "the raw client's transactions"):
            self.raw_client.finish(self.patience_s)
        with self.tape.waiting("", "the requests that nobody asks after"):
            self.expect(self.wallets_are_idle, "the wallets to have nothing pending")
        self.together(office.come_back for office in self.offices)
        time.sleep(QUIET_S)
        self.expect(lambda: all(wallet.has_returned_all() for wallet in self.wallets),
                    "the banks to return what is beyond their lines")
        time.sleep(QUIET_S)
        self.together(partial(self.expect, hub.close_books, f"the orders of {hub.wallet.name}")
                      for hub in self.hubs)
        self.together(office.draw_everything for office in self.offices)
        self.note("restoring each wallet from its seed")
        restored = self.open_wallets([(party, RESTORED) for party in PARTIES])
        self.together(partial(office.repeat_the_oldest, wallet)
                      for office, wallet in zip(self.offices, restored))
        self.read_wallets()
        self.close()
        self.copy_ledger()
        for file in [self.folder / LEDGER_FILE, *logs, *(wallet.log for wallet in restored)]:
            self.tape.add(search(file))

    def finish_lending(self, lending: Lending) -> None:
        lending.finish(self.patience_s)
        with self.tape.waiting("", "the borrowers' refunds and repayments"):
            self.expect(lending.is_at_rest, "the borrowers to refund and repay")
        restored = self.open_wallets([(office.party, RESTORED) for office in self.loan_offices])
        self.together(partial(lending.read_books, wallet) for wallet in lending.wallets + restored)

    def close_replaced_wallets(self) -> None:
        in_use = [wallet for office in self.offices for wallet in office.wallets]
        self.together(wallet.stop for wallet in self.wallets if wallet not in in_use)
        self.wallets = in_use

    def close(self) -> None:
        self.together(wallet.stop for wallet in self.wallets)

    def wallets_are_idle(self) -> bool:
        reads = [wallet.read_balances() for wallet in self.wallets]
        return all(read and read.pending == 0 for read in reads)

    def read_wallets(self) -> None:
        def newest(wallet: Wallet) -> object:
            read = wallet.read_history()
            return read and (wallet.party, read.entries[-1]["receipt"]["position"])
        self.expect(lambda: len({newest(wallet) for wallet in self.wallets}) == len(PARTIES),
                    "the copies of each wallet to reach the same entry")
        self.together(partial(self.read_wallet, wallet) for wallet in self.wallets)
        self.together(partial(self.close_books, office) for office in self.offices)

    def read_wallet(self, wallet: Wallet) -> None:
        self.expect(partial(wallet.read_history, True), f"the history of {wallet.name}")
        self.expect(partial(wallet.read_balances, True), f"the balances of {wallet.name}")
        self.expect(wallet.read_lines, f"the lines of {wallet.name}")
        self.expect(wallet.read_statement, f"the statement of {wallet.name}")

    def close_books(self, office: Office) -> None:
        self.expect(office.accountant.file_next, f"the last statement of {office.party.name}")
        if read := office.wallets[0].read_history():
            self.expect(partial(office.has_followed_to, read.entries[-1]["sequence"]),
                        f"the last event of {office.party.name}")

    def copy_ledger(self) -> None:
        everyone = self.validators.ids
        self.expect(lambda: len(self.survey()) == len(everyone), "every validator to be ready")
        self.together(partial(self.validators.status, one, True) for one in everyone)
        # Others may still be writing, so the end is fixed first.
        end = max(status.get("position", 0) for status in self.validators.statuses.values())
        self.note("copying the ledger")
        seal, reached = self.first_seal, 0
        newest = max(status.get("seal", 0) for status in self.validators.statuses.values())
        with (self.folder / LEDGER_FILE).open("wb") as copy:
            def copy_more() -> bool:
                nonlocal seal, reached
                source = self.raw_client.dice.choice(self.validators.likely_ready())
                parts = [self.validators.fetch(source, seal, 32, part, timeout_s=30)
                         for part in range(len(PARTS))]
                for files in zip(*parts):
                    copy.writelines(map(counted, files))
                    seal, reached = seal + 1, Header.read(files[0]).end
                return all(parts)
            while (seal <= newest or reached < end) and wait_until(copy_more, self.patience_s):
                pass
        if seal <= newest or reached < end:
            self.tape.add(Mishap(f"no validator served seal {seal}, so the ledger's copy is short"))
        self.last_seal = seal - 1
