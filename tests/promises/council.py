"""The banks' approvers. They pass one act after another, by files or by posts on the ledger."""

import math
import random
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

from promises.clerks import Office
from promises.crew import Crew
from promises.https import LOST
from promises.parties import to_cents
from promises.record import AgendaRead, Enacted, GovernanceRead, Proposed, Tape, TotalRead
from promises.wire import FORMAT

Body = dict[str, Any]
ROUTES = "/v1/governance"
# A wallet whose clock is behind says `too_soon` of a period's end.
ASK_AGAIN = ["not_signed_in", "restored", "too_soon"]


class Council:
    def __init__(self, offices: list[Office], tape: Tape, seed: int) -> None:
        self.offices, self.tape = offices, tape
        self.banks = [office for office in offices if not office.party.bank]
        self.dice = random.Random(f"{seed} council")
        self.crew = Crew(tape)
        self.patience_s = math.inf  # For each call, until the faults are over.

    def finish(self, patience_s: float) -> None:
        """It ends the measure in hand, so that nobody stays locked, suspended or frozen."""
        self.patience_s = patience_s
        self.crew.finish()

    def persist(self, attempt: Callable[[], Any], what: str) -> Any:
        waited_s = 0.0
        while waited_s < self.patience_s:
            began = time.monotonic()
            if outcome := attempt():
                return outcome
            time.sleep(0.2)
            waited_s += (time.monotonic() - began) * (self.patience_s < math.inf)
        raise TimeoutError(f"waited in vain for {what}")

    def insist(self, office: Office, method: str, path: str, body: Body | None = None) -> Any:
        """Sends it to any copy of the wallet, until one gives an answer of its own."""
        def ask() -> Any:
            status, view = self.dice.choice(office.wallets).ask(method, path, body, timeout_s=30)
            is_lost = status == LOST or status >= 500
            return not is_lost and view.get("error", {}).get("code") not in ASK_AGAIN and view
        return self.persist(ask, f"{office.party.name} to answer {method} {path}")

    def require(self, office: Office, method: str, path: str, body: Body | None = None) -> Any:
        view = self.insist(office, method, path, body)
        assert "error" not in view, (office.party.name, path, view)
        return view

    def show(self) -> Any:
        sent = time.monotonic()
        view = self.require(self.dice.choice(self.offices), "GET", ROUTES)
        return self.tape.add(GovernanceRead(sent, view)).view

    def voters(self) -> tuple[list[Office], int]:
        """The check's banks that have a vote, in any order, and how many make a majority."""
        names = self.show()["banks"]
        voters = [office for office in self.banks if office.party.name in names]
        return self.dice.sample(voters, len(voters)), len(names) // 2 + 1

    def propose(self, measure: Body, consenting: Office | None = None) -> tuple[int, Body]:
        """The act's id, and the body that names the proposal in later calls."""
        sent = time.monotonic()
        view = self.require(self.dice.choice(self.banks), "POST", f"{ROUTES}/proposals", measure)
        act = self.tape.add(Proposed(view["act"], measure["action"], sent, time.monotonic())).act
        if consenting:
            view = self.require(consenting, "POST", f"{ROUTES}/consents",
                                {"proposal": view["proposal"]})
        return act, {"proposal": view["proposal"]}

    def sign(self, proposal: Body, banks: Sequence[Office]) -> Body:
        return proposal | {"signatures": [
            self.require(bank, "POST", f"{ROUTES}/signatures", proposal)["signature"]
            for bank in banks]}

    def enact(self, signed: Body) -> None:
        """If its first answer was lost, the next is a refusal, so the ledger has the last word."""
        self.insist(self.dice.choice(self.offices), "POST", f"{ROUTES}/acts", signed)

    def post(self, act: int, proposal: Body, banks: Sequence[Office]) -> None:
        """The last two sign at once, and one of their wallets must then enact it unasked."""
        posted = self.require(banks[0], "POST", f"{ROUTES}/agenda", proposal)
        path = f"{ROUTES}/agenda/{posted['hash']}/signature"
        for bank in banks[:-2]:
            self.require(bank, "POST", path)
        agenda = self.require(self.dice.choice(self.banks), "GET", f"{ROUTES}/agenda")["proposals"]
        self.tape.add(AgendaRead(act, sorted(bank.party.name for bank in banks[:-2]), agenda))
        crew = Crew(self.tape)
        for bank in banks[-2:]:
            crew.start(partial(self.insist, bank, "POST", path))
        crew.finish()

    def carry(self, measure: Body, consenting: Office | None = None) -> None:
        voters, needed = self.voters()
        act, proposal = self.propose(measure, consenting)
        if self.dice.random() < 0.5 or measure["action"] == "retire":
            self.post(act, proposal, voters[:needed])
        else:
            self.enact(self.sign(proposal, voters[:needed]))
        self.tape.add(Enacted(act))
        self.show()

    def bar_for_a_while(self, barring: Body, lifting: Body) -> None:
        """A second proposal to bar is signed and kept back, and must not undo the lifting."""
        voters, needed = self.voters()
        kept = self.sign(self.propose(barring)[1], voters[:needed])
        self.carry(barring)
        time.sleep(self.dice.uniform(0, 1))
        self.carry(lifting)
        self.enact(kept)

    def suspend_a_member(self) -> None:
        member = {"member": self.dice.choice(self.offices).party.name}
        self.bar_for_a_while({"action": "suspend"} | member, {"action": "reinstate"} | member)

    def freeze(self) -> None:
        self.bar_for_a_while({"action": "freeze"}, {"action": "reopen"})

    def try_without_a_majority(self) -> None:
        """One bank's signature is there several times."""
        voters, needed = self.voters()
        signed = self.sign(self.propose({"action": "freeze"})[1], voters[:needed - 1])
        self.enact(signed | {"signatures": 2 * signed["signatures"]})

    def retire_a_bank(self) -> None:
        bank = next(office for office in self.banks if office.party.retires)
        self.carry({"action": "retire", "member": bank.party.name}, self.dice.choice([bank, None]))

    def open_the_total(self) -> None:
        for bank in self.banks:  # The search for a total with the planted amount takes minutes.
            self.persist(lambda: bank.has_repaid, f"{bank.party.name} to repay")
        self.carry({"action": "end-period"})
        seal = self.require(self.banks[0], "GET", "/v1/totals")["periods"][-1]["seal"]
        shares = [self.require(bank, "POST", f"/v1/totals/{seal}/share")["share"]
                  for bank in self.banks]
        opened = self.require(self.dice.choice(self.offices), "POST", f"/v1/totals/{seal}/open",
                              {"shares": shares})
        self.tape.add(TotalRead(seal, to_cents(opened["outstanding"])))

    def switch_format(self, present_format: Callable[[], int]) -> None:
        """It waits for the switch, which would void a later proposal that holds a consent."""
        self.carry({"action": "new-format", "ledger_format": FORMAT})
        self.persist(lambda: present_format() == FORMAT, "the switch of format")

    def sit(self, change_a_key: Callable[[], None], present_format: Callable[[], int]) -> None:
        """Takes each measure once, and then some at random until it is finished. Other load would
        take a freeze's refusals for wrong answers, and the check has no share of its banks'."""
        pool = self.show()
        if 2 * (len(self.banks) - 1) <= len(pool["banks"]) - 1:  # No majority, once one retires.
            return
        again = [self.suspend_a_member, self.try_without_a_majority, change_a_key]
        once: list[Callable[[], None]] = [self.retire_a_bank]
        if present_format() < FORMAT:
            once.append(partial(self.switch_format, present_format))
        if pool["members"] == len(self.offices):
            again.append(self.freeze)
            once.append(self.open_the_total)
        for measure in self.dice.sample(again + once, len(again + once)):
            measure()
        while not self.crew.stopping.wait(self.dice.expovariate(1 / 4)):
            self.dice.choice(again)()
