"""A client of the validators that does what no wallet would: double spends, old roots, resends."""

import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

from promises.chain import PARTS, WINDOW, Header
from promises.crew import Crew, wait_until
from promises.forge import Forged, forge, fresh_key, fresh_nullifiers
from promises.record import Made
from promises.validators import VERDICTS, Validators
from promises.wire import FORMAT, FORMATS

MAX_CALLS_AT_ONCE = 200
RESENDS_A_MOVE = 2
STATUS_READS_A_SECOND = 60


class RawClient:
    def __init__(self, validators: Validators, first_seal: int, seed: int) -> None:
        self.validators = validators
        self.dice = random.Random(seed)
        self.crew = Crew(validators.tape)
        self.callers = ThreadPoolExecutor(MAX_CALLS_AT_ONCE)
        self.free_callers = threading.Semaphore(MAX_CALLS_AT_ONCE)
        self.first_seal = first_seal
        self.roots: list[str] = []
        self.format = FORMAT  # Of the newest seal that it has read.
        self.earlier: list[Forged] = []
        self.unsettled: dict[str, Forged] = {}  # Those that no validator is holding now.

    def start(self, moves_a_second: float) -> None:
        while not self.roots:
            self.follow()
        self.crew.repeat(self.follow, 0.01)
        pause_s = max(0.2, len(self.validators.ids) / STATUS_READS_A_SECOND)
        for place in range(len(self.validators.ids)):
            self.crew.repeat(partial(self.watch, place), pause_s)
        self.crew.repeat(self.move, 1 / moves_a_second)

    def finish(self, patience_s: float) -> None:
        """Stops making transactions, and resends each until it has a final answer."""
        self.crew.finish()
        self.callers.shutdown()

        def resend_all() -> bool:
            with ThreadPoolExecutor(MAX_CALLS_AT_ONCE // 10) as callers:
                list(callers.map(self.call, list(self.unsettled.values())))
            return not self.unsettled
        wait_until(resend_all, patience_s)

    def head(self) -> int:
        return self.first_seal + len(self.roots) - 1

    def follow(self) -> None:
        source = self.dice.choice(self.validators.likely_ready())
        for scan in self.validators.feed(source, self.head() + 1, 16, 0, timeout_s=1.5):
            header = Header.read(scan)
            if header.format in FORMATS:  # An aged ledger's filler may be older.
                self.format = header.format
            self.roots.append(header.root)

    def watch(self, place: int) -> None:
        validator = self.validators.ids[place]
        newest = self.validators.status(validator).get("seal", 0)
        if newest >= self.first_seal:
            older = self.dice.randint(self.first_seal, newest)
            self.validators.feed(validator, self.dice.choice([older, newest, newest + 1]), 1,
                                 self.dice.randrange(len(PARTS)))

    def call(self, forged: Forged | None) -> None:
        validator = self.dice.choice(self.validators.ids)
        if forged is None:
            self.validators.call(validator)
        elif self.validators.call(validator, forged.made.id, forged.body).answer in [
                *VERDICTS, "invalid"]:
            self.unsettled.pop(forged.made.id, None)
        elif forged.made.is_resent:
            self.unsettled[forged.made.id] = forged

    def send(self, forged: Forged | None) -> None:
        """To any validator, sound or not, without waiting for its answer."""
        self.free_callers.acquire()
        called = self.callers.submit(self.crew.guarded, partial(self.call, forged))
        called.add_done_callback(lambda _: self.free_callers.release())

    def draft(self, age: int = 0) -> Made:
        anchor = max(self.head() - age, self.first_seal)
        return Made("", anchor, self.roots[anchor - self.first_seal], fresh_nullifiers(),
                    format=self.format)

    def submit(self, draft: Made, copies: int = 1) -> None:
        forged = forge(self.validators.genesis, draft)
        self.validators.tape.add(forged.made)
        if draft.is_resent:
            self.earlier.append(forged)
        for _ in range(copies):
            self.send(forged)

    def move(self) -> None:
        self.dice.choice([
            self.send_once, self.send_once, self.send_copies, self.race_for_a_nullifier,
            self.race_for_a_counter, self.use_an_old_root, self.use_an_old_root, self.send_flawed,
            self.spend_again, self.resend, self.race_for_a_key, self.use_a_key_again])()
        self.send(None)
        for identity in list(self.unsettled)[:RESENDS_A_MOVE]:
            if forged := self.unsettled.pop(identity, None):
                self.send(forged)

    def send_once(self) -> None:
        draft = self.draft()
        draft.is_resent = False
        self.submit(draft)

    def send_copies(self) -> None:
        self.submit(self.draft(), copies=3)

    def submit_spending(self, nullifier: str) -> None:
        draft = self.draft(self.dice.randrange(3))
        draft.nullifiers[self.dice.randrange(len(draft.nullifiers))] = nullifier
        self.submit(draft)

    def race_for_a_nullifier(self) -> None:
        nullifier = fresh_nullifiers()[0]
        for _ in range(3):
            self.submit_spending(nullifier)

    def race_for_a_counter(self) -> None:
        counter = "race " + os.urandom(8).hex()
        for draft in [self.draft() for _ in range(3)]:
            draft.counter, draft.cap = counter, 2
            self.submit(draft)

    def race_for_a_key(self) -> None:
        key = fresh_key()
        for _ in range(2):
            self.submit(replace(self.draft(self.dice.randrange(3)), key=key))

    def use_a_key_again(self) -> None:
        """One that is about to expire, under the oldest roots, or else one of any age."""
        expiring = [one for one in self.earlier if abs(self.head() - one.made.anchor - WINDOW) <= 2]
        if earlier := self.dice.choice([expiring, self.earlier]):
            draft = self.draft(self.dice.choice([0, WINDOW - 2, WINDOW - 1]))
            self.submit(replace(draft, key=self.dice.choice(earlier).made.key))

    def use_an_old_root(self) -> None:
        self.submit(self.draft(self.dice.randint(WINDOW - 3, WINDOW)))

    def send_flawed(self) -> None:
        draft = self.draft()
        flaw = self.dice.choice(["proof", "repeat", "transcript", "root"])
        if flaw == "root":
            draft.root = os.urandom(32).hex()
        else:
            draft.flaw = flaw
        if flaw == "repeat":
            draft.nullifiers[-1] = draft.nullifiers[0]
        self.submit(draft, copies=2)

    def spend_again(self) -> None:
        if self.earlier:
            self.submit_spending(self.dice.choice(self.dice.choice(self.earlier).made.nullifiers))

    def resend(self) -> None:
        if self.earlier:
            self.send(self.dice.choice(self.dice.choice([self.earlier, self.earlier[-20:]])))
